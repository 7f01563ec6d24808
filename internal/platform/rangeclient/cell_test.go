package rangeclient_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/testcell"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/rangeclient"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func get(table keyspace.TableID) kv.Command {
	return kv.Command{Table: table, Ops: []kv.Op{{Kind: kv.Get, Key: []byte("k")}}}
}

func TestRealNodes(t *testing.T) {
	nodes := testcell.New(t)
	c := rangeclient.New(t.Context(), rangeclient.Config{Resolve: func(string) (string, []string) { return "", nodes.Addrs[:1] }})
	do := func(cell string, timeout time.Duration, cmd kv.Command) kv.Result {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return c.Do(ctx, cell, cmd)
	}
	if r := do("east-1", time.Minute, get(cell.GroupTable)); r.Code != kv.OK {
		t.Fatalf("reading the metadata range: %+v", r)
	}
	if r := do("west-1", 300*time.Millisecond, get(cell.GroupTable)); r.Code != kv.NoQuorum {
		t.Errorf("east-1 answered for west-1: %+v", r)
	}
	for _, cmd := range []kv.Command{get(cell.GroupTable), get(fleet.StreamTable), kv.Internal(kv.Control, 1, 0, nil)} {
		if r := asClient(t, nodes.Addrs[0], cmd); r.Code != kv.BadRequest {
			t.Errorf("an ordinary client sent %+v, and got %+v", cmd, r)
		}
	}

	if err := nodes.Stop("n1"); err != nil {
		t.Fatal(err)
	}
	r := do("east-1", time.Minute, get(cell.GroupTable))
	if r.Code == kv.Interrupted { // It was written before the range client saw the connection end.
		r = do("east-1", time.Minute, get(cell.GroupTable))
	}
	if r.Code != kv.OK {
		t.Errorf("without the only node that it was told of: %+v", r)
	}
	ranges := make(chan []keyspace.Bounds)
	c.Ranges("east-1", cell.GroupTable, func(b []keyspace.Bounds) { ranges <- b })
	if got, want := fmt.Sprint(<-ranges), fmt.Sprint([]keyspace.Bounds{keyspace.Whole(cell.GroupTable)}); got != want {
		t.Errorf("got ranges %s, want %s", got, want)
	}
}

func asClient(t *testing.T, addr string, cmd kv.Command) kv.Result {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	conn, err := wire.Connect(t.Context(), wire.DialTCP, addr, wire.Hello{Purpose: wire.ForClient})
	check(err)
	defer conn.Close()
	_, err = conn.Write(wire.Frame(wire.KindCommands, wire.AppendCall(nil, 1, &cmd)))
	check(err)
	_, body, err := wire.ReadFrame(conn)
	check(err)
	_, result := wire.ReadAnswer(codec.NewReader(body))
	return result
}
