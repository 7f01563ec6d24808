package eval

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestEachOperationDoesWhatItsPropertiesSay(t *testing.T) {
	for _, kind := range kv.UserKinds() {
		op := kv.Op{Kind: kind, Key: []byte("k"), Value: []byte("2"), By: 1, TTL: time.Minute}
		_, change, _ := step(&op, kv.Item{Found: true, Value: []byte("1"), Version: 1}, 2, 2)
		got := kind.Properties()
		got.Writes = change.Key != nil
		got.Stores = len(change.Row.Value) > 0
		got.TakesTTL = change.Row.Expires != 0
		if want := kind.Properties(); got != want {
			t.Errorf("%v behaves as %+v, but is declared as %+v", kind, got, want)
		}
	}
}
