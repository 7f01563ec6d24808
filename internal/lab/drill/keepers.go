package drill

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var keepersDrill = Drill{
	Name: "keepers", Summary: "Lose standbys, keepers and a region; checkout must go on, and lose no order",
	Defaults: manyCells(Options{
		Rate: 200, RecordRate: 100, LightRecord: true, Duration: time.Minute,
		NodeFlags: []string{"--backfill-rate=256KiB", "--keeper-log-size=16MiB"},
	}),
	hurried: true, tills: true, standingOrder: true,
	Scenes: []Scene{
		{Name: "no-fault", play: sellWithNoFault},
		{Name: "killed", play: sellWithoutACell(func(s *stage, name string) { s.kill(s.nodesOf(name)...) })},
		{Name: "paused", play: sellWithoutACell(func(s *stage, name string) { s.pause(s.nodesOf(name)...) })},
		{Name: "cut-off", play: sellWithoutACell(func(s *stage, name string) { s.isolate(name) })},
		{Name: "one-link", play: func(s *stage) {
			span := pick(s.dice, s.keptSpans())
			s.sever(span.Home, span.Standby)
			s.measureCheckouts(s.holdTills(s.Duration), "")
		}},
		{Name: "lost-region", play: loseARegionUnderAnOrder},
		{Name: "keeper-dies", play: killTheKeeperDuringAFailover},
		{Name: "full-keeper", play: fillAKeeper},
	},
}

// keptSpans returns those of the table of payments, once each has a standby and a keeper.
func (s *stage) keptSpans() (spans []adminapi.SpanStatus) {
	s.insist("see a keeper for every span", s.cells(), func(ctx context.Context, node adminapi.Client) (err error) {
		spans, err = node.Spans(ctx)
		spans = slices.DeleteFunc(spans, func(span adminapi.SpanStatus) bool { return span.Table == s.storedTable() })
		if i := slices.IndexFunc(spans, func(span adminapi.SpanStatus) bool { return span.Standby == "" || span.Keeper == "" }); i >= 0 {
			return fmt.Errorf("there is none for %+v", spans[i])
		}
		return err
	})
	return slices.DeleteFunc(spans, func(span adminapi.SpanStatus) bool { return span.Table != paymentsTable })
}

func spanContains(span adminapi.SpanStatus, key string) bool {
	return contains(adminapi.RangeStatus{First: span.First, Last: span.Last}, key)
}

// holdTills lets some time pass, and returns when it ended. Every call from before then has been answered.
func (s *stage) holdTills(d time.Duration) (end time.Time) {
	s.hold(d)
	end = time.Now()
	s.hold(tillPatience + time.Second)
	return end
}

func sellWithNoFault(s *stage) {
	s.keptSpans()
	defer s.note("no fault", nil)()
	sales, _ := s.tills.between(s.round.struck, s.holdTills(s.Duration/4))
	took := []time.Duration{0}
	for _, sale := range sales {
		if sale.err != nil {
			sale.placing = tillPatience
		}
		took = append(took, sale.placing)
	}
	s.measureIn("ms of a durable Place, p99", millis(p99(took)), new(250.0))
}

// sellWithoutACell strikes a cell that is the standby of some spans, and the keeper of others. Nobody fails it over.
func sellWithoutACell(strike func(s *stage, name string)) func(*stage) {
	return func(s *stage) {
		spans := s.keptSpans()
		lost := pick(s.dice, spans).Keeper
		strike(s, lost)
		end := s.holdTills(s.Duration)
		s.measureCheckouts(end, lost)
		_, payments := s.tills.between(s.round.struck, end)
		failed, slowest := 0.0, time.Duration(0)
		for _, p := range payments {
			if p.cell == lost || slices.ContainsFunc(spans, func(span adminapi.SpanStatus) bool { return span.Home == lost && spanContains(span, p.key) }) {
				continue
			}
			if slowest = max(slowest, p.ended.Sub(p.began)); p.err != nil {
				failed++
			}
		}
		s.measureIn("waiting writes that failed at a live home", failed, new(0.0))
		s.measureIn("ms of the slowest of them all", millis(slowest), new(1000.0))
	}
}

// measureCheckouts reports on the customers of every cell but a lost one, since the scene's first fault.
func (s *stage) measureCheckouts(end time.Time, lost string) {
	const window = 5 * time.Second
	worst, failure := 100.0, error(nil)
	for from := s.round.struck; from == s.round.struck || from.Add(window).Before(end); from = from.Add(window / 10) {
		sales, _ := s.tills.between(from, from.Add(min(window, end.Sub(from))))
		sales = slices.DeleteFunc(sales, func(sale sale) bool { return sale.cell == lost })
		failed := slices.DeleteFunc(slices.Clone(sales), func(sale sale) bool { return sale.err == nil })
		if share := 100 * float64(len(sales)-len(failed)) / float64(max(1, len(sales))); share < worst {
			if worst = share; len(failed) > 0 {
				failure = failed[0].err
			}
		}
	}
	if failure != nil {
		s.say("  a checkout failed: %v", failure)
	}
	s.measureInAtLeast("% of the live cells' checkouts that succeeded, in the worst 5 s", worst, 99)
}

func (s *stage) giveOrder(order adminapi.PolicyRequest) {
	s.insist("change the standing order", s.cells(), func(ctx context.Context, node adminapi.Client) error {
		return adminapi.MethodPolicy.Do(ctx, node, order)
	})
}

func loseARegionUnderAnOrder(s *stage) {
	spans := s.keptSpans()
	region := s.regionOf(pick(s.dice, spans).Home)
	lost := slices.DeleteFunc(s.cells(), func(name string) bool { return s.regionOf(name) != region })
	s.giveOrder(adminapi.PolicyRequest{After: 5 * time.Second, MaxLoss: time.Minute, For: time.Hour})
	s.hold(2 * time.Second) // The order needs a forecast of the room.
	s.failedOver = true
	s.kill(s.nodesOf(region)...)
	dead, last := time.Now(), time.Time{}
	s.insist("see the lost cells' carts and waiting writes work", without(s.cells(), lost...), func(context.Context, adminapi.Client) error {
		sales, payments := s.tills.between(dead, time.Now())
		// The calls are in the order in which they ended.
		for _, name := range lost {
			i := slices.IndexFunc(sales, func(sale sale) bool { return sale.cell == name && sale.err == nil })
			if i < 0 {
				return errors.New("no customer of " + name + " has checked out")
			}
			last = slices.MaxFunc([]time.Time{last, sales[i].ended}, time.Time.Compare)
		}
		for _, span := range slices.DeleteFunc(slices.Clone(spans), func(span adminapi.SpanStatus) bool { return !slices.Contains(lost, span.Home) }) {
			i := slices.IndexFunc(payments, func(p payment) bool { return spanContains(span, p.key) && p.err == nil })
			if i < 0 {
				return fmt.Errorf("span %d has taken no waiting write", span.ID)
			}
			last = slices.MaxFunc([]time.Time{last, payments[i].ended}, time.Time.Compare)
		}
		return nil
	})
	s.measureIn("seconds until its carts and waiting writes worked", last.Sub(s.round.struck).Seconds(), new(13.0))
	s.expectKeysOf(s.cells()...)
	s.giveOrder(adminapi.PolicyRequest{Off: true})
	for _, name := range lost {
		s.bringBack(name)
	}
}

// killTheKeeperDuringAFailover leaves a new home to wait for a tail that only a dead cell has.
func killTheKeeperDuringAFailover(s *stage) {
	span := pick(s.dice, s.keptSpans())
	s.sever(span.Home, span.Standby)
	s.hold(time.Second) // The stream has yet to go round.
	s.kill(s.nodesOf(span.Home)...)
	ctx, cancel := s.patiently()
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	s.failedOver = true
	began, node, newHome := time.Now(), s.listenerIn(span.Standby), []string{span.Standby}
	asking.Go(func() {
		for s.askFailover(ctx, node, span.Home) != nil && ctx.Err() == nil {
			time.Sleep(pollEvery)
		}
	})
	promoted := func(other adminapi.SpanStatus) bool { return other.ID == span.ID && other.Epoch > span.Epoch }
	s.awaitSpan("a fence", newHome, func(other adminapi.SpanStatus) bool { return other.Phase == string(fleet.Fenced) || promoted(other) })
	s.hold(3 * time.Second) // The keeper seals its logs, and its cell's own standbys are audited.
	s.kill(s.nodesOf(span.Keeper)...)
	s.awaitSpan("the promotion", newHome, promoted)
	s.hold(2 * time.Second)
	s.restart(s.nodesOf(span.Keeper)...)
	asking.Wait()
	s.expectKeysOf(s.cells()...)
	s.measureIn("seconds from the failover command until every key took a write", time.Since(began).Seconds(), nil)
	s.bringBack(span.Home)

	// The keeper's own homes have restarted, and some could not be compared with their keepers in the lost cell.
	s.await(func(status adminapi.Status) string {
		if len(status.ClosedShards) > 0 {
			return fmt.Sprint("the ", status.ClosedShards[0])
		}
		return ""
	})
}

// fillAKeeper demands that a full log confirms nothing, and holds up no plain write.
func fillAKeeper(s *stage) {
	span := pick(s.dice, s.keptSpans())
	key := "filler"
	for !spanContains(span, key) {
		key += "+"
	}
	c, err := client.New(s.clientFor(span.Home, everywhere))
	s.must(err)
	defer c.Close()
	fill := func() error {
		ctx, cancel := context.WithTimeout(s.ctx, tillPatience)
		defer cancel()
		value := make([]byte, 512<<10)
		rand.Read(value)
		_, err := c.Table(paymentsTable).Put(ctx, key, value)
		return err
	}
	s.kill(s.nodesOf(span.Standby)...)
	s.insist("fill the keeper's log", []string{span.Home}, func(ctx context.Context, node adminapi.Client) error {
		for fill() == nil && ctx.Err() == nil {
		}
		status, err := node.Status(ctx)
		if !slices.ContainsFunc(status.Problems, func(p adminapi.Problem) bool { return p.Code == "keeper_full" }) {
			return errors.Join(err, errors.New("the status has no keeper_full"))
		}
		return nil
	})
	if err := fill(); !errors.Is(err, client.ErrUnknown) {
		s.fail(WaitingWriteLost, "with a dead standby and a full keeper, a write that waits ended in: %v", err)
	}
	s.expectKeysOf(s.cellsBut(span.Standby)...)
	s.liftAll()
	s.insist("make a write that waits", s.cells(), func(context.Context, adminapi.Client) error { return fill() })
}
