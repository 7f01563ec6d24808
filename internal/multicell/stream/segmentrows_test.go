package stream

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The receiver or its worker fails after the first row of a large segment, and the copy loses just the segment before.
func TestAGapIsFoundThoughItsSegmentIsHalfWrittenOver(t *testing.T) {
	undivided := func(t *testing.T) *model {
		m := newModel(8)
		t.Cleanup(m.close)
		m.run(time.Second, busyRate)
		return m
	}
	for name, start := range map[string]func(*testing.T) *model{"receiver": undivided, "worker": newDividedModel} {
		t.Run(name, func(t *testing.T) {
			m := start(t)
			m.valueSize = 2 << 10
			var beforeLast []eval.Applied
			halfStored := false
			m.refuses = func(cmd kv.Command) bool {
				storesPart := len(cmd.Ops) > 1 && cmd.Ops[1].Kind == kv.Put && bytes.Contains(cmd.Ops[1].Key, []byte("part-"))
				switch {
				case !storesPart:
				case halfStored:
					m.standby, m.refuses, m.valueSize = beforeLast, nil, 0
					return true
				case cmd.Ops[0].Kind == kv.Put:
					beforeLast = slices.Clone(m.standby)
				default:
					last := m.rows.Exec(kv.Command{Table: cmd.Table, Ops: []kv.Op{{Kind: kv.Get, Key: cmd.Ops[1].Key}}}, 0)
					halfStored = beforeLast != nil && last.Items[0].Found
				}
				return false
			}
			for began := m.now; m.refuses != nil; m.run(10*time.Millisecond, 100*busyRate) {
				if m.now-began > 5*time.Second {
					t.Fatal("no segment had several rows")
				}
			}
			m.run(3*time.Second, 0)
			if r, _ := m.receiver.set.posts[1].Agent(); !r.damaged(r.members[0].progress) {
				t.Error("the copy lacks a segment, and is not called damaged")
			}
		})
	}
}
