package node

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A node can stall at any point of a turn. If it then judged a read by the time at which the turn began, it would show
// keys that had expired before the read was sent.
func TestNoRequestIsJudgedByATimeFromBeforeItArrived(t *testing.T) {
	n := newUnluckyNode(t)
	var err error
	n.host, err = multiraft.New(multiraft.Config{
		Self: 1, Log: n.log, Store: n.store, Shell: n.loop, Gate: n.gate, Logger: n.cfg.Logger, Rand: rand.New(rand.NewPCG(1, 1)),
		Silence: n.cfg.Silence, Stopwatch: n.uptime.read, CellTime: &n.cellTime, Checkpoints: checkpointsIn(n.reserve, n.cfg),
	}, n.readClocks())
	n.must(err)
	defer n.running.Wait()

	answer := make(oneAnswer, 1)
	n.wall = func() time.Time {
		n.wall = time.Now
		read := kv.Command{Table: 7, Ops: []kv.Op{{Kind: kv.Get, Key: []byte("hold")}}}
		n.requests <- requestBatch{requests: []replica.Request{{Command: read, Position: read.Position(), Caller: answer}}}
		return time.Now().Add(-time.Second) // The clock was read, and the request came during the stall that followed.
	}
	if n.turn(); len(answer) > 0 {
		t.Fatal("the request was answered in the turn that had begun before it came")
	}
	if n.turn(); len(answer) == 0 {
		t.Error("the next turn did not answer the request")
	}
}

func TestASealWakesAnIdleLoop(t *testing.T) {
	n := newUnluckyNode(t)
	n.ready.Store(true)
	var stopping sync.WaitGroup
	stopping.Go(func() { n.seal(t.Context()) })
	began := time.Now()
	if n.poller.Wait(time.Minute, false); time.Since(began) >= time.Minute {
		t.Error("the loop slept through the seal")
	}
	stopping.Wait()
}
