package fence

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const (
	// A permit in use is renewed with three quarters of its Term left, which is
	// time enough to find a new scheduler.
	renewEvery = Term / 4
	retryEvery = Term / 40
	askTimeout = Term / 3

	// keepFor is how long a permit is renewed after its last write.
	keepFor = 10 * time.Second

	// At maxPermits, the writes of further leases are refused until some are idle.
	maxPermits = 1 << 15
)

// A Keeper holds one node's permits. It is for the tasks of one actor.Scheduler.
type Keeper struct {
	root        *actor.Task
	permits     map[Holder]*Permit
	cellPermits map[string]*cellPermits // By cell.
}

// cellPermits are the permits of one cell's leases, which are asked for together.
type cellPermits struct {
	permits []*Permit
	hurried bool
}

// NewKeeper returns a Keeper that works until root ends.
func NewKeeper(root *actor.Task) *Keeper {
	return &Keeper{root: root, permits: map[Holder]*Permit{}, cellPermits: map[string]*cellPermits{}}
}

// Get returns a lease's permit. If that has lapsed, Get waits for one question,
// unless the last brought nothing: writes must not pile up behind a scheduler that
// is down. A permit that has been idle is given up, so Get it again after kv.NoPermit.
func (k *Keeper) Get(t *actor.Task, holder Holder) *Permit {
	p := k.permits[holder]
	if p == nil {
		if p = (&Permit{holder: holder}); len(k.permits) >= maxPermits {
			return p
		}
		k.add(p)
	}
	if p.Check(t.LeaseNow()) == kv.NoPermit && !p.doubted {
		p.askAt, k.cellPermits[holder.Cell].hurried = t.LeaseNow(), true
		t.Until(2*askTimeout, func() bool { return p.doubted || p.superseded.Load() || int64(t.LeaseNow()) < p.until.Load() })
	}
	return p
}

func (k *Keeper) add(p *Permit) {
	cell := p.holder.Cell
	if k.cellPermits[cell] == nil {
		k.cellPermits[cell] = new(cellPermits)
		k.root.Go(func(t *actor.Task) { k.keep(t, cell) })
	}
	k.permits[p.holder] = p
	k.cellPermits[cell].permits = append(k.cellPermits[cell].permits, p)
}

// keep renews a cell's permits until none is in use.
func (k *Keeper) keep(t *actor.Task, cell string) {
	d := k.cellPermits[cell]
	for ; len(d.permits) > 0; k.dropIdle(d, t.LeaseNow()) {
		d.hurried = false
		pause := renewEvery
		if !ask(t, cell, d.due(t.LeaseNow())) {
			pause = retryEvery
		}
		t.Until(pause, func() bool { return d.hurried })
	}
	delete(k.cellPermits, cell)
}

// due includes what will be due before the next round, which keeps permits in step.
func (d *cellPermits) due(now time.Duration) (due []*Permit) {
	for _, p := range d.permits {
		if !p.superseded.Load() && p.askAt < now+renewEvery/2 {
			due = append(due, p)
		}
	}
	return due
}

// ask reports whether every permit got a clear answer.
func ask(t *actor.Task, cell string, permits []*Permit) (clear bool) {
	if len(permits) == 0 {
		return true
	}
	holders := make([]Holder, len(permits))
	for i, p := range permits {
		holders[i] = p.holder
	}
	askedAt := t.LeaseNow()
	answers, err := actor.Call[[]Answer](t, actor.CellLeader(cell), Method, holders, askTimeout)
	if err != nil || len(answers) != len(permits) {
		answers = make([]Answer, len(permits))
	}
	for i, p := range permits {
		p.learn(answers[i], askedAt)
	}
	return !slices.Contains(answers, Answer{})
}

func (k *Keeper) dropIdle(d *cellPermits, now time.Duration) {
	d.permits = slices.DeleteFunc(d.permits, func(p *Permit) bool {
		idle := now-time.Duration(p.used.Load()) > keepFor
		if idle {
			delete(k.permits, p.holder)
		}
		return idle
	})
}
