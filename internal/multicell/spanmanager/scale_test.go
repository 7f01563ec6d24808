package spanmanager

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const fullCell = 1500 // Nodes.

// fullSizeMap has 27 cells, 18 tables with six spans in each cell, and 1,000 shared tables.
func fullSizeMap() *fleet.Map {
	random := rand.New(rand.NewPCG(1, 1))
	m := &fleet.Map{Era: 1, Cells: []fleet.Cell{{Name: "home", CellID: "id"}}}
	for i := range 26 {
		m.Cells = append(m.Cells, fleet.Cell{Name: fmt.Sprint("cell-", i), CellID: fmt.Sprintf("%x%x", random.Uint64(), random.Uint64())})
		m.Heard = append(m.Heard, m.Cells[i].Name)
	}
	copyIn := func(i int) fleet.Copy {
		return fleet.Copy{Cell: m.Cells[i%27].Name, Table: keyspace.TableID(random.Int32())}
	}
	const perTable = 27 * 6
	const width = math.MaxUint64 / perTable
	for i := range 18 * perTable {
		first := keyspace.Position(i%perTable) * width
		s := fleet.Span{
			ID: fleet.SpanID(random.Int32()), Table: fmt.Sprint("table-", i/perTable), First: first, Last: first + width - 1,
			Epoch: 1, Revision: 3, Phase: fleet.Serving, Home: copyIn(i / 6),
			Standby: &fleet.Follower{Copy: copyIn(i/6 + 1 + i%6), Stream: fleet.StreamID(random.Int32())},
		}
		s.Holders = m.HoldersOf(s)
		m.Spans = append(m.Spans, s)
	}
	for i := range 1000 {
		m.SharedTables = append(m.SharedTables, fleet.SharedTable{Name: fmt.Sprint("shared-", i), Group: "table-0", Number: random.Uint32N(1 << 19)})
	}
	return m.Merge(nil)
}

func withOneMoreTable(m *fleet.Map) *fleet.Map {
	return m.Merge(&fleet.Map{SharedTables: []fleet.SharedTable{{Name: fmt.Sprint("later-", len(m.SharedTables)), Group: "table-0"}}})
}

// answer has the span manager serve a call as it would one from the network, and returns the bytes of its answer.
func answer(task *actor.Task, methods actor.Methods, call kv.Command) int {
	return len(methods.Serve(task, &call).Items[0].Value)
}

func nodeSyncCall() kv.Command {
	return actor.CallCommand(actor.Address{}, fleet.MethodNodeSync, fleet.NodeSyncRequest{})
}

func fetchCall(have fleet.Digest) kv.Command {
	return actor.CallCommand(actor.Address{}, mapsync.MethodFetch, map[string]any{"have": []fleet.Digest{have}})
}

func TestAChangeToAFullSizeMapStoresAndSendsLittleAndNoneOfItWithLeases(t *testing.T) {
	r, m := new(metadataRange), fullSizeMap()
	withManagerOn(t, r, m, func(task *actor.Task, e *Manager) {
		renewFrom(task, e, withOneMoreTable(m), fleet.NodeSyncRequest{})
		methods, digest, written := e.Methods(), e.digest, r.Rows.Written
		usual := answer(task, methods, nodeSyncCall())
		e.learn(task, withOneMoreTable(e.fleet), fleet.DirectoryCell)
		stored, leases, fetched := r.Rows.Written-written, answer(task, methods, nodeSyncCall()), answer(task, methods, fetchCall(digest))
		if e.digest == digest || stored > 1<<10 || fetched > 1<<10 || leases > usual+16 || leases > 4<<10 {
			t.Errorf("a new table stored %d bytes and sent %d to a node, whose leases took %d, and usually %d", stored, fetched, leases, usual)
		}
	})
}

func TestWholeMapsAreSpacedOutAndHoldUpNeitherLeasesNorChanges(t *testing.T) {
	r := new(metadataRange)
	withManagerOn(t, r, fullSizeMap(), func(task *actor.Task, e *Manager) {
		r.Methods = e.Methods()
		sent, began := 0, task.Now()
		for range fullCell {
			task.Go(func(task *actor.Task) {
				size := answer(task, r.Methods, fetchCall(0))
				sent += size
			})
		}
		task.Sleep(time.Millisecond)
		answer(task, r.Methods, nodeSyncCall())
		answer(task, r.Methods, fetchCall(e.digest))
		if task.Now() > began+time.Millisecond || sent > 1<<20 {
			t.Errorf("a lease and a change came after %v, and behind %d bytes", task.Now()-began, sent)
		}
		task.Sleep(2 * time.Second)
		if _, fetched, err := mapsync.Fetch(task, "home"); err != nil || fetched.Map.Digest() != e.digest {
			t.Errorf("a node that asked again did not get the map: %v", err)
		}
	})
}

// Each operation is what the span manager's goroutine does for all the nodes of a full cell. They ask once a second.
func BenchmarkAFullSizeCell(b *testing.B) {
	for name, changes := range map[string]bool{"leases": false, "leases and a new table": true} {
		b.Run(name, func(b *testing.B) {
			m := fullSizeMap()
			withManager(b, m, func(task *actor.Task, e *Manager) {
				renewFrom(task, e, m, fleet.NodeSyncRequest{})
				methods, sent := e.Methods(), 0
				for b.Loop() {
					calls := []kv.Command{nodeSyncCall()}
					if changes {
						calls = append(calls, fetchCall(e.digest))
						renewFrom(task, e, withOneMoreTable(e.fleet), fleet.NodeSyncRequest{})
					}
					for _, call := range slices.Repeat(calls, fullCell) {
						sent += answer(task, methods, call)
					}
				}
				b.ReportMetric(float64(sent)/float64(b.N*fullCell), "bytes/node")
			})
		})
	}
}
