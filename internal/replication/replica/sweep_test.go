package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestASweepDoesNotWaitForATickAfterEachPage(t *testing.T) {
	const tags, keysInTag, dueTags = 400, 50, 100
	r := newRig(t)
	leader := r.start(2, 1)
	pass := func(d time.Duration) {
		r.now, r.wall = r.now+d, r.wall.Add(d)
		r.settle()
	}
	for tag := range tags {
		cmd := kv.Command{Table: 2}
		for i := range keysInTag {
			op := kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "{%d}%d", tag, i), Value: []byte("v"), TTL: 24 * time.Hour}
			if tag < dueTags {
				op.TTL = time.Minute
			}
			cmd.Ops = append(cmd.Ops, op)
		}
		submit(leader, cmd)
		pass(time.Millisecond)
	}
	pass(2 * time.Minute)
	leader.Chores()
	for range 1000 { // At a page for each tick, the pass would take 79 ticks.
		pass(time.Millisecond)
	}
	left := 0
	for _, err := range r.store.Expiring(keyspace.Whole(2), nil) {
		r.Halt(err)
		left++
	}
	if want := (tags - dueTags) * keysInTag; left != want {
		t.Errorf("%d keys are left after a second, and want %d", left, want)
	}
}
