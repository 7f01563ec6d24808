package controller

import (
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// An inbox holds the reports that have arrived while the Core was in use, each with its time of arrival. The Core is given
// them with those times, so its own long work never looks like a pause, nor like the silence of a node.
type inbox struct {
	clock func() time.Time
	room  chan struct{} // Holds a token for each report that waits.

	mu      sync.Mutex
	waiting []*arrival
	late    map[cell.NodeID]*arrival // The last report that was read, if its node had stopped waiting for the reply.
}

type arrival struct {
	at       time.Time
	report   Report
	answered chan struct{} // Closed once reply and repliedAt are set.

	reply     Reply
	repliedAt time.Time
	deferred  bool
}

// inboxSize is about 20 s of the reports of a full cell.
const inboxSize = 32 << 10

func newInbox(clock func() time.Time) *inbox {
	return &inbox{clock: clock, room: make(chan struct{}, inboxSize), late: map[cell.NodeID]*arrival{}}
}

// add waits only if the inbox is full.
func (in *inbox) add(r Report) *arrival {
	in.room <- struct{}{}
	in.mu.Lock()
	defer in.mu.Unlock()
	a := &arrival{at: in.clock(), report: r, answered: make(chan struct{})}
	in.waiting = append(in.waiting, a)
	return a
}

// take empties the inbox. No report that it returns arrived after now, and no later one will have arrived before.
func (in *inbox) take() (arrivals []*arrival, now time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	arrivals, in.waiting = in.waiting, nil
	for range arrivals {
		<-in.room
	}
	return arrivals, in.clock()
}

func (in *inbox) answer(a *arrival, reply Reply) {
	in.mu.Lock()
	defer in.mu.Unlock()
	a.reply, a.repliedAt = reply, in.clock()
	close(a.answered)
	if a.deferred {
		in.late[a.report.Node] = a
	} else {
		delete(in.late, a.report.Node)
	}
}

// stopWaiting returns a reply for a report that the Core may not have read yet. If the Core has lately answered an
// earlier report of the same process, too late, the node gets that answer now. So orders arrive however busy the Core is.
func (in *inbox) stopWaiting(a *arrival, interval time.Duration) Reply {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !a.repliedAt.IsZero() {
		return a.reply
	}
	a.deferred = true
	reply := Reply{Deferred: true}
	if late := in.late[a.report.Node]; late != nil && late.report.Boot == a.report.Boot && a.at.Sub(late.repliedAt) < interval {
		reply = late.reply
	}
	delete(in.late, a.report.Node)
	reply.Has, reply.Next = a.report.Serial, interval-in.clock().Sub(a.at)
	return reply
}
