package main

import (
	"bytes"
	"encoding/json"
	"log"
	"slices"

	"github.com/cellstone/cellstone/internal/lab/released"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A connection holds the bytes of a recorded connection that have yet to be paired.
type connection struct {
	opening        []byte
	sent, received []byte
}

// recordClient runs the old Go client on the old nodes. It leaves out the attempts that found the wrong node.
func (r *recorder) recordClient(running *released.Running) (exchanges []released.Exchange) {
	program := build(r.commit, "./internal/lab/released/generate/oldclient")
	out := run(program, must(running.Fleet.Nodes())[0].Addr, running.Fleet.Token(), running.Offset.String())
	connections := map[string]*connection{}
	for line := range bytes.Lines(out) {
		var chunk struct {
			Step, Conn     string
			Sent, Received []byte
		}
		check(json.Unmarshal(line, &chunk))
		c := connections[chunk.Conn]
		if c == nil {
			connections[chunk.Conn] = &connection{opening: chunk.Sent}
			continue
		}
		c.sent, c.received = append(c.sent, chunk.Sent...), append(c.received, chunk.Received...)
		for {
			kind, body, err := wire.ReadFrame(bytes.NewReader(c.received))
			if err != nil {
				break // The rest of it is in the next chunk.
			}
			received := takeFrame(&c.received)
			if kind == wire.KindWelcome {
				continue
			}
			e := released.Exchange{What: chunk.Step, Opening: c.opening, Sent: takeFrame(&c.sent), Received: received}
			if kind != wire.KindResults || isFinal(body) {
				exchanges = append(exchanges, e)
			}
		}
	}
	log.Printf("recorded %d exchanges", len(exchanges))
	return exchanges
}

func takeFrame(stream *[]byte) []byte {
	kind, body, err := wire.ReadFrame(bytes.NewReader(*stream))
	check(err)
	frame := wire.Frame(kind, body)
	*stream = (*stream)[len(frame):]
	return frame
}

func isFinal(results []byte) bool {
	_, result := wire.ReadAnswer(codec.NewReader(results))
	return !slices.Contains([]kv.Code{kv.Moved, kv.NotHome, kv.NoQuorum, kv.NoLease, kv.Lagging, kv.Overloaded}, result.Code)
}
