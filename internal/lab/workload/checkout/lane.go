package checkout

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/lab/workload/checkout/stall"
)

// RetryPause is how long a caller waits after an error before it sends the request again.
const RetryPause = 25 * time.Millisecond

const (
	duplicatePause = 500 * time.Millisecond // Long enough for a leader to change in between.
	longestSleep   = 50 * time.Millisecond  // How soon a lane notices an early close.
	arrivalGrain   = 250 * time.Microsecond // Carts that are due this close together cost one wake-up.
	cartsPerTurn   = 64                     // A lane that is behind still hears its answers.
)

// A lane is one goroutine that serves every nth cart of a sale. It owns its
// errands, so the only locks on a request's path are its inbox and its meter.
// This file moves errands about; shopper.go decides what they mean.
type lane struct {
	*sale
	ctx    context.Context
	client Client // In an open loop.
	tills  *tills // In a closed one.
	meter  *meter
	dice   rand.PCG
	brake  brake

	nextCart, stride int64
	maxBacklog       int

	errands, idle      []*errand
	retries, repeats   waitingLine
	inbox              inbox
	tracks             map[uint64]*stall.Track
	untracked          *stall.Track
	expected           []byte // Scratch space for an order.
	backlog, repeating int    // Errands under way, apart from those that were postponed; and those.
}

// An errand is one request, through all its attempts.
type errand struct {
	Request
	purpose purpose
	shopper *shopper
	item    item
	before  glance
	track   *stall.Track
	till    Client // Which has the attempt, in a closed loop.

	due, answered, resend time.Duration // Since the sale's start.
	answer                Answer
	first                 Answer // Of a duplicate: what it must be told again.

	busy     bool
	doubtful bool // An attempt ended unknown, so a refusal settles nothing.
	failures int  // Attempts that ended in an error.
}

func newLane(ctx context.Context, s *sale, index, lanes int) *lane {
	l := &lane{
		sale: s, ctx: ctx, meter: s.recorder.newMeter(),
		nextCart: int64(index), stride: int64(lanes), maxBacklog: max(s.cfg.MaxBacklog/lanes, 1),
		inbox:  inbox{wake: make(chan struct{}, 1)},
		tracks: map[uint64]*stall.Track{}, untracked: stall.NewTrack(0),
	}
	if s.cfg.closedLoop() {
		l.tills = newTills(s.shop, index, lanes)
	} else {
		l.client = s.loadClient(index)
	}
	l.dice.Seed(s.catalog.seed, uint64(index))
	return l
}

// run returns when the sale has closed and every errand is done, or when the
// context ends.
func (l *lane) run() {
	timer := time.NewTimer(longestSleep)
	defer timer.Stop()
	for l.turn(); l.expectsCarts() || l.backlog+l.repeating > 0; l.turn() {
		timer.Reset(l.nextTurn() - l.now())
		select {
		case <-timer.C:
		case <-l.inbox.wake:
		case <-l.ctx.Done():
			l.abandon()
			return
		}
	}
}

func (l *lane) turn() {
	for _, e := range l.inbox.take() {
		if l.tills != nil {
			l.tills.free = append(l.tills.free, e.till)
		}
		l.hear(e)
	}
	now := l.now()
	l.checkSchedule(now)
	for i := 0; i < cartsPerTurn && l.awaitsArrival() && l.arrival(l.nextCart) <= now; i++ {
		l.admit(l.nextCart)
		l.nextCart += l.stride
	}
	for e := l.retries.pop(now); e != nil; e = l.retries.pop(now) {
		l.send(e)
	}
	if !l.expectsCarts() {
		now += duplicatePause // Nothing is gained by keeping the sale waiting.
	}
	for e := l.repeats.pop(now); e != nil; e = l.repeats.pop(now) {
		e.due = l.now()
		l.send(e)
	}
	if l.tills != nil {
		l.serveTills()
	}
	l.meter.setBacklog(l.backlog)
}

func (l *lane) expectsCarts() bool { return l.nextCart < l.carts.Load() }

func (l *lane) awaitsArrival() bool { return l.tills == nil && l.expectsCarts() }

func (l *lane) nextTurn() time.Duration {
	next := l.repeats.earlier(l.retries.earlier(l.now() + longestSleep))
	if l.awaitsArrival() {
		together := int64(arrivalGrain / max(l.arrival(l.stride), 1))
		next = min(next, l.arrival(l.nextCart+together*l.stride))
	}
	return next
}

func (l *lane) admit(n int64) {
	late := l.now() - l.arrival(n)
	if l.backlog+l.repeating >= l.maxBacklog || l.brakesCart(late) {
		l.meter.note(func(t *tally) { t.Dropped++ })
		return
	}
	l.meter.note(func(t *tally) { t.Late.record(late) })
	l.arrive(n, l.arrival(n))
}

// newErrand returns an errand whose buffers are empty, and likely large enough.
func (l *lane) newErrand(purpose purpose, op Op, due time.Duration) *errand {
	if len(l.idle) == 0 {
		e := new(errand)
		e.Done = func(a Answer) {
			e.answered = l.now()
			e.answer.keep(a)
			l.inbox.put(e)
		}
		l.errands, l.idle = append(l.errands, e), append(l.idle, e)
	}
	e := l.idle[len(l.idle)-1]
	l.idle = l.idle[:len(l.idle)-1]
	e.Op, e.Key, e.Value, e.By, e.ID = op, e.Key[:0], e.Value[:0], 0, ""
	e.purpose, e.due, e.track, e.busy, e.doubtful = purpose, due, nil, true, false
	e.Remote, e.WaitRemote = false, false
	e.failures = 0
	l.backlog++
	return e
}

// send looks the range up for each attempt, because it may have split.
func (l *lane) send(e *errand) {
	if e.WaitRemote {
		e.track = l.untracked // Its wait is no stall of its range's.
	} else if e.purpose.writes() {
		id, before := l.target.RangeOf(e.Key), e.track
		if e.track = l.tracks[id]; e.track == nil {
			e.track = l.stalls.track(id)
			l.tracks[id] = e.track
		}
		if before != nil && before != e.track {
			e.track.Adopt(before, e.due, l.now())
		}
	}
	if l.tills != nil {
		l.tills.waiting.push(e)
	} else {
		l.dispatch(l.client, e)
	}
}

// dispatch has a write named by the client that first sends it.
func (l *lane) dispatch(client Client, e *errand) {
	if e.Op != Read && e.ID == "" {
		e.ID = l.cfg.newID(client)
	}
	client.Send(l.ctx, &e.Request)
}

func (l *lane) retry(e *errand) {
	e.resend = l.pace(e.answered + RetryPause)
	l.retries.push(e)
}

// repeat sends an answered write again, as a caller who lost the answer would.
func (l *lane) repeat(e *errand) {
	e.purpose = repeatWrite
	e.failures = 0
	e.first.keep(e.answer)
	l.postpone(e)
}

// postpone sends an errand a while after the answer that called for it.
func (l *lane) postpone(e *errand) {
	e.resend = e.answered + duplicatePause
	l.backlog, l.repeating = l.backlog-1, l.repeating+1
	l.repeats.push(e)
}

func (l *lane) retire(e *errand) {
	if e.purpose == repeatWrite || e.purpose == readStandby {
		l.repeating--
	} else {
		l.backlog--
	}
	e.busy, e.shopper = false, nil
	l.idle = append(l.idle, e)
}

// abandon counts the wait of the writes that never ended.
func (l *lane) abandon() {
	for _, e := range l.errands {
		if e.busy && e.purpose.writes() {
			e.track.Failed(e.due, l.now())
			l.unresolved.Add(1)
		}
	}
}

// An inbox carries answered errands from the target's goroutines to their lane.
type inbox struct {
	mu           sync.Mutex
	filling, out []*errand
	wake         chan struct{}
}

func (b *inbox) put(e *errand) {
	b.mu.Lock()
	b.filling = append(b.filling, e)
	wasEmpty := len(b.filling) == 1
	b.mu.Unlock()
	if wasEmpty {
		select {
		case b.wake <- struct{}{}:
		default:
		}
	}
}

// take returns what has arrived, which is valid until the next call.
func (b *inbox) take() []*errand {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.filling, b.out = b.out[:0], b.filling
	return b.out
}

// A waitingLine holds errands that all pause equally long, so the first in is
// the first due.
type waitingLine []*errand

func (w *waitingLine) push(e *errand) { *w = append(*w, e) }

func (w *waitingLine) pop(now time.Duration) (e *errand) {
	if len(*w) > 0 && (*w)[0].resend <= now {
		e, *w = (*w)[0], (*w)[1:]
	}
	return e
}

// earlier returns the earlier of t and the time at which the line next moves.
func (w waitingLine) earlier(t time.Duration) time.Duration {
	if len(w) == 0 {
		return t
	}
	return min(t, w[0].resend)
}
