package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/sim/folder"
)

// chores are a process's background work. Each is done in one instant, some
// time after it was asked for and some time before the host hears of it.
type chores struct {
	process *process
	undone  []*chore
}

type chore struct {
	work func() error
	then func()
	hung bool
}

func (cs *chores) add(work func() error, then func()) {
	c := &chore{work: work, then: then}
	cs.undone = append(cs.undone, c)
	s, sickness := cs.process.site, cs.process.machine.sickness
	switch {
	case !s.chance(sickness.share):
		cs.schedule(c, cs.usualDelay())
	case sickness.delay == 0:
		c.hung = true
	default:
		cs.schedule(c, s.between(sickness.delay/2, sickness.delay))
	}
}

func (cs *chores) usualDelay() time.Duration {
	s := cs.process.site
	return s.around(s.settings.diskDelay/16, s.settings.diskDelay)
}

func (cs *chores) schedule(c *chore, delay time.Duration) {
	p := cs.process
	p.site.after(delay, func() {
		p.guard(func() {
			cs.undone = slices.DeleteFunc(cs.undone, func(other *chore) bool { return other == c })
			p.check(c.work())
			if p.site.chance(0.1) {
				p.later(cs.usualDelay(), c.then)
			} else {
				p.post(c.then)
			}
		})
	})
}

// jammed reports whether a story has stopped the store on a spill. Reading the store
// would spill for it, and so undo the story.
func (cs *chores) jammed() bool {
	return cs.process.site.settings.bufferSize == 1 && slices.ContainsFunc(cs.undone, func(c *chore) bool { return c.hung })
}

// release lets the hung chores go on.
func (cs *chores) release() {
	for _, c := range cs.undone {
		if c.hung {
			c.hung = false
			cs.schedule(c, cs.usualDelay())
		}
	}
}

// interrupt does a part of what is undone, as a dying process would have.
func (cs *chores) interrupt() {
	s := cs.process.site
	cs.process.machine.drive.log.FailAfter(s.IntN(4), folder.ErrStopped)
	for _, c := range cs.undone {
		if !c.hung && s.chance(0.7) && c.work() != nil {
			s.note(writeTorn, nil)
		}
	}
	cs.undone = nil
}
