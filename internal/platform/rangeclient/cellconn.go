package rangeclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	maxBytes   = 64 << 20 // Of one class's calls for one cell.
	maxCommand = wire.MaxMessageSize

	// maxTotalBytes bounds one class's calls for all cells together. Even at that bound, a command of any size is
	// taken for a cell that has less than leastBytes waiting, so that silent cells cannot stop commands to the others.
	maxTotalBytes = 2 * maxBytes
	leastBytes    = 1 << 20

	// Beyond this many calls, a new one that must not pass those that are held waits for the next tick.
	maxWalkPerCall = 256

	tick = 10 * time.Millisecond // While there are calls.
)

// A cellConn handles the calls for one cell. Its lock guards its links too.
type cellConn struct {
	ctx  context.Context
	cfg  Config
	cell string

	totals *[classCount]atomic.Int64 // The sums of bytes over all of the Client's cell connections.

	mu         sync.Mutex
	rangeCalls []*rangeCall // In the order given. Those that have ended leave at the next tick.
	bytes      [classCount]int
	holding    bool // Some call is waiting for a leader, and a later one must not pass it.
	links      map[line]*link
	routeTable routeTable
	timer      *time.Timer // Nil while there are no calls.
	trouble    string      // The last failure of a link.

	results    []endedCall // Whose callbacks have yet to run.
	delivering bool

	checks     checkPace
	roundabout string // The node of a third cell through which new links go, or "".
}

func newCellConn(ctx context.Context, cfg Config, cell string, totals *[classCount]atomic.Int64, doubtfulChecks *rate.Limiter) *cellConn {
	return &cellConn{
		ctx: ctx, cfg: cfg, cell: cell, totals: totals,
		links: map[line]*link{}, routeTable: newRouteTable(), checks: checkPace{next: map[line]time.Time{}, doubtful: doubtfulChecks},
	}
}

func (o *cellConn) post(p *rangeCall) {
	cellID, addrs := o.cfg.Resolve(o.cell)
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	o.resolved(cellID, addrs)
	alreadyWaiting := o.bytes[p.class]
	o.bytes[p.class] += p.size()
	total := o.totals[p.class].Add(int64(p.size()))
	switch {
	case len(p.command) > maxCommand:
		o.end(p, kv.Failure(kv.BadRequest, "a command of %d bytes is too large to send", len(p.command)))
		return
	case o.bytes[p.class] > maxBytes:
		o.end(p, kv.Failure(kv.Overloaded, "too much is waiting to go to %s", o.cell))
		return
	case total > maxTotalBytes && alreadyWaiting >= leastBytes:
		o.end(p, kv.Failure(kv.Overloaded, "too much is waiting to go to all cells together, and some to %s", o.cell))
		return
	}
	p.posted, o.rangeCalls = now, append(o.rangeCalls, p)
	if !o.holding {
		o.dispatch(p, now)
	} else if len(o.rangeCalls) <= maxWalkPerCall {
		o.dispatchAll(now)
	}
	if o.timer == nil {
		o.timer = time.AfterFunc(tick, o.tend)
	}
}

func (o *cellConn) withdraw(p *rangeCall) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.end(p, p.failure("the caller gave up"))
}

func (o *cellConn) end(p *rangeCall, result kv.Result) {
	if !p.ended {
		p.takeBack()
		p.ended = true
		o.bytes[p.class] -= p.size()
		o.totals[p.class].Add(-int64(p.size()))
		if o.results = append(o.results, endedCall{p, result}); !o.delivering {
			o.delivering = true
			go o.deliver()
		}
	}
}

type endedCall struct {
	call   *rangeCall
	result kv.Result
}

// deliver runs callbacks, in the order in which their calls ended, until there are none.
func (o *cellConn) deliver() {
	for {
		o.mu.Lock()
		results := o.results
		o.results, o.delivering = nil, len(results) > 0
		o.mu.Unlock()
		if len(results) == 0 {
			return
		}
		for _, ended := range results {
			ended.call.done(ended.result)
		}
	}
}

// resolved takes in what Resolve said. A new ID is a new cell with an old name.
func (o *cellConn) resolved(cellID string, addrs []string) {
	if cellID != o.routeTable.wantID {
		if cellID != "" && cellID != o.routeTable.heardID {
			for _, k := range o.links {
				o.hangUp(k, "the cell was founded again")
			}
			clear(o.routeTable.tables)
		}
		o.routeTable.wantID = cellID
	}
	o.routeTable.seeds = addrs
}

// tend ends the calls whose time is up, and looks after the rest.
func (o *cellConn) tend() {
	cellID, addrs := o.cfg.Resolve(o.cell)
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	o.resolved(cellID, addrs)
	stranded := o.holding && o.isSilent(now) // No call has a link, whose silence would start a check.
	for _, k := range o.links {
		if k.probe(now); k.dead(now) {
			o.hangUp(k, "it has stopped answering")
		} else if k.failed.IsZero() && len(k.questions) > 0 && k.quietFor(now) > checkPathAfter && (stranded || o.missesRoundabout(k)) {
			o.findAnotherPath(k, now)
		}
	}
	for _, p := range o.rangeCalls {
		if !p.ended {
			o.watch(p, now)
		}
	}
	o.rangeCalls = slices.DeleteFunc(o.rangeCalls, func(p *rangeCall) bool { return p.ended })
	if o.dispatchAll(now); len(o.rangeCalls) > 0 {
		o.timer.Reset(tick)
	} else {
		o.timer = nil
		clear(o.routeTable.asked)
	}
}

func (o *cellConn) watch(p *rangeCall, now time.Time) {
	switch {
	case o.ctx.Err() != nil:
		o.end(p, p.failure("this node is stopping"))
	case now.After(p.deadline) && !(p.call != 0 && p.link.backlogged(now)):
		o.expire(p)
	case p.findsNoLeader() && now.Sub(later(p.posted, p.forgot)) > goneBackAfter:
		p.forgot = now
		o.routeTable.forget(p.table, p.position, p.position) // See expire. The routes of other ranges stay in use.
	case p.link != nil:
		o.doubt(p, now)
	}
}

func (o *cellConn) expire(p *rangeCall) {
	if p.findsNoLeader() {
		// A cell that was restored from old disks has gone back to older routes, which would never displace the ones
		// that are known. The leader in those may answer that it does not lead, or it may be gone.
		delete(o.routeTable.tables, p.table)
	}
	if p.link != nil {
		o.end(p, p.failure("no answer came from "+p.link.addr))
		return
	}
	o.end(p, p.failure("no leader was found in "+o.cell+o.trouble))
}

// doubt looks for another leader if a call's has gone quiet, or if the call
// has waited long at one that is not.
func (o *cellConn) doubt(p *rangeCall, now time.Time) {
	quiet := o.quietFor(p.link, now)
	if p.link.quietFor(now) > checkPathAfter {
		// Only this connection counts here, because the other class may already be reaching the node through a relay.
		if o.findAnotherPath(p.link, now); p.ended || p.link == nil {
			return
		}
	}
	leader := o.routeTable.stretch(p).LeaderAddr()
	switch replaced := leader != "" && leader != p.link.addr; {
	case replaced && p.call == 0:
		p.takeBack()
	case replaced && quiet > 0:
		o.end(p, p.failure(p.link.addr+" went silent, and another node now leads"))
	case quiet > 0:
		o.search(p, max(quiet, 16*tick), now)
	case p.call != 0 && now.Sub(later(p.sentAt, p.link.answered)) > maxPause:
		o.search(p, 8*maxPause, now)
	}
}

// quietFor returns how long a link's node has been overdue. A bulk link can stand
// still for a long time when the way is full, so the urgent one must agree.
func (o *cellConn) quietFor(k *link, now time.Time) time.Duration {
	if k.class == bulk && !k.pinged.IsZero() {
		if other := o.connect(line{k.addr, urgent}, now); other != nil {
			other.ping(now)
			return min(k.quietFor(now), other.quietFor(now))
		}
	}
	return k.quietFor(now)
}

func (o *cellConn) dispatchAll(now time.Time) {
	o.holding = false
	for _, p := range o.rangeCalls {
		if !p.ended && p.link == nil {
			o.dispatch(p, now)
		}
	}
}

// dispatch gives a call to its leader's link, or else asks who leads.
func (o *cellConn) dispatch(p *rangeCall, now time.Time) {
	if leader := o.routeTable.stretch(p).LeaderAddr(); leader != "" && !p.isStatusReport() && now.Sub(p.moved) >= tick {
		if k := o.connect(line{leader, p.class}, now); k != nil {
			o.checkIfHealed(k, now)
			k.carry(p, now)
			return
		}
		if now.Sub(p.posted) > checkPathAfter {
			o.checkPath(line{leader, p.class}, now) // Dials keep failing, as they do when a firewall rejects them.
		}
	}
	o.holding = true
	o.search(p, now.Sub(p.posted), now)
}

// settle acts on a node's answer to a call.
func (o *cellConn) settle(p *rangeCall, result kv.Result, now time.Time) {
	if result.Code == kv.Moved || result.Code == kv.NoQuorum {
		o.routeTable.depose(p, p.link.addr)
	}
	if result.Code != kv.Moved {
		o.end(p, result)
		return
	}
	p.takeBack()
	p.moved, o.holding = now, true
}

// hangUp ends a link. What it had not yet written can still go another way.
func (o *cellConn) hangUp(k *link, why string) {
	if !k.failed.IsZero() {
		return
	}
	k.cancel()
	k.failed, o.trouble = time.Now(), "; "+k.addr+": "+why
	o.cfg.Logger.Debug("lost a connection", "cell", o.cell, "addr", k.addr, "why", why)
	for _, p := range o.rangeCalls {
		if p.link == k && p.call != 0 {
			o.end(p, p.failure(k.addr+": "+why))
		} else if p.link == k {
			p.takeBack()
			o.holding = true
		}
	}
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
