package eval_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A slowDisk takes a millisecond over each row that has not been fetched.
type slowDisk struct {
	eval.Reader
	fetched map[string]bool
	waited  time.Duration
}

func (d *slowDisk) Stopwatch() time.Duration { return d.waited }

func (d *slowDisk) Row(table keyspace.TableID, p keyspace.Position, key []byte) (eval.Row, bool, error) {
	if !d.fetched[string(key)] {
		d.waited += time.Millisecond
	}
	return d.Reader.Row(table, p, key)
}

func TestTheSweepDoesNotWaitForTheDisk(t *testing.T) {
	const rows = 2000
	for _, scheduled := range []bool{false, true} {
		for _, fetchesHelp := range []bool{true, false} {
			r := newRig(t)
			for i := range rows {
				r.run(command(kv.Op{Kind: kv.Put, Key: fmt.Append(nil, i), TTL: 2 * time.Second}))
			}
			r.catchUp()
			disk := &slowDisk{Reader: r.store, fetched: map[string]bool{}}
			r.leader = eval.New(disk, r.state.Range.Bounds, r.state.Meta, eval.Limits{RetryWindow: retryWindow, Stopwatch: disk.Stopwatch}, r.now)
			for due := scheduled; due; r.catchUp() {
				due, _ = r.sweep()
			}
			r.wait(3 * time.Second)
			for due := true; due; r.catchUp() {
				before := disk.waited
				due, _ = r.sweep()
				if took := disk.waited - before; took > eval.SweepPageTime+time.Millisecond || took > 0 && fetchesHelp {
					t.Fatalf("a page waited %v for the disk", took)
				}
				for _, row := range r.leader.TakeColdRows() {
					disk.fetched[string(row.Key)] = fetchesHelp
				}
			}
			if left := len(r.expiring()); left > 0 {
				t.Errorf("%d rows were not swept", left)
			}
			r.close()
		}
	}
}

func TestIdleLeadersKeepNoRoomForTheirLargestBatches(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // The first only ages the pools.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	r := newRig(t)
	defer r.close()
	leaders, before := make([]*eval.Evaluator, 100), heap()
	for i := range leaders {
		r.elect()
		var commands []kv.Command
		for key := range 500 {
			commands = append(commands, withOwnID(fmt.Sprint(key), put(fmt.Sprint(key), "v")))
		}
		r.run(append(commands, withOwnID("large", put("large", strings.Repeat("x", kv.MaxValueSize))))...)
		r.leader.Stored(r.state.Index + 1)
		r.leader.Rest()
		leaders[i], r.pending = r.leader, nil
	}
	if each := (heap() - before) / len(leaders); each > 32<<10 {
		t.Errorf("each leader holds %d bytes", each)
	}
	runtime.KeepAlive(leaders)
}
