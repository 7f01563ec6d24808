package client

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

// readyTable returns the table of a client that keeps its followers, as one that speaks TLS does.
func (f *fakeCell) readyTable(cfg Config) *Table {
	c := f.client(cfg)
	c.router.keepFollowers()
	return c.Table("default")
}

func callFor(t *testing.T, table *Table, length time.Duration) {
	for range length / time.Second {
		startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		time.Sleep(time.Second)
	}
}

func (r *router) connections() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.conns.Len()
}

func TestAClientIsReadyForTheNextLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFakeCell(t)
		table := f.readyTable(Config{})
		callFor(t, table, 5*idleTimeout)
		for name, dials := range map[string]int{"a": 1, "b": 1, "c": 1, "d": 0} {
			want(t, "the dials of "+name, f.node(name).dials, dials)
		}

		for _, step := range []struct{ stopped, next string }{{"a", "b"}, {"b", "a"}, {"c", "a"}, {"a", "c"}} {
			dials := f.node(step.next).dials
			f.elect(step.next)
			f.kill(step.stopped)
			callFor(t, table, time.Minute)
			want(t, "the dials of the new leader", f.node(step.next).dials, dials)
			f.with(step.stopped, func(n *fakeNode) { n.dead = false })
			callFor(t, table, followerSpread+time.Second)
			want(t, "the connections after a restart", table.router.connections(), 3)
		}

		time.Sleep(4 * idleTimeout)
		want(t, "the connections of an idle client", table.router.connections(), 0)
	})
}

func TestAFollowerThatTurnsAClientAwayIsSeldomDialed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFakeCell(t)
		f.with("b", func(n *fakeNode) { n.token = "another" })
		callFor(t, f.readyTable(Config{}), 10*idleTimeout)
		wantAtMost(t, "its dials", f.node("b").dials, 15)
	})
}

func TestFollowersLeaveRoomForLeaders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		table := newFakeCell(t).readyTable(Config{MaxConnections: 4})
		callFor(t, table, idleTimeout)
		want(t, "the connections", table.router.connections(), 2)
	})
}
