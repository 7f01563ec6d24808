package replica

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Request is a valid command on its way through a node. It is answered once.
type Request struct {
	Command  kv.Command
	Position keyspace.Position
	Caller   Caller
	Call     uint64 // The caller's own.
	Agent    bool   // It comes from one of the fleet's own agents.

	// Shed is set if the request has waited too long on its way. Its range refuses it for load, and so counts it.
	Shed bool

	// Fence is set on a task's write. It is called just before the write would run,
	// and returns kv.OK or the reason to refuse.
	Fence func() kv.Code

	arrived time.Duration
	begun   time.Duration
	result  kv.Result       // Evaluated, and not yet safe to give.
	lease   fleet.LeaseNeed // As the range had it when the request ran. Zero if it needs no lease.
	hold    hold

	memory   *RequestMemory // Nil until a range has taken it.
	charged  int
	parkedIn *int // The leaderState.parked that counts it. Nil unless it is parked.
}

// A Caller receives answers, on the replica's goroutine. It must not block.
type Caller interface {
	Answer(call uint64, result *kv.Result)
}

// End answers a request with a bare code.
func (req *Request) End(code kv.Code) {
	req.result = kv.Result{Code: code}
	req.reply()
}

// needsHome reports whether a home may answer only while it is open and has its lease. A backup's rows count as a client's
// do, or they could be a replaced home's.
func (req *Request) needsHome() bool { return !req.Command.IsInternal() || req.Command.Batch }

// urgent leaves out the remote reads that agents pass on for clients, and the
// rows of a backup.
func (req *Request) urgent() bool {
	return !req.Command.Batch && (req.Command.IsInternal() || req.Agent && !req.Command.Remote)
}

// A batch is the requests that were evaluated together.
type batch []*Request

func (b batch) end(code kv.Code) {
	for _, req := range b {
		req.End(code)
	}
}

const (
	// giveUp is how long a request waits for its entry to commit, or for its standby, unless it is parked.
	giveUp = 2 * time.Second

	// reviewEvery is how often a batch is looked at again after that.
	reviewEvery = 100 * time.Millisecond
)

// proposals are the batches that wait for their entries, oldest first. They
// outlive a leadership, because the next leader may yet commit those entries.
//
// A batch's reads need no other proof of leadership: its entry committed after
// they arrived, so every write acknowledged before then is ahead of it in the log.
type proposals []proposal

type proposal struct {
	index, term uint64
	deadline    time.Duration
	batch       batch
}

// decide answers the batches whose fate a committed entry shows.
func (ps *proposals) decide(index, term uint64, release func(batch)) {
	for len(*ps) > 0 {
		switch p := (*ps)[0]; {
		case p.index == index && p.term == term:
			release(p.batch)
		case p.index <= index || p.term < term:
			p.batch.end(kv.Moved) // Terms never fall along a log, so it can never commit.
		default:
			return
		}
		ps.pop()
	}
}

// review has keep choose which requests of the overdue batches go on waiting, and returns the next deadline.
func (ps *proposals) review(now time.Duration, keep func(batch) batch) time.Duration {
	next := Never
	for i := range *ps {
		p := &(*ps)[i]
		if now >= p.deadline {
			p.batch = keep(p.batch)
			if len(p.batch) == 0 {
				continue
			}
			p.deadline = now + reviewEvery
		}
		next = min(next, p.deadline)
	}
	*ps = slices.DeleteFunc(*ps, func(p proposal) bool { return now >= p.deadline })
	return next
}

// abandon gives up on every batch.
func (ps *proposals) abandon() {
	for len(*ps) > 0 {
		(*ps)[0].batch.end(kv.Interrupted)
		ps.pop()
	}
}

func (ps *proposals) pop() {
	(*ps)[0] = proposal{}
	*ps = (*ps)[1:]
}
