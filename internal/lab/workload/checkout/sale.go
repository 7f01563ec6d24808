package checkout

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/lab/workload/checkout/stall"
)

// Tick is the spacing of a Result's timeline.
const Tick = 100 * time.Millisecond

// ratePerLane is well within what one core can offer. Fewer lanes wake less.
const ratePerLane = 40_000

// An offer is a stretch of load at one rate.
type offer struct {
	stage    Stage
	rate     float64
	duration time.Duration
}

func (o offer) writes() float64 { return o.rate * o.duration.Seconds() }

// A sale carries out one offer, with a flash-sale item of its own.
type sale struct {
	*shop
	offer
	offered float64 // The rate, or zero in a closed loop.
	flash   item
	start   time.Time
	carts   atomic.Int64 // How many arrive in all. It falls if the sale closes early.
	fates   fates

	recorder   *recorder
	stalls     stallTracks
	unresolved atomic.Int64 // Writes with no final answer when patience ran out.
}

func newSale(shop *shop, o offer, flash item) *sale {
	s := &sale{shop: shop, offer: o, flash: flash, offered: o.rate}
	if shop.cfg.closedLoop() {
		s.rate, s.offered = closedCeiling, 0
	}
	s.carts.Store(s.cartsBy(o.duration))
	s.fates = newFates(s.carts.Load())
	s.stalls = stallTracks{horizon: o.duration + shop.cfg.Patience, byRange: map[uint64]*stall.Track{}}
	return s
}

func (s *sale) now() time.Duration { return time.Since(s.start) }

// cartsBy returns how many carts arrive before a time.
func (s *sale) cartsBy(t time.Duration) int64 {
	return int64(math.Ceil(t.Seconds() * s.rate / s.cfg.perCart()))
}

// arrival returns when a cart is due. It owes nothing to any answer.
func (s *sale) arrival(cart int64) time.Duration {
	return time.Duration(float64(cart) * s.cfg.perCart() / s.rate * float64(time.Second))
}

// run offers the load, waits for the last answers, and returns what it measured.
func (s *sale) run(ctx context.Context) *Result {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	total, closed := s.meterCost(ctx)
	s.start = time.Now()
	s.recorder = newRecorder(s.start)
	served := s.startLanes(ctx)
	s.report(Progress{Stage: s.stage, Rate: s.offered})

	s.stayOpen(ctx)
	close(closed)
	open, inTime, ticks := s.now(), s.recorder.total.Counts, len(s.recorder.timeline)
	s.drain(ctx, served)
	spent := total()
	cancel()
	<-served
	s.recorder.collect(time.Now())

	r := s.result(open, inTime, spent)
	r.NotHeld = s.whyNotHeld(r, open, r.Timeline[:ticks])
	r.Held = r.NotHeld == ""
	return r
}

// startLanes returns a channel that is closed when all lanes have ended.
func (s *sale) startLanes(ctx context.Context) <-chan struct{} {
	count := s.laneCount()
	var lanes sync.WaitGroup
	for i := range count {
		lanes.Go(newLane(ctx, s, i, count).run)
	}
	served := make(chan struct{})
	go func() { lanes.Wait(); close(served) }()
	return served
}

// stayOpen keeps the timeline until it is time to admit no more carts.
func (s *sale) stayOpen(ctx context.Context) {
	for nextReport := time.Second; ; {
		next := min(s.now().Truncate(Tick)+Tick, s.duration)
		stopped := !sleep(ctx, next-s.now(), s.cfg.Stop)
		s.recorder.collect(time.Now())
		if now := s.now(); now >= nextReport {
			s.report(Progress{Stage: s.stage, Rate: s.offered, Elapsed: now, Second: s.recorder.endSecond()})
			nextReport = now.Truncate(time.Second) + time.Second
			if target, ok := s.target.(Redrawing); ok {
				s.stalls.noteAbsent(target, now)
			}
		}
		if stopped || next == s.duration || s.cfg.searches() && s.hopeless() {
			s.shut()
			return
		}
	}
}

// shut lets in only the carts that are due already.
func (s *sale) shut() {
	if s.cfg.closedLoop() {
		s.carts.Store(0)
	} else {
		s.carts.Store(s.cartsBy(min(s.now(), s.duration)))
	}
}

// drain keeps the timeline while the lanes finish their carts.
func (s *sale) drain(ctx context.Context, served <-chan struct{}) {
	for deadline := s.now() + s.cfg.Patience; s.now() < deadline && sleep(ctx, Tick, served); {
		s.recorder.collect(time.Now())
	}
}

// sleep returns false if it was cut short.
func sleep(ctx context.Context, d time.Duration, stop <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-stop:
	case <-ctx.Done():
	}
	return false
}

// result takes rates from what was answered while the sale was open, and
// latencies from every request, however late it ended.
func (s *sale) result(open time.Duration, inTime Counts, spent cost) *Result {
	seconds := max(open, time.Millisecond).Seconds()
	r := &Result{Timeline: s.recorder.timeline, Latencies: s.recorder.total.Latencies}
	r.Report = Report{
		Start: s.start, DurationS: seconds, OfferedPerS: s.offered,
		WritesPerS: float64(inTime.Writes) / seconds, ReadsPerS: float64(inTime.Reads) / seconds,
		TakesPerS:   float64(inTime.takes()) / seconds,
		ServerCores: spent.servers / seconds, LoadCores: spent.load / seconds,
		ServerStolen: spent.serverStolen / seconds, LoadStolen: spent.loadStolen / seconds,
		Counts: s.recorder.total.Counts,
	}
	r.ErrorsByKind, r.RefusedBy = s.recorder.total.errorsByKind(), s.recorder.total.refusedBy()
	r.FinalFailures = r.Counts.finalFailures() + s.unresolved.Load()
	r.Ranges, r.Stalls = s.stalls.find(s.start)
	r.derive()
	return r
}

// A fate is what became of a cart's order.
type fate uint64

const (
	neverSent fate = iota
	placed
	refused
)

// fates holds two bits for each cart: all that a sale remembers of its orders.
type fates []atomic.Uint64

func newFates(carts int64) fates { return make(fates, carts/32+1) }

func (f fates) set(cart int64, to fate) { f[cart/32].Or(uint64(to) << (cart % 32 * 2)) }

func (f fates) of(cart int64) fate { return fate(f[cart/32].Load() >> (cart % 32 * 2) & 3) }

// trimmed leaves out the carts that never came.
func (f fates) trimmed() fates {
	for len(f) > 0 && f[len(f)-1].Load() == 0 {
		f = f[:len(f)-1]
	}
	return f
}

func (f fates) len() int64 { return int64(len(f)) * 32 }
