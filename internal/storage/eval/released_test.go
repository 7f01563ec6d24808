package eval_test

import (
	"encoding/hex"
	"testing"

	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The release of folder format 6 encoded this entry, for a home that had just replaced its standby.
func TestAFigureThatFormat6StoredIsReadPastAndProvesNothing(t *testing.T) {
	entry, _ := hex.DecodeString("a0060000000000000000810e818040d8049003d1df046402c801ac02828040b00402d1df04050182808001d8040000010200000000" +
		"828040b00400028c0100000000000000f403000000000000")
	var effects eval.Effects
	if err := effects.Parse(entry); err != nil {
		t.Fatal(err)
	}
	want := eval.Span{
		Role:    homeIn(1, 2),
		Former:  eval.Former{{Copy: standbyCopy, Sent: 300}},
		Backlog: eval.Backlog{Followers: [2]eval.Follower{{Copy: incomingCopy, Copied: 280, Sent: 350, Reported: true}}, Last: 250},
	}
	if effects.Meta.Span != want {
		t.Fatalf("it reads as %+v", effects.Meta.Span)
	}

	r := newCopyRig(t)
	r.state.Meta = effects.Meta
	r.elect()
	if f := r.figures(homeIn(1, 2), incomingCopy, standbyCopy)[0]; !f.Unknown {
		t.Errorf("the figure is %+v", f)
	}
}
