package actorhost

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// briefPause is the least time between two briefs, however hurried the node.
const briefPause = 20 * time.Millisecond

// briefed reports whether the node's cell has an envoy.
func (l *Liaison) briefed() bool { return !l.config.Alone && l.config.Cell != fleet.DirectoryCell }

// Hurry asks for a brief now. If done is not nil, it is called once that has
// come, or has failed to.
func (l *Liaison) Hurry(done func()) {
	if !l.briefed() {
		if done != nil {
			done()
		}
		return
	}
	if l.hurried = true; done != nil {
		l.waiting = append(l.waiting, done)
	}
}

func (l *Liaison) keepBriefed(t *actor.Task) {
	l.started = t.Now()
	for {
		waiting := l.waiting
		l.hurried, l.waiting = false, nil
		pause := fleet.RenewEvery
		if !l.brief(t) {
			pause /= 5
		}
		for _, done := range waiting {
			done()
		}
		t.Sleep(briefPause)
		t.Until(pause, func() bool { return l.hurried })
	}
}

func (l *Liaison) brief(t *actor.Task) (ok bool) {
	askedAt := t.LeaseNow()
	timesTrusted := l.config.Node.TimesTrusted()
	req := fleet.BriefRequest{Serial: l.serial, CellTime: t.Wall(), Verified: l.verified}
	req.StreamRanges = l.config.Node.StreamRanges()
	if len(req.StreamRanges) > 0 {
		req.Uptime = t.Now() - l.started
		req.Now = l.config.Origin.Add(t.Now())
		if l.config.HasCellTime() {
			req.Now = req.Now.Dated(t.Wall())
		}
	}
	brief, err := actor.Call[fleet.Brief](t, actor.Chief(l.config.Cell), fleet.MethodBrief, req, fleet.RenewEvery)
	if err != nil || brief.Serial < l.serial {
		l.leases.setManagerWorks(false)
		return false
	}
	l.learn(brief.Serial, brief.Map)
	if brief.Verified.Level != fleet.Unverified {
		l.verified = brief.Verified
	}
	if brief.Verified.Level == fleet.VerifiedByDirectory {
		l.confirmSoleCopies(timesTrusted)
	} else {
		l.withdrawSoleCopies()
	}
	l.leases.add(brief.Leases, askedAt, t.LeaseNow())
	l.leases.setManagerWorks(!brief.Stalled)
	return l.serial > 0
}

// A confirmation is what a node was last told of its cell's fleet.SoleCopies.
type confirmation struct {
	serial       uint64 // Of the map that they came from.
	timesTrusted uint64 // The node's, before it asked for that map.
	any          bool
}

// confirmSoleCopies tells the node of a map that the directory has verified, unless it still knows of it.
func (l *Liaison) confirmSoleCopies(timesTrusted uint64) {
	forgotten := l.confirmed.any && l.confirmed.timesTrusted != timesTrusted
	if l.confirmed.serial != l.serial || forgotten {
		copies := l.fleet.SoleCopiesIn(l.config.Cell)
		l.confirmed = confirmation{serial: l.serial, timesTrusted: timesTrusted, any: len(copies) > 0}
		l.config.Node.SetSoleCopies(copies)
	}
}

// withdrawSoleCopies is for a map that is no longer verified. The node may have been cut off for long, and a trust may
// since have taken its cell back to that time. See journal/2900-a-trusted-node-kept-a-stale-confirmation.md.
func (l *Liaison) withdrawSoleCopies() {
	if l.confirmed.any {
		l.confirmed = confirmation{}
		l.config.Node.SetSoleCopies(nil)
	}
}

func (l *Liaison) learn(serial uint64, m *fleet.Map) {
	if m != nil && serial > l.serial {
		l.serial, l.fleet, l.changed = serial, m, true
		l.desk.Follow(serial, m)
		l.leases.setCellMap(m)
		l.config.Node.SaveMap(m)
	}
}
