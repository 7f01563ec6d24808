package eval

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/cellstone/cellstone/internal/model/codec"
)

// 8defe093 wrote these bytes. They have each field that came with it, since no stored folder is caught in all those states.
func TestASpanOfFolderFormat8IsRead(t *testing.T) {
	const stored = "82d0bf03d804e807a0060104c801900301050307020000000000000000000000000000000000000000"
	want := Span{
		Role:         Role{Epoch: 7, Revision: 2, Mode: Frozen, LossEpoch: 5, NeedsLease: true, LossBegan: 300, HasCandidate: true},
		ShownExpired: 400, LastWrite: 500, BelowMark: true, FrozenCold: true, Reopenings: 3,
		Gaps: Gaps{{Left: 4, After: 100, Until: 200, Adopted: true}},
	}
	bytes, _ := hex.DecodeString(stored)
	r := codec.NewReader(bytes)
	if got := readSpan(r); r.Finish() != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v, with error %v", got, r.Finish())
	}
}
