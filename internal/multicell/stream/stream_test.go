package stream

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// fed returns a feed that is closed up to a time, with entries of a size waiting.
func fed(closed kv.Timestamp, size int, times ...kv.Timestamp) *feed {
	f := &feed{closed: closed}
	for _, at := range times {
		f.waiting, f.size = append(f.waiting, shipment{at: at, effects: make([]byte, size)}), f.size+size
	}
	return f
}

func memberAt(through kv.Timestamp, feeds ...*feed) *member {
	return &member{progress: progress{Through: through}, applied: progress{Through: through}, feeds: feeds}
}

func TestWhereASegmentIsCut(t *testing.T) {
	lost, lostOnceBackfilled, newStandby := memberAt(1, fed(2, 1, 2)), memberAt(1, fed(2, 1, 2)), memberAt(0, fed(9, 1, 7), fed(0, 1))
	lost.Lost, lost.Backfilling, lostOnceBackfilled.Lost, newStandby.Standby = true, new(backfillState), true, true
	for name, c := range map[string]struct {
		members   []*member
		broken    bool
		watermark kv.Timestamp
		taken     []kv.Timestamp
	}{
		"at the slowest range of any span": {
			members:   []*member{memberAt(1, fed(30, 1, 10, 25), fed(40, 1, 5, 20)), memberAt(1, fed(20, 1, 15))},
			watermark: 20, taken: []kv.Timestamp{5, 10, 15, 20},
		},
		"not at all while a span's ranges are unknown":     {members: []*member{memberAt(1, fed(30, 1, 10)), memberAt(1)}},
		"not at all once the stream is broken":             {members: []*member{memberAt(1, fed(30, 1, 10))}, broken: true},
		"not at all while a new standby has yet to answer": {members: []*member{memberAt(1, fed(30, 1, 10)), newStandby}},
		"no later than a lost copy that may be the standby by now": {
			members:   []*member{memberAt(1, fed(30, 1, 10)), lostOnceBackfilled},
			watermark: 2, taken: []kv.Timestamp{2},
		},
		"without an incoming copy that has yet to answer, or was lost half backfilled": {
			members:   []*member{memberAt(1, fed(30, 1, 10)), memberAt(0, fed(9, 1, 7), fed(0, 1)), lost},
			watermark: 30, taken: []kv.Timestamp{10},
		},
		"when it is full, but never within one time": {
			members:   []*member{memberAt(1, fed(90, leastSegmentLimit/2, 10, 20, 30), fed(90, leastSegmentLimit/2, 20))},
			watermark: 20, taken: []kv.Timestamp{10, 20, 20},
		},
	} {
		r, next := &receiver{members: c.members, broken: c.broken}, head{Number: 100}
		var taken []kv.Timestamp
		for i, s := range r.cut(&next, 0) {
			if taken = append(taken, s.at); s.number != uint64(101+i) {
				t.Errorf("%s: shipment %d has the number %d", name, i, s.number)
			}
		}
		if next.Watermark != c.watermark || !slices.Equal(taken, c.taken) {
			t.Errorf("%s: took %v up to %d, want %v up to %d", name, taken, next.Watermark, c.taken, c.watermark)
		}
	}
}

func TestABackfillIsReadyOnlyWithTheSegmentThatSealsIt(t *testing.T) {
	m := memberAt(1, fed(99, 1))
	m.Backfilling = new(backfillState)
	r, next := &receiver{members: []*member{m}}, head{}
	if shipments := r.cut(&next, 0); len(shipments) > 0 || m.ready(next.Watermark) {
		t.Errorf("a copy that lacks pages is ready, or was sent %+v", shipments)
	}
	m.awaitsSeal = true
	if shipments := r.cut(&next, 0); len(shipments) != 1 || !shipments[0].seals || !m.ready(next.Watermark) {
		t.Errorf("a copy with all its pages is not ready, or was sent %+v", shipments)
	}
}

func sampled(samples ...sample) *feed { return &feed{samples: samples} }

func TestLagCountsFromTheStalestRange(t *testing.T) {
	const second = time.Second
	current := func() *member { return memberAt(50, sampled(sample{8 * second, 50}, sample{9 * second, 60})) }
	losing := memberAt(50, sampled(sample{3 * second, 50}))
	losing.Lost = true
	for name, c := range map[string]struct {
		other        *member
		before, want time.Duration // Zero for unknown.
	}{
		"the last answer that has been applied":     {current(), second, 8 * second},
		"another span's, if that is older":          {memberAt(50, sampled(sample{5 * second, 10})), second, 5 * second},
		"not a copy that has yet to join":           {memberAt(0, sampled(sample{5 * second, 10})), second, 8 * second},
		"a lost copy, until that has been stored":   {losing, second, 3 * second},
		"no later while a range has said nothing":   {memberAt(50, sampled()), second, second},
		"unknown while a span's ranges are unknown": {memberAt(50), 0, 0},
		"earlier, even so, for a range that has":    {memberAt(50, sampled(), sampled(sample{2 * second, 10})), 7 * second, 2 * second},
	} {
		r := &receiver{members: []*member{current(), c.other}, fresh: moment{c.before, c.before != 0}}
		if r.refresh(); r.fresh != (moment{c.want, c.want != 0}) {
			t.Errorf("%s: got %+v, want %v", name, r.fresh, c.want)
		}
	}
}

func TestThinningSamplesNeverMakesAStreamFresher(t *testing.T) {
	f := new(feed)
	for i := range 10 * maxSamples {
		f.note(sample{time.Duration(i), kv.Timestamp(i)})
	}
	for applied := range kv.Timestamp(10 * maxSamples) {
		if f.confirm(applied); len(f.samples) > maxSamples || f.fresh.at > time.Duration(applied) {
			t.Fatalf("with %d applied, it has %d samples and is fresh at %d", applied, len(f.samples), f.fresh.at)
		}
	}
	if f.fresh.at != 10*maxSamples-1 {
		t.Errorf("with all applied, it is fresh at %d", f.fresh.at)
	}
}

func FuzzSegment(f *testing.F) {
	f.Add(encodeShipments([]shipment{{number: 3, at: 9, epoch: 2, bounds: keyspace.Whole(7), page: true, effects: []byte("effects")}, {}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		shipments, err := decodeShipments(encoded)
		if err != nil {
			return
		}
		if again, err := decodeShipments(encodeShipments(shipments)); err != nil || !reflect.DeepEqual(again, shipments) {
			t.Errorf("%+v came back as %+v: %v", shipments, again, err)
		}
	})
}
