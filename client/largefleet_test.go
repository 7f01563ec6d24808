package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	largeCells    = 9
	nodesPerCell  = 114
	rangesPerCell = 8 * nodesPerCell
	largeNodes    = largeCells * nodesPerCell
	largeRanges   = largeCells * rangesPerCell
	rangeWidth    = end/largeRanges + 1
)

// A largeFleet is 1,026 nodes that speak TLS and store nothing. Each cell is the home of one span, and its nodes take
// turns to lead its ranges. A node answers every command with the value that the command carried.
type largeFleet struct {
	tls   *tls.Config
	token string
	open  atomic.Int64 // Connections.

	// A node keeps a connection's memory until testEnded is closed. So all that closing a client frees was the client's.
	testEnded chan struct{}
}

func newLargeFleet(t *testing.T) *largeFleet {
	public, private, _ := ed25519.GenerateKey(nil)
	sign := func(cert, parent *x509.Certificate) *x509.Certificate {
		der, err := x509.CreateCertificate(rand.Reader, cert, parent, public, private)
		want(t, "error from signing", err, nil)
		signed, err := x509.ParseCertificate(der)
		want(t, "error from parsing", err, nil)
		return signed
	}
	expiry := time.Now().Add(time.Hour)
	authority := &x509.Certificate{NotAfter: expiry, IsCA: true, BasicConstraintsValid: true}
	authority = sign(authority, authority)
	leaf := sign(&x509.Certificate{NotAfter: expiry, DNSNames: []string{"node"}}, authority)
	chain := tls.Certificate{Certificate: [][]byte{leaf.Raw, authority.Raw}, PrivateKey: private}
	f := &largeFleet{
		tls:       &tls.Config{Certificates: []tls.Certificate{chain}, SessionTicketsDisabled: true},
		token:     wire.PinOf(authority).Seal("token"),
		testEnded: make(chan struct{}),
	}
	t.Cleanup(func() { close(f.testEnded) })
	return f
}

func largeAddr(cell, node int) string { return fmt.Sprintf("%d/%d", cell, node%nodesPerCell) }

func (f *largeFleet) client(t *testing.T) *Client {
	c, err := New(Config{Addrs: []string{largeAddr(0, 0)}, Token: f.token, Dial: f.dial})
	want(t, "error", err, nil)
	return c
}

func (f *largeFleet) dial(_ context.Context, addr string) (net.Conn, error) {
	var cell, node int
	fmt.Sscanf(addr, "%d/%d", &cell, &node)
	ours, theirs := net.Pipe()
	f.open.Add(1)
	go func() {
		conn := tls.Server(ours, f.tls)
		serveLarge(conn, cell)
		f.open.Add(-1)
		<-f.testEnded
		runtime.KeepAlive(conn)
	}()
	return theirs, nil
}

func serveLarge(conn net.Conn, cell int) {
	wire.ReadHello(conn)
	wire.Welcome(conn)
	for {
		kind, body, err := wire.ReadFrame(conn)
		if err != nil {
			return
		}
		if kind == wire.KindLocate {
			var locate wire.Locate
			json.Unmarshal(body, &locate)
			conn.Write(wire.JSONFrame(wire.KindRoutes, largeRoutes(cell, &locate)))
			continue
		}
		reply := wire.StartFrame(nil, wire.KindResults)
		for r := codec.NewReader(body); r.More(); {
			id, cmd := wire.ReadCall(r)
			reply = wire.AppendAnswer(reply, id, &kv.Result{Items: []kv.Item{{Found: true, Value: cmd.Ops[0].Value}}})
		}
		conn.Write(wire.SealFrame(reply))
	}
}

// largeBounds returns the positions of a run of the fleet's ranges.
func largeBounds(first, count int) keyspace.Bounds {
	bounds := keyspace.Bounds{Table: fakeTable, First: keyspace.Position(first) * rangeWidth, Last: end}
	if first+count < largeRanges {
		bounds.Last = keyspace.Position(first+count)*rangeWidth - 1
	}
	return bounds
}

func largeRoutes(cell int, locate *wire.Locate) wire.Routes {
	routes := wire.Routes{Call: locate.Call, Cell: fmt.Sprint(cell), CellID: fmt.Sprint(cell)}
	for i := range largeCells {
		name, bounds := fmt.Sprint(i), largeBounds(i*rangesPerCell, rangesPerCell)
		home := wire.Copy{Cell: name, Table: fakeTable}
		routes.Cells = append(routes.Cells, wire.Cell{Name: name, ID: name, Addrs: []string{largeAddr(i, 0)}})
		routes.Spans = append(routes.Spans, wire.Span{First: bounds.First, Last: bounds.Last, Epoch: 1, Home: home})
	}
	for i := range rangesPerCell {
		bounds := largeBounds(cell*rangesPerCell+i, 1)
		if !bounds.Overlaps(locate.Bounds(fakeTable)) {
			continue
		}
		route := wire.Route{Range: uint64(i), Bounds: bounds, Generation: 1, Leader: largeAddr(cell, i), Term: 1}
		for replica := range 3 {
			addr := largeAddr(cell, i+replica)
			route.Replicas = append(route.Replicas, wire.Endpoint{Name: addr, Addr: addr})
		}
		routes.Ranges = append(routes.Ranges, route)
	}
	return routes
}

// keyOfEachLargeRange returns the keys in order of position.
func keyOfEachLargeRange() []string {
	keys := make([]string, largeRanges)
	for i, found := 0, 0; found < largeRanges; i++ {
		key := fmt.Sprint("k", i)
		if slot := &keys[keyspace.Position(Position(key))/rangeWidth]; *slot == "" {
			*slot = key
			found++
		}
	}
	return keys
}

func liveMegabytes() (heap, stacks float64) {
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6, float64(stats.StackInuse) / 1e6
}

func TestAClientConnectsOnlyToNodesThatItNeeds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, keys := newLargeFleet(t), keyOfEachLargeRange()
		c := f.client(t)
		defer c.Close()
		table := c.Table("default")
		for _, key := range keys[5*rangesPerCell+10:][:5] {
			startBurst(t.Context(), table, key, 1).mustSucceed(t)
		}
		want(t, "connections: the seed, a node that knows the cell's routes, and five leaders", f.open.Load(), 7)

		for range (2*idleTimeout + followerSpread) / time.Second {
			time.Sleep(time.Second)
			startBurst(t.Context(), table, keys[5*rangesPerCell+10], 1).mustSucceed(t)
		}
		synctest.Wait()
		want(t, "connections while only one leader is used: it, and its two followers", f.open.Load(), 3)

		time.Sleep(2*idleTimeout + time.Second)
		want(t, "connections of an idle client", f.open.Load(), 0)
		began := time.Now()
		startBurst(t.Context(), table, keys[5*rangesPerCell+11], 1).mustSucceed(t)
		want(t, "delay of the next call", time.Since(began), 0)
	})
}

func TestAClientKeepsOnlySoManyConnections(t *testing.T) {
	const most = 8
	bubble.Test(t, func(t *testing.T) {
		f, keys := newLargeFleet(t), keyOfEachLargeRange()
		var hotDials atomic.Int64
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == largeAddr(0, 100) {
				hotDials.Add(1)
			}
			return f.dial(ctx, addr)
		}
		c, err := New(Config{Addrs: []string{largeAddr(0, 0)}, Token: f.token, Dial: dial, MaxConnections: most})
		want(t, "error", err, nil)
		defer c.Close()
		table := c.Table("default")
		var bursts []*burst
		for _, key := range keys[:4*most] {
			bursts = append(bursts, startBurst(t.Context(), table, key, 1))
		}
		for _, b := range bursts {
			b.mustSucceed(t)
		}
		for _, key := range keys[40:80] {
			startBurst(t.Context(), table, key, 1).mustSucceed(t)
			startBurst(t.Context(), table, keys[100], 1).mustSucceed(t)
			synctest.Wait()
			wantAtMost(t, "connections", f.open.Load(), most)
		}
		wantAtMost(t, "dials of the node that every other call needs", hotDials.Load(), 2)
	})
}

func TestAClientThatHasUsedAThousandNodesStaysSmall(t *testing.T) {
	for _, tc := range []struct {
		name                   string
		valueSize, mostAllowed int
	}{
		{"small values", 300, 40},      // That leaves room for the stacks, and for the collector to double the heap.
		{"large values", 40 << 10, 75}, // Package tls keeps about 36 KB for each connection that has had a large answer.
	} {
		t.Run(tc.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				heap, stacks := megabytesAfterUsingEveryNode(t, make([]byte, tc.valueSize))
				t.Logf("the client held %.1f MB of heap and %.1f MB of stacks", heap, stacks)
				// The stacks are not checked, because the race detector makes them several times as large.
				wantAtMost(t, "megabytes of heap", int(heap), tc.mostAllowed)
			})
		})
	}
}

// megabytesAfterUsingEveryNode has a client send a value to every node and get it back, and use every range.
func megabytesAfterUsingEveryNode(t *testing.T, value []byte) (heap, stacks float64) {
	f := newLargeFleet(t)
	c := f.client(t)
	table := c.Table("default")
	for i, key := range keyOfEachLargeRange() {
		if i%rangesPerCell < nodesPerCell {
			want(t, "error", errOf(table.Put(t.Context(), key, value)), nil)
		} else {
			want(t, "error", errOf(table.Get(t.Context(), key)), nil)
		}
	}
	want(t, "connections", f.open.Load(), largeNodes)

	heap, stacks = liveMegabytes()
	c.Close()
	time.Sleep(time.Minute) // Stopped timers point to the client until the runtime drops them.
	otherHeap, otherStacks := liveMegabytes()
	return heap - otherHeap, stacks - otherStacks
}
