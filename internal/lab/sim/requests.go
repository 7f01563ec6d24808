package sim

import (
	"bytes"
	"slices"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// A request is a command in all its attempts, and what the disks know of it.
type request struct {
	*cellcheck.Request
	position   keyspace.Position
	wrongClock bool // Its ID was dated by one.

	// A write's ID is in its log entry, so it can be looked for in synced bytes.
	mark     []byte
	syncedOn []cell.NodeID
	since    cell.Generation // The oldest in which a replica took it.
	watched  bool
	proven   bool
}

func (cs *clients) open(command kv.Command) *request {
	if err := command.Validate(); err != nil {
		cs.site.failf("the workload is wrong: %v", err)
	}
	return &request{Request: cs.ledger.Open(command), position: command.Position(), mark: kv.AppendRequestID(nil, command.ID)}
}

// leads returns the node's replica of the request's range, if it has one.
func (r *request) leads(p *process) []multiraft.Lead {
	return p.host.Leads(keyspace.Bounds{Table: r.Command.Table, First: r.position, Last: r.position})
}

// present hands a request to a node, if it is up, and calls then with its answer.
func (cs *clients) present(r *request, m *machine, then func(kv.Result)) {
	p, s := m.process, cs.site
	if p == nil {
		return
	}
	p.submit(r.Command, r.position, func() caller {
		attempt := r.Arrive(s.now)
		cs.watch(r, p)
		p.owes++
		return func(answer *kv.Result) {
			p.owes--
			result := cellcheck.Copy(answer)
			if err := attempt.Answer(s.now, result); err != nil {
				s.failf("%v: %v", m, err)
			}
			cs.judge(r, p.machine, &result) // If m has been replaced since, the process is on the old machine.
			then(result)
		}
	})
}

// watch starts to look for a write on the disks, if a node could propose it.
func (cs *clients) watch(r *request, p *process) {
	leads := r.leads(p)
	if !r.Command.Writes() || r.proven || len(leads) == 0 || leads[0].Leader != p.machine.id {
		return
	}
	if generation := leads[0].Range.Generation; !r.watched || generation < r.since {
		r.since = generation
	}
	if !r.watched {
		r.watched, cs.watched = true, append(cs.watched, r)
	}
}

// synced takes bytes that have just become durable in a node's log.
func (cs *clients) synced(m *machine, data []byte) {
	for _, r := range cs.watched {
		if !slices.Contains(r.syncedOn, m.id) && bytes.Contains(data, r.mark) {
			r.syncedOn = append(r.syncedOn, m.id)
		}
	}
}

func (cs *clients) judge(r *request, m *machine, result *kv.Result) {
	s := cs.site
	s.absorb(kv.AppendResult(nil, result))
	if s.trace != nil {
		s.tracef(m, "answers %s -> %s", cellcheck.DescribeCommand(&r.Command), cellcheck.Describe(result))
	}
	if what, ok := outcomeOf(r, result); ok {
		s.tally[what]++
		s.ambush(what, m)
	}
	cs.countTTLChange(&r.Command, result)
	cs.checkRequestDate(r, m, result.Code)
	if result.Code.Outcome() == kv.Answered && r.Command.Writes() && !r.proven {
		cs.prove(r, m)
	}
}

// prove checks that an answered write has been synced by a majority of some
// generation that could have committed it, in at least two domains.
func (cs *clients) prove(r *request, m *machine) {
	s := cs.site
	for _, lead := range r.leads(m.process) {
		s.ranges.generation(m, lead.Range) // It may have applied one in this very turn.
	}
	synced := func(node cell.NodeID) bool { return slices.Contains(r.syncedOn, node) }
	committed := func(g cell.Range) bool {
		return g.Generation >= r.since && g.Bounds.Contains(r.Command.Table, r.position) && g.HasQuorum(synced)
	}
	majority := slices.ContainsFunc(s.ranges.all, func(h *history) bool { return slices.ContainsFunc(h.generations, committed) })
	spread := slices.ContainsFunc(r.syncedOn, func(node cell.NodeID) bool { return s.machine(node).domain != s.machine(r.syncedOn[0]).domain })
	if !majority || !spread {
		s.failf("%v answered %s when it was synced only on the nodes %v", m, cellcheck.DescribeCommand(&r.Command), r.syncedOn)
	}
	r.proven = true
	cs.watched = slices.DeleteFunc(cs.watched, func(other *request) bool { return other == r })
}

func outcomeOf(r *request, result *kv.Result) (Happening, bool) {
	switch {
	case result.Duplicate:
		return retryRecalled, true
	case result.Code == kv.OK && r.Command.Writes():
		return writeAcknowledged, true
	}
	what, ok := outcomes[result.Code]
	return what, ok
}

var outcomes = map[kv.Code]Happening{
	kv.OK: readAnswered, kv.ConditionFailed: conditionFailed, kv.TooOld: retryTooOld,
	kv.Interrupted: outcomeUnknown, kv.NoQuorum: refusedNoQuorum, kv.DiskFull: refusedDiskFull,
}
