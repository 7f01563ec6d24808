package sim

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/feedcheck"
	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs the default table has a change feed, with writers and consumers in every cell.

const quickFeedSeeds, enoughFeedSeeds = 3, 60

const (
	feedDelivered Happening = "changes delivered"
	feedDropped   Happening = "delivered changes that a failover dropped"
	feedForked    Happening = "parts of cursors that divided"
	feedScanned   Happening = "consumers that scanned first"
)

func TestFeedSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runFeed, seedsToRun(quickFeedSeeds), enoughFeedSeeds, Happenings{feedDelivered, feedDropped, feedForked, feedScanned, spanMoved, spanSplit, standbySeeded})
}

// runFeed has all the faults of TestFleetSeeds.
func runFeed(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	settings := randomFleet(w.dice)
	settings.tables, settings.cell.nodes = settings.tables[:1], 3
	settings.backlog = pick[uint64](w.dice, 64<<10, 64<<20)
	return playFleet(w, settings, func(g *globe) {
		f := g.followFeed()
		for range 3 {
			g.after(g.between(0, turmoil), func() { f.addConsumer(f.anySegment(), g.chance(0.5), pick(g.dice, 50*ms, 10*time.Second)) })
		}
		faults := tempt(g)
		faults.blows = append(faults.blows, slices.Repeat([]blow{(*fate).splitBrain, (*fate).splitRange}, 1+len(faults.blows)/8)...)
		g.wait(turmoil)
		faults.over = true
		g.heal()
		f.finish(g.finish)
	})
}

// A feedRun is the writers and the consumers of one table.
type feedRun struct {
	*world
	record feedcheck.Record

	// connect returns a way to send commands from some cell. A command is tried once.
	connect   func() feedConnection
	mayBeLost func(feedcheck.Event) bool

	consumers        []*feedConsumer
	writing, hurried bool
	writes           int // That are on their way.
}

type feedConnection func(cmd kv.Command, done func(kv.Result))

type feedConsumer struct {
	*feedcheck.Consumer
	run      *feedRun
	send     feedConnection
	pause    time.Duration // The longest, after it has caught up.
	asleep   bool
	parts    int // Those that have yet to catch up at the end.
	caughtUp []changefeed.Part
}

func (g *globe) followFeed() *feedRun {
	change := adminapi.TableChange{Name: plainTable.Name, Feed: new(adminapi.MillisOf(time.Hour))}
	g.insist(directory.MethodAlterTable, change)
	g.settle()
	g.wait(5 * time.Second) // A failover must not drop the start of the feed itself.
	fromAnyCell := func() feedConnection { return g.connectToFeedFrom(pick(g.dice, g.survivors()...)) }
	return newFeedRun(g.world, fromAnyCell, func(e feedcheck.Event) bool {
		span, _ := g.chronicle.Map.SpanAt(plainTable.Name, keyspace.PositionOf([]byte(e.Key)))
		return e.Epoch < uint64(span.LossEpoch)
	})
}

// connectToFeedFrom knows only what one cell knows of the fleet, and is on that cell's side of every cut.
func (g *globe) connectToFeedFrom(s *site) feedConnection {
	client := newRangeClient(s, nil)
	return func(cmd kv.Command, done func(kv.Result)) {
		if client.site.destroyed {
			client = newRangeClient(pick(g.dice, g.survivors()...), nil)
		}
		span, known := client.site.stored.SpanAt(plainTable.Name, cmd.Position())
		if cmd.Table = span.Home.Table; known {
			client.Exec(span.Home.Cell, cmd, 3*time.Second, done)
		} else {
			g.after(0, func() { done(kv.Result{Code: kv.NoQuorum}) })
		}
	}
}

// newFeedRun starts the writers, and two consumers that share the table.
func newFeedRun(w *world, connect func() feedConnection, mayBeLost func(feedcheck.Event) bool) *feedRun {
	f := &feedRun{world: w, connect: connect, mayBeLost: mayBeLost, writing: true}
	border := keyspace.Position(f.Uint64())
	for _, share := range []kv.Segment{{Last: border}, {First: border + 1, Last: math.MaxUint64}} {
		f.awaitBeginning(f.addConsumer(share, false, 200*ms))
	}
	f.every(20*ms, func() bool {
		if f.writing {
			f.write()
		}
		return f.writing
	})
	return f
}

func (f *feedRun) awaitBeginning(c *feedConsumer) *feedConsumer {
	f.must(f.until(patience, func() bool { return c.Consumer != nil }), "a consumer could not open the feed")
	return c
}

func (f *feedRun) anySegment() kv.Segment {
	a, b := keyspace.Position(f.Uint64()), keyspace.Position(f.Uint64())
	return pick(f.dice, kv.Segment{Last: math.MaxUint64}, kv.Segment{First: min(a, b), Last: max(a, b)})
}

func (f *feedRun) write() {
	w := f.record.NextWrite(f.Rand, 40)
	w.WaitRemote = f.chance(0.1)
	f.writes++
	f.connect()(kv.Command{Ops: []kv.Op{w.Op}, WaitRemote: w.WaitRemote}, func(result kv.Result) {
		if f.writes--; result.Code == kv.OK {
			f.record.Acknowledge(w, result.Items[0], result.Epoch)
		}
	})
}

func (f *feedRun) addConsumer(share kv.Segment, scansFirst bool, pause time.Duration) *feedConsumer {
	c := &feedConsumer{run: f, send: f.connect(), pause: pause, parts: 1}
	f.consumers = append(f.consumers, c)
	var begun changefeed.Cursor
	var begin func(changefeed.Part)
	begin = func(p changefeed.Part) {
		c.advance(p, func(page changefeed.Page) {
			if begun = append(begun, page.Parts[len(page.Parts)-1]); len(page.Parts) > 1 {
				begin(page.Parts[0])
				return
			}
			if scansFirst {
				f.note(feedScanned, nil)
			}
			c.Consumer, c.parts = f.record.NewConsumer(fmt.Sprintf("%x from %v", share, f.now), scansFirst, feedcheck.KeysIn(share)), len(begun)
			for _, p := range begun {
				c.follow(p)
			}
		})
	}
	begin(changefeed.Start(share, scansFirst)[0])
	return c
}

// advance repeats a part's request until it is answered.
func (c *feedConsumer) advance(p changefeed.Part, done func(changefeed.Page)) {
	c.send(kv.Command{Ops: []kv.Op{p.Request(pick(c.run.dice, 1, changefeed.MaxPageSize))}}, func(result kv.Result) {
		if result.Code != kv.OK {
			c.run.after(200*ms, func() { c.advance(p, done) })
		} else if page, err := p.Advance(&result); err != nil {
			c.run.failf("a consumer at %+v was told: %v", p, err)
		} else {
			done(page)
		}
	})
}

func (c *feedConsumer) follow(p changefeed.Part) {
	f, last := c.run, c.run.hurried
	if c.asleep && !last {
		f.after(time.Second, func() { c.follow(p) })
		return
	}
	c.advance(p, func(page changefeed.Page) {
		c.TakePage(page)
		c.parts += len(page.Parts) - 1
		f.tally[feedForked] += len(page.Parts) - 1
		for i, next := range page.Parts {
			switch {
			case !page.CaughtUp || i < len(page.Parts)-1:
				c.follow(next)
			case last:
				c.parts--
				c.caughtUp = append(c.caughtUp, next)
			default:
				f.after(f.between(0, c.pause), func() { c.follow(next) })
			}
		}
	})
}

// finish ends the writes, lets the fleet recover, and has every consumer catch up.
func (f *feedRun) finish(recover func()) {
	f.writing = false
	f.until(patience, func() bool { return f.writes == 0 })
	recover()
	f.wait(3 * time.Second)
	rows := f.readRows()
	for settled := false; !settled; { // A write whose caller has given up may still be on its way.
		f.catchUp()
		before := rows
		rows = f.readRows()
		err := f.record.CheckBetween(before, rows, f.mayBeLost)
		f.must(err == nil, "%v", err)
		settled = maps.Equal(feedWritersRows(before), feedWritersRows(rows))
	}
	for _, c := range f.consumers {
		f.tally[feedDelivered] += c.Delivered
		f.tally[feedDropped] += c.Dropped
	}
}

// feedWritersRows leaves out the rows of the shoppers, who may still be writing.
func feedWritersRows(rows map[string]feedcheck.Event) map[string]feedcheck.Event {
	rows = maps.Clone(rows)
	maps.DeleteFunc(rows, func(key string, _ feedcheck.Event) bool { return !strings.HasPrefix(key, feedcheck.Prefix) })
	return rows
}

// catchUp returns once every part of every consumer has been told that it has all changes until now.
func (f *feedRun) catchUp() {
	f.hurried = true
	for _, c := range f.consumers {
		parts := c.caughtUp
		c.parts, c.caughtUp = c.parts+len(parts), nil
		for _, p := range parts {
			c.follow(p)
		}
	}
	behind := func(c *feedConsumer) bool { return c.parts > 0 }
	f.must(f.until(fleetPatience, func() bool { return !slices.ContainsFunc(f.consumers, behind) }), "a consumer did not catch up")
}

func (f *feedRun) readRows() map[string]feedcheck.Event {
	rows, deadline := map[string]feedcheck.Event{}, f.now+fleetPatience
	for scan := (kv.Op{Kind: kv.Scan, Value: kv.Segment{Last: math.MaxUint64}.Encode(), Limit: kv.MaxScanLimit}); ; f.wait(10 * ms) {
		var page *kv.Result
		f.connect()(kv.Command{Ops: []kv.Op{scan}}, func(result kv.Result) { page = &result })
		f.must(f.until(patience, func() bool { return page != nil }) && f.now < deadline, "the table could not be read")
		for _, row := range page.Items {
			if row.Found {
				rows[string(row.Key)] = feedcheck.Event{Key: string(row.Key), Value: string(row.Value), Version: int64(row.Version)}
			}
			scan.Value, scan.After = row.Value, row.Key
		}
		if page.Code == kv.OK && !page.More {
			return rows
		}
	}
}
