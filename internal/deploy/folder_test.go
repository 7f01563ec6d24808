package deploy

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestFirstTokensAreReplacedBeforeSignersWouldIgnoreThem(t *testing.T) {
	dir, start := t.TempDir(), time.Now()
	tokensAfter := func(wait time.Duration) record {
		f, err := OpenFolder(dir)
		if err == nil {
			err = f.MakeFirstTokens(start.Add(wait))
		}
		if err != nil {
			t.Fatal(err)
		}
		return f.record
	}
	first, soon, late := tokensAfter(0), tokensAfter(11*time.Hour), tokensAfter(13*time.Hour)
	if soon.AdminToken != first.AdminToken || soon.JoinToken != first.JoinToken {
		t.Error("tokens with 13 hours left were replaced")
	}
	if late.AdminToken == first.AdminToken || late.JoinToken == first.JoinToken {
		t.Error("tokens with 11 hours left were kept")
	}
	if wire.PinIn(late.AdminToken) != wire.PinIn(first.AdminToken) {
		t.Error("the authority was replaced")
	}
}
