package adminserver

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/rangeclient"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A farDirectory has a node in each of three regions, which lose their power in order. The first that is up leads.
// A node without power answers nothing, and closes no connection.
type farDirectory struct {
	lost           atomic.Int32 // How many regions have no power.
	diesInFailover bool
	failovers      atomic.Int32
}

var regions = []string{"east", "west", "north"}

const betweenRegions = 80 * time.Millisecond // A round trip.

func (f *farDirectory) dial(_ context.Context, region string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	go func() {
		_, err := wire.ReadHello(ours)
		for kind, body := wire.KindHello, []byte(nil); err == nil; kind, body, err = wire.ReadFrame(ours) {
			if !f.isUp(region) {
				continue
			}
			if frame := f.answer(kind, body); f.isUp(region) {
				time.AfterFunc(betweenRegions, func() { ours.Write(frame) })
			}
		}
	}()
	return theirs, nil
}

func (f *farDirectory) isUp(region string) bool {
	return slices.Index(regions, region) >= int(f.lost.Load())
}

func (f *farDirectory) answer(kind wire.Kind, body []byte) []byte {
	switch kind {
	case wire.KindHello:
		return wire.Frame(wire.KindWelcome, nil)
	case wire.KindPing:
		return wire.Frame(wire.KindPing, nil)
	case wire.KindLocate:
		var q wire.Locate
		json.Unmarshal(body, &q)
		lost := f.lost.Load()
		route := wire.Route{Range: 1, Bounds: keyspace.Whole(*q.Local), Leader: regions[lost], Term: uint64(1 + lost)}
		for _, region := range regions {
			route.Replicas = append(route.Replicas, wire.Endpoint{Name: region, Addr: region})
		}
		return wire.JSONFrame(wire.KindRoutes, wire.Routes{Call: q.Call, Ranges: []wire.Route{route}})
	}
	frame := wire.StartFrame(nil, wire.KindResults)
	for r := codec.NewReader(body); r.More(); {
		call, cmd := wire.ReadCall(r)
		var reply any = healthyFleetView().Overview
		if actor.MethodOf(&cmd) == directory.MethodFailover {
			f.failovers.Add(1)
			if reply = (adminapi.Failover{}); f.diesInFailover {
				f.lost.Add(1)
			}
		}
		text, _ := json.Marshal(map[string]any{"body": reply})
		frame = wire.AppendAnswer(frame, call, &kv.Result{Items: []kv.Item{{Value: text}}})
	}
	return wire.SealFrame(frame)
}

// afterACall runs a test on a node that called the directory's leader a minute ago, and is still connected to it.
func (f *farDirectory) afterACall(t *testing.T, test func(*testing.T, *Server)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer cancel()
		carrier := rangeclient.New(ctx, rangeclient.Config{Dial: f.dial, Resolve: func(string) (string, []string) { return "", regions }})
		d := New(Config{Name: "west-1", Directory: regions, Map: func() *fleet.Map { return nil }, Do: carrier.Do})
		if _, err := d.ping(ctx, nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		test(t, d)
	})
}

func TestTheFirstFailoverFindsTheDirectorysNewLeader(t *testing.T) {
	f := new(farDirectory)
	f.afterACall(t, func(t *testing.T, d *Server) {
		f.lost.Add(1)
		began := time.Now()
		if _, err := d.failover(t.Context(), adminapi.FailoverRequest{Cell: "east-1"}); err != nil || f.failovers.Load() != 1 {
			t.Errorf("after %v the directory had been asked %d times, and the error was %v", time.Since(began), f.failovers.Load(), err)
		}
	})
}

func TestTheFirstStatusFindsTheDirectorysNewLeader(t *testing.T) {
	f := new(farDirectory)
	f.afterACall(t, func(t *testing.T, d *Server) {
		f.lost.Add(1)
		p := d.newPatience(t.Context())
		defer p.end()
		if _, directed := d.bestOverview(t.Context(), p); !directed {
			t.Error("status says that the directory does not answer")
		}
	})
}

func TestAFailoverThatMayHaveRunIsNotSentAgain(t *testing.T) {
	f := &farDirectory{diesInFailover: true}
	f.afterACall(t, func(t *testing.T, d *Server) {
		if _, err := d.failover(t.Context(), adminapi.FailoverRequest{Cell: "east-1"}); !hasCode(err, actor.CodeUnreachable) || f.failovers.Load() != 1 {
			t.Errorf("the directory was asked %d times, and the error was %v", f.failovers.Load(), err)
		}
	})
}
