package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file has the faults of wall clocks, and the checks of what nodes date against the true time.
//
// There are two faults. A step is of minutes at most, and hits any number of machines. A jump is of up to a year, and
// hits one machine of a cell at a time. While only one clock of a cell is wrong, every date must be right to within
// clockError. Once two have been wrong together they may have outvoted the rest, and then a date may be early by any
// amount, but still not later than the longest step explains.

const (
	largestClockStep = 3 * time.Minute
	day              = 24 * time.Hour
	year             = 365 * day

	// voteLifetime is longer than any node of the simulation counts a measurement of a peer's clock.
	voteLifetime = 6 * time.Second

	// clockError is how far apart the cell times of two nodes can be, if one measured it because its clock was wrong.
	clockError = 2 * celltime.Tolerance
)

var (
	clockJumped       = happening("clock jump of up to a year")
	startedWrongClock = happening("start with a wrong clock")
	clientClockWrong  = happening("client with a wrong clock")
)

// trueDate returns the true time of day.
func (w *world) trueDate() kv.Timestamp { return kv.TimestampOf(epoch.Add(w.now)) }

// stepClock makes the machine's wall clock wrong by skew, or right if that is zero.
func (m *machine) stepClock(skew time.Duration) {
	if skew == m.skew {
		return
	}
	s := m.site
	s.tracef(m, "has its clock off by %v", skew)
	m.skew = skew
	m.voteWrongUntil = s.now + voteLifetime
	s.clients.ledger.ClockError = clockError
	if m.anotherClockMayVoteWrong() {
		s.clients.ledger.ClocksStepped = true
	}
	for _, sibling := range m.siblings() {
		sibling.stepClock(skew)
	}
}

func (m *machine) anotherClockMayVoteWrong() bool {
	return slices.ContainsFunc(m.site.besides(m), func(other *machine) bool { return other.mayVoteWrong() && !m.sharesHostWith(other) })
}

// mayVoteWrong reports whether some node may count a wrong reading of the machine's clock.
func (m *machine) mayVoteWrong() bool { return m.skew != 0 || m.site.now < m.voteWrongUntil }

// jumpClock makes one clock very wrong, and reports whether it did. It waits for the cell's first table, because a
// founder has only its own clock.
func (m *machine) jumpClock() bool {
	s := m.site
	if len(s.latest.Group().Voters()) < 3 || m.anotherClockMayVoteWrong() {
		return false
	}
	s.note(clockJumped, nil)
	size := pick(s.dice, time.Second, s.around(time.Second, day), s.around(day, year), year)
	m.stepClock(pick(s.dice, -size, size))
	return true
}

// jumpClock prefers the machines whose time is used most: the cell's leader, and one whose clock is wrong already.
func (n *nemesis) jumpClock(m *machine) {
	if leader := n.cellLeader(); n.chance(0.4) {
		m = leader
	}
	if wrong := n.those((*machine).mayVoteWrong); len(wrong) > 0 {
		m = wrong[0]
	}
	if !m.jumpClock() {
		return
	}
	if n.chance(0.3) {
		n.note(startedWrongClock, nil)
		n.kill(m)
	}
	if n.chance(0.7) {
		n.eventually(func() { m.stepClock(0) })
	}
}

func (f *fate) jumpClock(s *site) {
	s = pick(f.dice, s, s, f.directory)
	m := pick(f.dice, s.anyMachine(), s.cellLeader())
	if m.jumpClock() {
		f.eventually(func() { m.stepClock(0) })
	}
}

// writeWithWrongClock sends one write whose request ID was dated by a wrong clock. A cell refuses those that are far
// out, and must take the others without harm to the IDs of other clients.
func (n *nemesis) writeWithWrongClock(*machine) {
	if !n.clients.running {
		return
	}
	n.note(clientClockWrong, nil)
	c := n.clients.newClient()
	size := pick(n.dice, n.around(time.Second, time.Minute), n.around(time.Minute, year))
	c.skew = pick(n.dice, -size, size, size)
	family := c.workload.family("hot0")
	request := c.request(family, c.workload.add(family))
	e := &errand{client: c, family: family, request: request, deadline: n.now + time.Second, then: func(kv.Result) {}}
	e.try()
}

// outvoted reports whether two clocks of any one cell have been wrong together.
func (w *world) outvoted() bool {
	return slices.ContainsFunc(w.founded, func(s *site) bool { return s.clients.ledger.ClocksStepped })
}

// allowedError returns by how much a date may be wrong if no clock has been outvoted. While no majority can correct a
// leader's cell time, its ranges gain whatever its monotonic clock gains, and they keep a lead that has grown large.
func (w *world) allowedError() time.Duration {
	drift := 0.0
	for _, s := range w.founded {
		for _, m := range s.machines {
			drift = max(drift, m.drift)
		}
	}
	return clockError + time.Duration(drift*float64(w.now))
}

// inFuture reports whether a date is later than any that could honestly have been made by now.
func (w *world) inFuture(date kv.Timestamp) bool {
	lead := date.Sub(w.trueDate())
	if lead <= clockError {
		return false
	}
	if w.outvoted() {
		lead -= max(largestClockStep, w.acceptedStep)
	}
	return lead > w.allowedError()
}

// checkDate fails unless a date lies between the start of the run and now.
func (w *world) checkDate(what string, date time.Time) {
	beforeRun := date.Before(epoch.Add(-w.allowedError())) && !w.outvoted()
	if beforeRun || w.inFuture(kv.TimestampOf(date)) {
		w.failf("wrong date: %s is %v from the true time", what, kv.TimestampOf(date).Sub(w.trueDate()))
	}
}

// checkRangeTime checks the time and the hybrid logical clock of an entry that a leader has sent.
func (w *world) checkRangeTime(leader *machine, id cell.RangeID, meta eval.Meta) {
	if latest := max(meta.Time, meta.Clock); w.inFuture(latest) {
		w.failf("%v has moved the time of r%d to %v ahead of the true time", leader, id, latest.Sub(w.trueDate()))
	}
}

// checkRequestDate fails if a node refuses a request ID for its date, when that date is true and recent.
func (cs *clients) checkRequestDate(r *request, m *machine, code kv.Code) {
	s := cs.site
	if cs.ledger.ClocksStepped || r.wrongClock {
		return
	}
	age := s.trueDate().Sub(r.Command.ID.Born)
	young := age < retryWindow-cs.ledger.ClockError
	if code == kv.ClockSkew || code == kv.TooOld && young {
		id := r.Command.ID
		s.failf("%v refused a true date: request #%d.%d is %v old, and got %v", m, id.Session, id.Seq, age, code)
	}
}

func (w *world) checkCutoffs(f adminapi.Failover) {
	for _, stream := range f.Streams {
		if w.inFuture(kv.TimestampOf(stream.CutOff)) {
			w.failf("wrong date: a failover's cut-off is %v ahead of the true time", stream.CutOff.Sub(epoch)-w.now)
		}
	}
}

func (o *owners) checkJobDates(status adminapi.JobStatus) {
	for _, date := range []time.Time{status.Submitted, status.Ended} {
		if !date.IsZero() {
			o.checkDate("the start or end of job "+status.Name, date)
		}
	}
}

// checkLoans fails if a loan for an hour has ended though nobody returned it. No run lasts that long.
func (o *owners) checkLoans() {
	call(o.broker(), loan.MethodList, nil, jobTimeout, func(loans []adminapi.Loan, _ error) {
		for _, l := range loans {
			o.checkDate("the start of "+l.Name, l.Began)
			ended := l.State == adminapi.Returning || l.State == adminapi.Returned
			if ended && o.keptLoans[l.Name] && o.running && !o.outvoted() {
				o.failf("%s ended early: it is for an hour, and nobody returned it", l.Name)
			}
		}
	})
}
