package overload

import (
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A till is one server's part of a group. It tallies the present tick by itself,
// since a lock that all servers shared would limit the load.
type till struct {
	group  *Group
	sender sender

	mu    sync.Mutex
	at    time.Duration // In the tick that open is for.
	open  Tally
	dirty bool
}

// ring sends a request. For a write, it calls enter with the outcome.
func (t *till) ring(kind kv.OpKind, key string, value []byte, due time.Duration, enter func(kv.Outcome)) {
	t.sender.send(kind, key, value, func(e ending) {
		crowd, from := t.group.crowd, due
		if !e.Retried.IsZero() {
			from = e.Retried.Sub(crowd.start)
		}
		if enter != nil {
			enter(e.Outcome)
		}
		t.count(e, key, enter != nil, from, crowd.now())
		crowd.pending.Add(-1)
	})
}

func (t *till) count(e ending, key string, write bool, from, now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now/Tick > t.at/Tick {
		t.handIn()
		t.at = now
	}
	t.open.count(e, write, now-from)
	if partOf := t.group.partOf.Load(); partOf != nil && e.Outcome == kv.Answered {
		answer := Part{Reads: 1}
		if write {
			answer = Part{OK: 1}
		}
		t.open.addPart((*partOf)(key), answer)
	}
	t.dirty = true
}

func (t *till) flush() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.handIn()
}

func (t *till) handIn() {
	if t.dirty {
		t.group.mu.Lock()
		defer t.group.mu.Unlock()
		t.group.tick(t.at).add(&t.open)
		t.open, t.dirty = Tally{}, false
	}
}
