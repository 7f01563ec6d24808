package clientconn

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

func TestANodeShowsThatItIsAliveWhileAFrameArrivesSlowly(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		put := kv.Command{Table: 7, Ops: []kv.Op{{Kind: kv.Put, Key: []byte("k"), Value: make([]byte, 10_000)}}}
		packets := slices.Collect(slices.Chunk(wire.Frame(wire.KindCommands, wire.AppendCall(nil, 1, &put)), 1500))
		r.send(packets[0])
		for _, packet := range packets[1:] {
			time.Sleep(time.Second)
			r.send(packet)
			r.conn.SetReadDeadline(time.Now().Add(time.Millisecond))
			if answers := r.codes(); len(answers) > 0 {
				t.Fatalf("got the answers %v", answers)
			}
		}
		if requests := r.take(); len(requests) != 1 {
			t.Errorf("the node got %d requests", len(requests))
		}
	})
}
