package history

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestTheRecordHasEveryKindOfOperation(t *testing.T) {
	recorded := map[kv.OpKind]bool{}
	for kind, onTheWire := range kindsOnTheWire {
		recorded[onTheWire] = true
		if (Op{Kind: kind}).writes() != onTheWire.Properties().Writes {
			t.Errorf("the record and the store disagree on whether %v writes", onTheWire)
		}
	}
	for _, kind := range kv.UserKinds() {
		const coveredByRedisTests = kv.Watch // See "What no drill looks at" in docs/promises/checks.md.
		if !recorded[kind] && kind != coveredByRedisTests {
			t.Errorf("a drill cannot record %v", kind)
		}
	}
}
