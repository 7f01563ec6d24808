package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/admission"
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

func TestACrowdedNodeSweepsAboutAPageAtEachTick(t *testing.T) {
	const tags, keysInTag, ticks, page = 200, 100, 20, 256
	r := newRig(t)
	leader := r.start(2, 1)
	pass := func(d time.Duration) {
		r.now, r.wall = r.now+d, r.wall.Add(d)
		r.settle()
	}
	for tag := range tags {
		cmd := kv.Command{Table: 2}
		for i := range keysInTag {
			ttl := time.Minute
			if i < 3 { // So that the first page stops for a row when it is partly done.
				ttl = time.Hour
			}
			cmd.Ops = append(cmd.Ops, kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "{%d}%03d", tag, i), TTL: ttl})
		}
		submit(leader, cmd)
		pass(time.Millisecond)
	}
	crowd := func(d time.Duration) {
		for end := r.now + d; r.now < end; pass(10 * time.Millisecond) {
			r.env.Gate.Hear(admission.Full)
		}
	}
	crowd(61 * time.Second)
	leader.Chores()
	crowd(ticks * r.env.Peers.Interval())
	swept := tags * keysInTag
	for _, err := range r.store.Expiring(keyspace.Whole(2), nil) {
		r.Halt(err)
		swept--
	}
	if swept < ticks*page*3/4 || swept > ticks*page*5/4 {
		t.Errorf("in %d ticks, %d keys were swept", ticks, swept)
	}
}
