package routeserver

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// A testNode answers for a cell of 1,500 nodes with one table.
type testNode struct {
	*Server
	m     *cell.Map
	local []multiraft.Lead
	sent  atomic.Int64 // Bytes of routes.
}

func newTestNode(ranges int) *testNode {
	m := new(cell.Map)
	for i := range 1500 {
		m.Nodes = append(m.Nodes, cell.Node{ID: cell.NodeID(i + 1), Name: fmt.Sprint("east-1-n", i+1), Addr: fmt.Sprintf("node%04d.test:7400", i+1)})
	}
	width := keyspace.Position(math.MaxUint64 / uint64(ranges))
	for i := range ranges {
		first := cell.NodeID(i%500*3 + 1)
		bounds := keyspace.Bounds{Table: 1, First: keyspace.Position(i) * width, Last: keyspace.Position(i+1)*width - 1}
		r := cell.NewRange(cell.RangeID(i+2), bounds, []cell.NodeID{first, first + 1, first + 2})
		r.Generation = 5
		m.Ranges = append(m.Ranges, cell.Placement{Range: r, Leader: first})
	}
	m.Ranges[ranges-1].Bounds.Last = math.MaxUint64
	return &testNode{Server: New(), m: m}
}

func (n *testNode) Map() *cell.Map { return n.m }

func (n *testNode) Leads(bounds keyspace.Bounds) []multiraft.Lead {
	return slices.DeleteFunc(slices.Clone(n.local), func(l multiraft.Lead) bool { return !l.Range.Bounds.Overlaps(bounds) })
}

func (n *testNode) answer(q wire.Locate, mayWait bool) wire.Routes {
	answer := wire.Routes{Call: q.Call, Cell: "east-1", CellID: "id"}
	n.Fill(context.Background(), &answer, n, &q, []keyspace.Bounds{q.Bounds(1)}, mayWait)
	answer.Paginate()
	return answer
}

// dial connects a client to the node, under any address. Every command succeeds.
func (n *testNode) dial(context.Context, string) (net.Conn, error) {
	conn, theirs := net.Pipe()
	go func() {
		wire.ReadHello(conn)
		wire.Welcome(conn)
		for kind, body, err := wire.ReadFrame(conn); err == nil; kind, body, err = wire.ReadFrame(conn) {
			if kind == wire.KindLocate {
				var q wire.Locate
				json.Unmarshal(body, &q)
				frame := n.answer(q, true).Frame()
				n.sent.Add(int64(len(frame)))
				conn.Write(frame)
			} else {
				id, _ := wire.ReadCall(codec.NewReader(body))
				conn.Write(wire.Frame(wire.KindResults, wire.AppendAnswer(nil, id, &kv.Result{Items: make([]kv.Item, 1)})))
			}
		}
	}()
	return theirs, nil
}

func (n *testNode) callFromANewClient(tb testing.TB, key string) {
	c, _ := client.New(client.Config{Addrs: []string{"seed"}, Dial: n.dial})
	defer c.Close()
	if _, err := c.Table("default").Get(tb.Context(), key); err != nil {
		tb.Fatal(err)
	}
}

func TestANewClientCostsTheSameInACellOfAnySize(t *testing.T) {
	for _, ranges := range []int{20, 210_000} {
		bubble.Test(t, func(t *testing.T) {
			n := newTestNode(ranges)
			if n.callFromANewClient(t, "key"); n.sent.Load() > 6000 {
				t.Errorf("among %d ranges, its first call took %d bytes of routes", ranges, n.sent.Load())
			}
		})
	}
}

func TestLocalReplicasAreLaidOverTheMap(t *testing.T) {
	n := newTestNode(6)
	lead := func(id cell.RangeID, generation cell.Generation, first, last keyspace.Position) multiraft.Lead {
		r := cell.NewRange(id, keyspace.Bounds{Table: 1, First: first, Last: last}, []cell.NodeID{1, 2, 3})
		r.Generation = generation
		return multiraft.Lead{Range: r, Leader: 2, Term: 9}
	}
	at := func(i int) keyspace.Position { return n.m.Ranges[i].Bounds.First }
	n.local = []multiraft.Lead{
		lead(2, 4, at(0), at(2)-1),                                    // It has missed a split.
		lead(4, 6, at(2), at(4)-1),                                    // The map has missed a merge,
		lead(7, 6, at(5), at(5)), lead(8, 6, at(5)+1, math.MaxUint64), // and a split.
	}
	var got []string
	for _, r := range n.answer(wire.Locate{}, true).Ranges {
		got = append(got, fmt.Sprintf("r%d g%d t%d", r.Range, r.Generation, r.Term))
	}
	if want := []string{"r2 g5 t9", "r3 g5 t0", "r4 g6 t9", "r6 g5 t0", "r7 g6 t9", "r8 g6 t9"}; !slices.Equal(got, want) {
		t.Errorf("the routes are %q, want %q", got, want)
	}
}

func TestAListingIsWholeAndFollowsChanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := newTestNode(pageRoutes + 100)
		listed := 0
		for q, more := (wire.Locate{}), true; more; {
			page := n.answer(q, true)
			listed += len(page.Ranges)
			q, more = page.NextPage(q)
		}
		if listed != len(n.m.Ranges) {
			t.Errorf("%d of %d ranges are listed", listed, len(n.m.Ranges))
		}

		n = newTestNode(100)
		for name, change := range map[string]func(*cell.Map){
			"a leader":   func(m *cell.Map) { m.Ranges[0].Leader++ },
			"an address": func(m *cell.Map) { m.Nodes[0].Addr = "elsewhere" },
			"a member":   func(m *cell.Map) { m.Ranges[0].Replicas[2].ID += 50 }, // As after a restore, in the same generation.
		} {
			n.m = newTestNode(100).m
			n.answer(wire.Locate{}, true)
			n.m = newTestNode(100).m
			change(n.m)
			got := n.answer(wire.Locate{}, true)
			if want := n.answer(wire.Locate{Position: new(keyspace.Position)}, true); !reflect.DeepEqual(got.Ranges[0], want.Ranges[0]) {
				t.Errorf("after a change of %s, the listing has %+v", name, got.Ranges[0])
			}
			if !slices.Equal(got.Frame(), wire.JSONFrame(wire.KindRoutes, got)) {
				t.Errorf("after a change of %s, the frame is %s", name, got.Frame())
			}
		}
	})
}

// The released client asks for a listing whenever it lacks a route.
func TestACrowdOfListingsIsPacedAndDelaysNoOtherQuestion(t *testing.T) {
	const clients, ranges = 100, 1000
	bubble.Test(t, func(t *testing.T) {
		n, began := newTestNode(ranges), time.Now()
		var crowd sync.WaitGroup
		for range clients {
			crowd.Go(func() {
				if answer := n.answer(wire.Locate{}, true); len(answer.Ranges) != ranges {
					t.Errorf("a listing has %d routes", len(answer.Ranges))
				}
			})
		}
		time.Sleep(time.Millisecond)
		for _, q := range []wire.Locate{{Near: new(keyspace.Position)}, {Position: new(keyspace.Position)}, {Local: new(keyspace.TableID(1))}} {
			if answer := n.answer(q, true); len(answer.Ranges) == 0 || time.Since(began) > time.Millisecond {
				t.Errorf("%+v got %d routes after %v", q, len(answer.Ranges), time.Since(began))
			}
		}
		if answer := n.answer(wire.Locate{}, false); answer.Code != kv.NoQuorum {
			t.Errorf("a listing that may not wait got %v", answer.Code)
		}
		crowd.Wait()
		if took, want := time.Since(began), ranges*((clients-1)*pauseIfCached+pauseIfEncoded); took != want {
			t.Errorf("the listings took %v, want %v", took, want)
		}
	})
}

func BenchmarkFullCellRoutes(b *testing.B) {
	n := newTestNode(210_000)
	at := func(i int) *keyspace.Position { return new(keyspace.Position(i) * 0x9e3779b97f4a7c15) }
	b.Run("one key", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			n.answer(wire.Locate{Position: at(i)}, true).Frame()
		}
	})
	b.Run("near a key", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			n.answer(wire.Locate{Near: at(i)}, true).Frame()
		}
	})
	b.Run("a new client's first call", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			n.callFromANewClient(b, fmt.Sprint(i))
		}
		b.ReportMetric(float64(n.sent.Load())/float64(b.N), "route-bytes/op")
	})
	b.Run("a page of a listing, unpaced", func(b *testing.B) {
		for b.Loop() {
			var answer wire.Routes
			n.byName.list(&answer, n, []keyspace.Bounds{keyspace.Whole(1)})
			answer.Frame()
		}
	})
}
