package spanmanager

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A home that has gone back shows that all its cell's disks are old, unless a `node trust` explains its loss. The operator may yet
// put the later disks back, which would erase whatever any other home had taken meanwhile. So those are held closed too, until
// each such loss has been failed over or adopted. Jobs are not, since their standbys have all that they accept.
// See journal/8503-a-restored-cell-is-closed-as-a-whole.md.

const (
	// openingPatience is how long a cold home with no standby waits for the cell's other homes to be checked.
	openingPatience = 2 * fleet.RenewEvery

	// releasePatience is how long a new span manager leaves held homes closed, while another home may have yet to show its loss.
	releasePatience = 10 * fleet.RenewEvery
)

// A diskSurvey is what a span manager has learned from its cell's homes of the age of the disks. Each map gives spans' epochs.
type diskSurvey struct {
	began     time.Duration
	unchecked map[fleet.SpanID]fleet.Epoch // The homes that it began with, until they have had their marks and comparisons.
	restored  map[fleet.SpanID]fleet.Epoch
}

func (e *Manager) beginSurvey(t *actor.Task) {
	e.disks = diskSurvey{began: t.Now(), unchecked: map[fleet.SpanID]fleet.Epoch{}, restored: map[fleet.SpanID]fleet.Epoch{}}
	for _, s := range e.homes() {
		e.disks.unchecked[s.ID] = s.Epoch
	}
}

func (d diskSurvey) areOld() bool { return len(d.restored) > 0 }

// isUnderWay reports whether some home has yet to be checked, and has not had a length of time for that.
func (d diskSurvey) isUnderWay(t *actor.Task, patience time.Duration) bool {
	return len(d.unchecked) > 0 && t.Now()-d.began < patience
}

// reviseSurvey makes a change, and has every home assigned again if that decides anything.
func (e *Manager) reviseSurvey(change func()) {
	wereOld, wasDone := e.disks.areOld(), len(e.disks.unchecked) == 0
	change()
	for _, d := range e.duties {
		waited := (d.cold || d.report.Held) && !wasDone && len(e.disks.unchecked) == 0
		d.hurried = d.hurried || waited || wereOld != e.disks.areOld()
	}
}

// dropOutdatedFindings follows a new map.
func (e *Manager) dropOutdatedFindings() {
	if len(e.disks.unchecked)+len(e.disks.restored) == 0 {
		return
	}
	epochs := map[fleet.SpanID]fleet.Epoch{}
	for _, s := range e.homes() {
		epochs[s.ID] = s.Epoch
	}
	ended := func(id fleet.SpanID, epoch fleet.Epoch) bool { return epochs[id] != epoch }
	e.reviseSurvey(func() {
		maps.DeleteFunc(e.disks.unchecked, ended)
		maps.DeleteFunc(e.disks.restored, ended)
	})
}

// noteDisks takes what a home's ranges have answered. Marks are those that they were given, and are final unless more were awaited.
func (e *Manager) noteDisks(s fleet.Span, sum *copySummary, marks []fleet.Mark, final bool) {
	restored := slices.ContainsFunc(sum.wentBack, func(own fleet.Mark) bool { return !trustedSince(own, marks) })
	if s.System() && restored { // They may be moving to their standby, which leaves the operator no choice to make.
		wait, _ := waitOfHome(e.fleet, s, sum.closure, true)
		restored = wait.Code == fleet.CodeWentBack
	}
	_, wasRestored := e.disks.restored[s.ID]
	_, wasUnchecked := e.disks.unchecked[s.ID]
	checked := final && (sum.closure.Follower == 0 || sum.closure.Behind)
	if restored == wasRestored && !(checked && wasUnchecked) {
		return
	}
	e.reviseSurvey(func() {
		if delete(e.disks.restored, s.ID); restored {
			e.disks.restored[s.ID] = s.Epoch
		}
		if checked {
			delete(e.disks.unchecked, s.ID)
		}
	})
}

// wentBack reports whether a home's range has lost writes of its own. One that is warm may be closed for a keeper's loss instead.
func wentBack(answer eval.Assigned) bool {
	return answer.Closure.BelowMark || answer.Cold && (answer.Closure.Behind || answer.Closure.Incomplete)
}

// trustedSince reports whether the range that gave a mark has been trusted since it was last known to lack nothing.
func trustedSince(own fleet.Mark, earlier []fleet.Mark) bool {
	return own.TrustEpoch > 0 && !slices.ContainsFunc(marksWithin(earlier, own.Bounds), func(m fleet.Mark) bool { return m.TrustEpoch >= own.TrustEpoch })
}

// hold returns the eval.Assign.Hold of a span's home.
func (e *Manager) hold(t *actor.Task, s fleet.Span) *bool {
	switch {
	case s.System() || !release.IsActive(release.Protocol15):
		return nil
	case e.disks.areOld() || s.Uncounted != 0:
		return new(true)
	case e.disks.isUnderWay(t, releasePatience):
		return nil
	}
	return new(false)
}

// awaitsSurvey reports whether a cold home should not open yet. With no standby, nothing else would keep what it took.
func (e *Manager) awaitsSurvey(t *actor.Task, s fleet.Span) bool {
	return s.Standby == nil && !s.System() && !e.disks.areOld() && (!e.marks.fetched || e.disks.isUnderWay(t, openingPatience))
}
