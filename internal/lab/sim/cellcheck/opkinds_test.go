package cellcheck

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestTheModelAppliesEveryKindOfWrite(t *testing.T) {
	for _, kind := range kv.UserKinds() {
		before := row{present: true, value: "1"}
		after := before
		after.apply(&kv.Op{Kind: kind, Value: []byte("2"), By: 1, TTL: time.Minute}, new(entry))
		if changed := after != before; changed != kind.Properties().Writes {
			t.Errorf("in the model, %v changes its row: %v", kind, changed)
		}
	}
}
