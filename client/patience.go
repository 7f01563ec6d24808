package client

import (
	"sync/atomic"
	"time"
)

// A suspicion of a leader costs its cell about as much as several calls. In a cell that is slow for load, thousands of
// clients that each make a few calls would suspect the leader of every call, and so keep the cell slow. So needless
// suspicions are paid for by answered calls. A busy client has credit for all its ranges. See journal/3552.
const (
	suspicionCost = 20 // Answered calls.
	firstCredit   = 2 * suspicionCost
	maxCredit     = 2000 * suspicionCost

	maxPatience = time.Second
)

// A patience says how much longer than usual a client waits before it suspects a cell's leaders. It is safe for
// concurrent use. An update that is lost in a race does no harm.
type patience struct {
	earned atomic.Int64 // The credit, less firstCredit.
	extra  atomic.Int64 // It applies while there is no credit.
}

func (p *patience) answered(calls int) {
	if earned := p.earned.Load(); earned < maxCredit {
		p.earned.Add(int64(calls))
	}
}

// suspectedNeedlessly records that a leader answered after all, once it had been silent for some time.
func (p *patience) suspectedNeedlessly(silence time.Duration) {
	p.earned.Store(max(p.earned.Load()-suspicionCost, -firstCredit))
	p.extra.Store(int64(min(2*silence, maxPatience)))
}

func (p *patience) load() time.Duration {
	if firstCredit+p.earned.Load() >= suspicionCost {
		return 0
	}
	return time.Duration(p.extra.Load())
}
