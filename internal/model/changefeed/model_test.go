package changefeed_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/feedcheck"
	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

var modelSeeds = flag.Uint64("seeds", 400, "how many runs of the model to make")

// The model is one span whose ranges split, merge, move and fail over far more often than the simulation's. Their clocks
// differ, they open their logs as late as they may, and the consumers fall many such events behind.
func TestConsumersFollowAnySeriesOfSplitsMergesMovesAndFailovers(t *testing.T) {
	runModels(t, variant{})
}

func TestFirstScansAreRightWhateverTheClocksOfNewHomes(t *testing.T) {
	runModels(t, variant{alwaysScans: true})
}

func TestConsumersAreRightOrTooOldWhenPiecesOfASpanFailOverAtDifferentPoints(t *testing.T) {
	runModels(t, variant{splitsSpans: true})
}

func TestExcerptsAreRightHoweverLongAgoTheyWereRead(t *testing.T) {
	t.Run("one span", func(t *testing.T) { runModels(t, variant{readsAhead: true}) })
	t.Run("pieces", func(t *testing.T) { runModels(t, variant{readsAhead: true, splitsSpans: true}) })
}

type variant struct{ alwaysScans, splitsSpans, readsAhead bool }

func runModels(t *testing.T, v variant) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range *modelSeeds {
		if err := runModel(seed, v, seen); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	t.Log(seen)
	if v.readsAhead && seen["read ahead"] == 0 {
		t.Error("no excerpt was taken")
	}
	for _, what := range []string{"delivered", "dropped", "too old", "finished"} {
		if seen[what] == 0 {
			t.Errorf("nothing was %s", what)
		}
	}
}

type rowKey struct {
	position keyspace.Position
	key      string
}

// An entry is one batch of a range. A row that is not Found is deleted.
type entry struct {
	clock kv.Timestamp
	rows  map[rowKey]kv.Item
}

type span struct {
	*rand.Rand
	record feedcheck.Record
	rows   map[rowKey]kv.Item
	ranges []*modelRange

	entries       []entry
	wall          kv.Timestamp
	eighths       [8]eighth
	logSize       uint64
	scansFirst    bool
	readsAhead    bool
	excerptsTaken int
	clocksAgree   bool // A new home is not behind the old one.
	fromBirth     bool

	// borders are where the span has been split. Each piece moves and fails over by itself.
	borders []keyspace.Position
}

// An eighth of the positions is always within one piece of the span, and has that piece's state.
type eighth struct {
	epoch, lossEpoch uint64
	safe             int // The entries before this can never be dropped.
}

func (s *span) at(p keyspace.Position) *eighth { return &s.eighths[p>>61] }

var whole = kv.Segment{Last: math.MaxUint64}

type modelRange struct {
	span   *span
	bounds keyspace.Bounds
	clock  kv.Timestamp
	logs   *changefeed.Logs
	open   map[rowKey]kv.Item
}

func (r *modelRange) Get(p keyspace.Position, key []byte) ([]byte, bool, error) {
	row := r.span.rows[rowKey{p, string(key)}]
	return row.Value, row.Found, nil
}

func (r *modelRange) Put(p keyspace.Position, key, value []byte) {
	r.set(p, key, kv.Item{Found: true, Key: key, Value: value, Version: r.clock})
}

func (r *modelRange) Delete(p keyspace.Position, key []byte) { r.set(p, key, kv.Item{}) }

func (r *modelRange) set(p keyspace.Position, key []byte, row kv.Item) {
	if !r.bounds.Contains(0, p) {
		panic("a range wrote beyond its bounds")
	}
	r.span.rows[rowKey{p, string(key)}], r.open[rowKey{p, string(key)}] = row, row
}

// inBatch runs f in the range that holds a position, and commits what it writes.
func (s *span) inBatch(p keyspace.Position, f func(*modelRange)) {
	r := s.ranges[s.indexOf(p)]
	s.wall += kv.Timestamp(s.IntN(8))
	r.clock, r.open = max(r.clock+1, s.wall), map[rowKey]kv.Item{}
	if r.logs == nil {
		var heads []keyspace.Position
		for at, row := range s.rows {
			if row.Found && changefeed.IsHeadKey(at.position, row.Key) && r.bounds.Contains(0, at.position) {
				heads = append(heads, at.position)
			}
		}
		slices.Sort(heads)
		settings := changefeed.Settings{Generation: 1, Retention: time.Hour, FromBirth: r.span.fromBirth}
		r.logs = must(changefeed.Open(r, r.bounds, heads, settings, s.spanOf(p), changefeed.Stamp{Epoch: s.at(p).epoch, Clock: r.clock}))
		r.logs.Save(r.clock, r.clock)
	}
	f(r)
	r.logs.Save(r.clock, r.clock)
	s.entries = append(s.entries, entry{r.clock, r.open})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *span) indexOf(p keyspace.Position) int {
	return slices.IndexFunc(s.ranges, func(r *modelRange) bool { return r.bounds.Contains(0, p) })
}

func (s *span) write() {
	w := s.record.NextWrite(s.Rand, 8)
	key, p := w.Op.Key, keyspace.PositionOf(w.Op.Key)
	s.inBatch(p, func(r *modelRange) {
		old, found, _ := r.Get(p, key)
		r.clock++
		change := changefeed.Change{Key: key, Value: w.Op.Value, Version: r.clock}
		switch {
		case w.Op.Kind == kv.Delete && !found, w.Op.If.Test == kv.IfAbsent && found:
			return
		case w.Op.Kind == kv.Delete:
			change.Kind = changefeed.Deleted
		case w.Op.Kind == kv.Add:
			n, _ := strconv.Atoi(string(old))
			change.Value = fmt.Append(nil, n+1)
		}
		if r.Put(p, key, change.Value); w.Op.Kind == kv.Delete {
			r.Delete(p, key)
		}
		r.logs.Add(p, &change)
		s.record.Acknowledge(w, kv.Item{Value: change.Value, Version: r.clock}, s.at(p).epoch)
	})
}

// boundary returns one of a few positions, so that ranges often begin where others once did.
func (s *span) boundary() keyspace.Position { return keyspace.Position(s.IntN(8)) << 61 }

func (s *span) spanOf(p keyspace.Position) changefeed.Span {
	piece := changefeed.Span{Segment: whole, LossEpoch: s.at(p).lossEpoch}
	for _, border := range s.borders {
		if border <= p {
			piece.First = max(piece.First, border)
		} else {
			piece.Last = min(piece.Last, border-1)
		}
	}
	return piece
}

func (s *span) splitSpan() {
	if at := s.boundary(); at != 0 {
		s.borders = append(s.borders, at)
		s.splitAt(at)
	}
}

func (s *span) split() { s.splitAt(s.boundary()) }

func (s *span) splitAt(at keyspace.Position) {
	i := s.indexOf(at)
	if left := s.ranges[i]; left.bounds.CanSplitAt(at) {
		right := &modelRange{span: s, clock: left.clock}
		left.bounds, right.bounds = left.bounds.SplitAt(at)
		left.logs, s.ranges = nil, slices.Insert(s.ranges, i+1, right)
	}
}

func (s *span) merge() {
	if i := s.IntN(len(s.ranges)); i > 0 && !slices.Contains(s.borders, s.ranges[i].bounds.First) {
		left, right := s.ranges[i-1], s.ranges[i]
		left.bounds.Last, left.clock, left.logs = right.bounds.Last, max(left.clock, right.clock), nil
		s.ranges = slices.Delete(s.ranges, i, i+1)
	}
}

func (s *span) anyPiece() kv.Segment {
	if len(s.borders) == 0 {
		return whole
	}
	return s.spanOf(s.boundary()).Segment
}

func (s *span) move() { s.rehome(s.anyPiece(), false) }

// rehome gives a piece a new home with other ranges, whose clocks have seen only their own entries.
func (s *span) rehome(piece kv.Segment, lossy bool) {
	for i := piece.First >> 61; i <= piece.Last>>61; i++ {
		e := &s.eighths[i]
		if e.epoch, e.safe = e.epoch+1, len(s.entries); lossy {
			e.lossEpoch = e.epoch
		}
	}
	if !s.clocksAgree {
		s.wall -= kv.Timestamp(s.IntN(100))
	}
	for i := 0; s.clocksAgree && i < len(s.ranges); i++ {
		s.wall = max(s.wall, s.ranges[i].clock)
	}
	bounds := keyspace.Bounds{First: piece.First, Last: piece.Last}
	s.ranges = slices.DeleteFunc(s.ranges, func(r *modelRange) bool { return r.bounds.Overlaps(bounds) })
	s.ranges = append(s.ranges, &modelRange{span: s, bounds: bounds})
	slices.SortFunc(s.ranges, func(a, b *modelRange) int { return cmp.Compare(a.bounds.First, b.bounds.First) })
	for range s.IntN(4) {
		s.split()
	}
	s.rows = map[rowKey]kv.Item{}
	for _, e := range s.entries {
		for at, row := range e.rows {
			r := s.ranges[s.indexOf(at.position)]
			s.rows[at], r.clock = row, max(r.clock, e.clock)
		}
	}
}

func (s *span) failOver() {
	piece, cut := s.anyPiece(), s.wall-kv.Timestamp(s.IntN(200))
	s.failOverWithout(piece, s.at(piece.First).safe, cut)
}

// failOverWithout drops a piece's share of the entries from first on whose clocks are later than cut.
func (s *span) failOverWithout(piece kv.Segment, first int, cut kv.Timestamp) {
	for _, e := range s.entries[first:] {
		maps.DeleteFunc(e.rows, func(at rowKey, _ kv.Item) bool { return e.clock > cut && s.spanOf(at.position).Segment == piece })
	}
	s.rehome(piece, true)
}

// scan answers as a range does, a few rows at a time.
func (r *modelRange) scan(op kv.Op) (page kv.Result) {
	rest, _ := kv.ParseSegment(op.Value)
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(r.span.rows)), func(at rowKey) bool {
		passed := at.position < rest.First || at.position == rest.First && at.key <= string(op.After)
		return passed || at.position > min(rest.Last, r.bounds.Last) || !r.span.rows[at].Found || kv.IsFeedKey(at.position, []byte(at.key))
	})
	slices.SortFunc(keys, func(a, b rowKey) int { return int(a.position>>1) - int(b.position>>1) })
	for i, at := range keys {
		if page.Items = append(page.Items, r.span.rows[at]); i == 1 {
			rest.First = at.position
			return kv.Result{Items: append(page.Items, kv.Item{Key: []byte(at.key), Value: rest.Encode()})}
		}
	}
	if rest.First = r.bounds.Last + 1; r.bounds.Last < rest.Last {
		page.Items = append(page.Items, kv.Item{Value: rest.Encode()})
	}
	return page
}

type consumer struct {
	*feedcheck.Consumer
	cursor changefeed.Cursor
	ahead  []answeredExcerpt
}

type answeredExcerpt struct {
	changefeed.Excerpt
	result kv.Result
}

func (s *span) advance(p changefeed.Part) (changefeed.Page, error) {
	return p.Advance(new(s.read(p.Request(1))))
}

func (s *span) read(op kv.Op) (result kv.Result) {
	cmd := kv.Command{Ops: []kv.Op{op}}
	must(0, cmd.Validate())
	s.inBatch(cmd.Position(), func(r *modelRange) {
		if cmd.Ops[0].Feed {
			result = must(r.logs.Read(&cmd, nil))
		} else {
			result = r.scan(cmd.Ops[0])
		}
	})
	result.Epoch = s.at(cmd.Position()).epoch
	return result
}

func (s *span) newConsumer() *consumer {
	segment, scans := whole, s.scansFirst
	if s.IntN(2) == 0 {
		a, b := keyspace.Position(s.Uint64()), keyspace.Position(s.Uint64())
		segment = kv.Segment{First: min(a, b), Last: max(a, b)}
	}
	var begun changefeed.Cursor
	for rest := changefeed.Start(segment, scans)[0].Halves(); len(rest) > 0; rest = rest[1:] {
		if rest[0].Begun() {
			begun = append(begun, rest[0])
		} else {
			rest = append(rest, must(s.advance(rest[0])).Parts...)
			s.write()
		}
	}
	return &consumer{Consumer: s.record.NewConsumer(fmt.Sprint(segment, scans), scans, feedcheck.KeysIn(segment)), cursor: begun.Joined()}
}

// step advances one part of a consumer's cursor, by way of its text.
func (s *span) step(c *consumer, i int) (caughtUp bool, _ error) {
	page, err := s.nextPage(c, c.cursor[i])
	if err != nil {
		return false, err
	}
	c.TakePage(page)
	c.cursor, err = changefeed.ParseCursor(slices.Replace(c.cursor, i, i+1, page.Parts...).String())
	return page.CaughtUp && len(page.Parts) == 1, err
}

// nextPage takes any excerpt that continues from a part's place, however long ago that was read, and reads some more.
func (s *span) nextPage(c *consumer, p changefeed.Part) (page changefeed.Page, err error) {
	if !s.readsAhead {
		return s.advance(p)
	}
	i := slices.IndexFunc(c.ahead, func(e answeredExcerpt) (ok bool) {
		page, ok = p.AdvanceBy(e.Excerpt, &e.result)
		return ok
	})
	if i >= 0 {
		c.ahead = slices.Delete(c.ahead, i, i+1)
		s.excerptsTaken++
	} else if page, err = s.advance(p); err != nil {
		return page, err
	}
	for first := page.Parts[0].NextRecord(); first < page.Backlog.End && len(c.ahead) < 50; {
		e := page.Parts[0].Excerpt(first, first+1+s.Uint64N(3))
		c.ahead, first = append(c.ahead, answeredExcerpt{e, s.read(e.Request())}), e.End()
	}
	return page, nil
}

func (s *span) catchUp(c *consumer) error {
	for i, steps := 0, 0; i < len(c.cursor); steps++ {
		caughtUp, err := s.step(c, i)
		if steps > 2000 || err != nil {
			return errors.Join(err, errors.New("the consumer did not catch up"))
		}
		if caughtUp {
			i++
		}
	}
	return nil
}

func runModel(seed uint64, v variant, seen map[string]int) error {
	s := &span{Rand: rand.New(rand.NewPCG(seed, 0)), wall: 1 << 40, logSize: math.MaxUint32, clocksAgree: seed%3 == 0}
	s.scansFirst, s.readsAhead = s.clocksAgree || v.alwaysScans, v.readsAhead
	if seed%4 == 0 {
		s.logSize = 2000
	}
	s.move()
	for _, r := range s.ranges {
		s.inBatch(r.bounds.First, func(*modelRange) {})
	}
	for i := range s.eighths {
		s.eighths[i].safe = len(s.entries)
	}
	var consumers []*consumer
	follow := func(c *consumer, err error) error {
		if errors.Is(err, changefeed.ErrTooOld) && (s.logSize < math.MaxUint32 || len(s.borders) > 0) {
			seen["too old"]++
			s.record.Abandon(c.Consumer)
			consumers, err = slices.DeleteFunc(slices.Clone(consumers), func(other *consumer) bool { return other == c }), nil
		}
		return err
	}
	trim := func() { s.inBatch(s.boundary(), func(r *modelRange) { must(0, r.logs.Trim(r.clock, s.logSize)) }) }
	events := []func(){s.split, s.split, s.merge, s.move, s.failOver, s.failOver, trim, trim, func() { consumers = append(consumers, s.newConsumer()) }}
	if v.splitsSpans {
		events = append(events, s.splitSpan)
	}
	if v.readsAhead { // A page holds dozens of writes.
		events = append(events, func() {
			for range 40 {
				s.write()
			}
		})
	}
	for eagerness, i := 3+s.IntN(15), 0; i < 200; i++ {
		switch n := s.IntN(20); {
		case n < 3:
			events[s.IntN(len(events))]()
		case n < eagerness && len(consumers) > 0:
			c := consumers[s.IntN(len(consumers))]
			if _, err := s.step(c, s.IntN(len(c.cursor))); follow(c, err) != nil {
				return err
			}
		default:
			s.write()
		}
	}
	for _, c := range consumers {
		if err := follow(c, s.catchUp(c)); err != nil {
			return err
		}
		seen["finished"]++
		seen["delivered"] += c.Delivered
		seen["dropped"] += c.Dropped
	}
	seen["read ahead"] += s.excerptsTaken
	return s.check()
}

// check is for consumers that have caught up.
func (s *span) check() error {
	rows := map[string]feedcheck.Event{}
	for at, row := range s.rows {
		if row.Found && !kv.IsFeedKey(at.position, row.Key) {
			rows[at.key] = feedcheck.Event{Key: at.key, Value: string(row.Value), Version: int64(row.Version)}
		}
	}
	return s.record.Check(rows, func(e feedcheck.Event) bool { return e.Epoch < s.at(keyspace.PositionOf([]byte(e.Key))).lossEpoch })
}
