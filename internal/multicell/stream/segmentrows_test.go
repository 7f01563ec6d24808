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
// A receiver's successor must apply that again. A receiver whose worker is replaced has no reason to, and must find the gap.
func TestNoGapIsHiddenByASegmentThatIsHalfStored(t *testing.T) {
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
			appliedBeforeLast, halfStored := 0, false
			m.refuses = func(cmd kv.Command) bool {
				switch op := cmd.Ops[0]; {
				case op.Kind == kv.Put && bytes.HasSuffix(op.Key, []byte("head")):
					beforeLast, appliedBeforeLast, halfStored = slices.Clone(m.standby), m.applied, false
				case stagesPart(cmd) && halfStored:
					m.standby, m.applied, m.refuses, m.valueSize = beforeLast, appliedBeforeLast, nil, 0
					return true
				case stagesPart(cmd):
					halfStored = beforeLast != nil && m.applied > appliedBeforeLast
				}
				return false
			}
			for began := m.now; m.refuses != nil; m.run(10*time.Millisecond, 100*busyRate) {
				if m.now-began > 5*time.Second {
					t.Fatal("no segment had several rows")
				}
			}
			m.run(3*time.Second, 0)
			r, _ := m.receiver.set.posts[1].Agent()
			damaged, whole := r.damaged(r.members[0].progress), m.applied == m.written
			if damaged != (name == "worker") || whole == damaged {
				t.Errorf("the copy has %d of %d writes, and is called damaged: %v", m.applied, m.written, damaged)
			}
		})
	}
}
