package multiraft_test

import (
	"bytes"
	"runtime/debug"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store"
)

func TestAConsistencyCheckReadsNoFileOnTheEventLoop(t *testing.T) {
	var reads int
	watch := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && bytes.Contains(debug.Stack(), []byte("(*disk).finish")) {
			reads++
		}
		return nil
	})
	n := &loneNode{scriptedNode: scriptedNode{t: t, checkEvery: time.Minute}, fs: errorfs.Wrap(vfs.NewMem(), watch)}
	n.start(new(cell.Map))
	t.Cleanup(n.stop)
	n.run(func() {
		n.host.Create(cell.NewRange(cell.GroupRange, keyspace.Whole(cell.GroupTable), []cell.NodeID{1}))
	})
	n.confirm(new(cell.Map))
	n.run(n.host.Trust) // A lone voter leads only then.
	stored := func() store.State {
		states, _, err := n.store.Replicas()
		n.Halt(err)
		return states[0]
	}
	before := stored()
	n.Halt(n.store.Apply([]store.Update{{State: before, Reshaped: true}}))
	n.Halt(n.store.Flush()) // The state is now in a file that is not cached.
	n.now += 5 * time.Minute
	n.run(func() {})
	if checks := stored().Index - before.Index; checks == 0 || reads > 0 {
		t.Errorf("the event loop made %d reads for %d checks", reads, checks)
	}
}
