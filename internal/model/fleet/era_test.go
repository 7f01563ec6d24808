package fleet

import (
	"math"
	"testing"
	"time"
)

func TestALaterEraOutranksAHigherEpoch(t *testing.T) {
	first := Era(0).Next(math.MaxUint64)
	second := first.Next(0)
	forgotten := &Map{Era: first, Heard: []string{"a"}, Spans: []Span{{Last: 9, Epoch: 2, Revision: Revision(7).In(first)}}}
	restored := &Map{Era: second, Heard: []string{"b"}, Spans: []Span{{Last: 9, Epoch: 1, Revision: Revision(3).In(second)}}}
	for _, merged := range []*Map{forgotten.Merge(restored), restored.Merge(forgotten)} {
		if merged.Digest() != restored.Digest() {
			t.Errorf("got %+v", merged)
		}
	}
}

func TestOnlyTheDirectoryAndThoseItHasHeardAreBelieved(t *testing.T) {
	own := &Map{Era: 2}
	for _, c := range []struct {
		from string
		era  Era
		want bool
	}{
		{DirectoryCell, 1, false}, {DirectoryCell, 2, true}, {DirectoryCell, 3, true},
		{"heard", 1, false}, {"heard", 2, true}, {"heard", 3, false},
		{"unheard", 2, false},
	} {
		if own.Believes(&Map{Era: c.era, Heard: []string{"heard"}}, c.from) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestOnlyTheDirectoryLiftsAFenceWithARecordOfAnEarlierEra(t *testing.T) {
	mapWith := func(revision Revision, phase Phase) *Map {
		return &Map{Era: 2, Heard: []string{"heard"}, Spans: []Span{{Table: "orders", Epoch: 1, Revision: revision, Phase: phase}}}
	}
	own := mapWith(Revision(5).In(1), Fenced)
	for name, c := range map[string]struct {
		other *Map
		want  bool
	}{
		"the record before the fence": {mapWith(Revision(4).In(1), Serving), true},
		"the fence":                   {own, true},
		"a record that ties with it":  {mapWith(Revision(5).In(1), Serving), false},
		"a forgotten record":          {mapWith(Revision(6).In(1), Serving), false},
		"the end of the failover":     {mapWith(Revision(6).In(2), Serving), true},
	} {
		if own.Believes(c.other, "heard") != c.want || !own.Believes(c.other, DirectoryCell) {
			t.Errorf("%s: a cell should be believed: %v, and the directory always", name, c.want)
		}
	}
}

func TestReadingsKeepTheLatestOfAFewClocks(t *testing.T) {
	var readings Readings
	for clock := range Clock(2 * maxReadings) {
		readings = readings.With(Reading{Clock: clock + 1, At: 5}).With(Reading{Clock: clock + 1, At: 4}).With(Reading{Clock: 99, At: time.Duration(clock)})
	}
	if elapsed, known := (Reading{Clock: 2 * maxReadings, At: 7}).Since(readings...); len(readings) != maxReadings || !known || elapsed != 2 {
		t.Errorf("%v gave %v, %v", readings, elapsed, known)
	}
	for _, now := range []Reading{{}, {Clock: 1, At: 7}, {Clock: 99}} {
		if _, known := now.Since(readings...); known {
			t.Errorf("%v cannot be compared with %v", now, readings)
		}
	}
}

func TestAMapKnowsAEpochSumOnceItHasEveryEpoch(t *testing.T) {
	home := &Map{Era: 2, Spans: []Span{{Epoch: 1}, {Epoch: 3}}}
	for name, c := range map[string]struct {
		m    *Map
		want bool
	}{
		"the same":                        {home, true},
		"from before a move":              {&Map{Era: 2, Heard: []string{"home"}, Spans: []Span{{Epoch: 1}, {Epoch: 2}}}, false},
		"from before a table":             {&Map{Era: 2, Spans: []Span{{Epoch: 3}}}, false},
		"of a directory that forgot":      {&Map{Era: 3, Spans: []Span{{Epoch: 1}, {Epoch: 2}}}, false},
		"of one that overruled the epoch": {&Map{Era: 3, Heard: []string{"home"}, Spans: []Span{{Epoch: 1}, {Epoch: 2}}}, true},
	} {
		if got := c.m.Knows(home.EpochSum(), "home"); got != c.want {
			t.Errorf("a map %s: got %v", name, got)
		}
	}
}
