package rangeclient

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A class of traffic has its own connections and its own room in memory, so that
// a lease's renewal never waits for a stream.
type class uint8

const (
	urgent class = iota // Calls, questions about routes, the metadata range's table, and the table of jobs.
	bulk
	classCount
)

// A rangeCall is one command on its way. A call with no command is a status report,
// which waits for a fresh list of its table's ranges.
type rangeCall struct {
	command  []byte
	class    class
	table    keyspace.TableID
	position keyspace.Position
	posted   time.Time
	deadline time.Time
	done     func(kv.Result)

	link   *link       // Nil while it is held for want of a leader.
	call   wire.CallID // Zero until the link has taken it to write.
	sentAt time.Time
	moved  time.Time // When a node last said that it does not lead.
	forgot time.Time // When its route was last forgotten for its sake.
	ended  bool
}

func newRangeCall(cmd *kv.Command, timeout time.Duration, done func(kv.Result)) *rangeCall {
	p := &rangeCall{command: kv.AppendCommand(nil, cmd), class: bulk, table: cmd.Table, deadline: time.Now().Add(timeout), done: done}
	if len(cmd.Ops) > 0 {
		p.position = cmd.Position()
		if cmd.Ops[0].Kind == kv.Call || cmd.Table == cell.GroupTable || fleet.IsSystem(cmd.Table) {
			p.class = urgent
		}
	}
	return p
}

// findsNoLeader reports whether the call is held, or waits for a node that has never answered.
func (p *rangeCall) findsNoLeader() bool {
	return !p.isStatusReport() && (p.link == nil || p.link.answered.IsZero() && p.call == 0)
}

func (p *rangeCall) isStatusReport() bool { return p.command == nil }

func (p *rangeCall) size() int {
	const overhead = 4 << 10 // Also keeps the list of calls short enough to walk.
	return len(p.command) + overhead
}

// failure returns the result for a call that ends without an answer.
func (p *rangeCall) failure(why string) kv.Result {
	if p.call != 0 {
		return kv.Result{Code: kv.Interrupted, Detail: why}
	}
	return kv.Result{Code: kv.NoQuorum, Detail: why}
}

// takeBack returns the call to those that are held. It must not have run.
func (p *rangeCall) takeBack() {
	if p.link != nil {
		p.link.drop(p)
	}
	p.link, p.call = nil, 0
}
