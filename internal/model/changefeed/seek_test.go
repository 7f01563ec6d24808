package changefeed_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// readAll returns each key's versions, from a cursor to the end of the feed. It opens the cursor as the client does.
func (s *span) readAll(start changefeed.Cursor) (map[string][]kv.Version, error) {
	var begun changefeed.Cursor
	for ; len(start) > 0; start = start[1:] {
		if start[0].Begun() {
			begun = append(begun, start[0])
			continue
		}
		page, err := s.advance(start[0])
		if err != nil {
			return nil, err
		}
		for _, p := range page.Parts {
			if p.Begun() {
				start = append(start, p)
			} else {
				start = append(start, p.Halves()...)
			}
		}
	}
	versions := map[string][]kv.Version{}
	for rest := begun.Joined(); len(rest) > 0; rest = rest[1:] {
		page, err := s.advance(rest[0])
		if err != nil {
			return nil, err
		}
		if page.Dropped != nil {
			return nil, errors.New("a consumer that had nothing yet was told of dropped changes")
		}
		for _, c := range page.Changes {
			versions[string(c.Key)] = append(versions[string(c.Key)], c.Version)
		}
		if rest = append(rest, page.Parts...); page.CaughtUp {
			rest = rest[:len(rest)-1]
		}
	}
	return versions, nil
}

// keptVersions returns the versions of each key that no failover has dropped.
func (s *span) keptVersions() map[string][]kv.Version {
	versions := map[string][]kv.Version{}
	for _, e := range s.entries {
		for at := range e.rows {
			if !kv.IsFeedKey(at.position, []byte(at.key)) {
				versions[at.key] = append(versions[at.key], e.clock)
			}
		}
	}
	return versions
}

func TestAFeedFromATimeHasEveryLaterChangeOrIsRefused(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range *modelSeeds {
		s := &span{Rand: rand.New(rand.NewPCG(seed, 0)), wall: 1 << 40, clocksAgree: true, fromBirth: seed%2 == 0}
		trims, splitsSpans, began := seed%5 == 0, seed%3 == 0, s.wall
		s.move()
		for _, r := range s.ranges {
			s.inBatch(r.bounds.First, func(*modelRange) {})
		}
		for i := range s.eighths {
			s.eighths[i].safe = len(s.entries)
		}
		opened := s.wall + 1
		events := []func(){s.split, s.merge, s.move, s.failOver}
		if splitsSpans {
			events = append(events, s.splitSpan)
		}
		if trims {
			events = append(events, func() { s.inBatch(s.boundary(), func(r *modelRange) { must(0, r.logs.Trim(r.clock, 2000)) }) })
		}
		for range 150 {
			if s.write(); s.IntN(8) == 0 {
				events[s.IntN(len(events))]()
			}
		}
		for range 5 {
			since := began - 50 + kv.Timestamp(s.Int64N(int64(s.wall-began)+100))
			got, err := s.readAll(changefeed.StartAt(whole, since))
			mayRefuse := trims || splitsSpans || since <= opened && !s.fromBirth
			if errors.Is(err, changefeed.ErrTooOld) && mayRefuse {
				seen["refused"]++
				continue
			}
			if err == nil {
				err = s.checkSince(since, got, seen)
			}
			if err != nil {
				t.Fatalf("seed %d, from %d: %v", seed, since-began, err)
			}
			if since < began {
				seen["from before the table"]++
				if !s.fromBirth {
					t.Fatalf("seed %d: the feed started from before it was turned on", seed)
				}
			}
		}
	}
	t.Log(seen)
	if seen["refused"] == 0 || seen["from before the table"] == 0 || seen["early"] > seen["due"]/100 {
		t.Errorf("the runs had %v", seen)
	}
}

// checkSince allows a few changes from before the time. They are from a log that had just been split then.
func (s *span) checkSince(since kv.Timestamp, got map[string][]kv.Version, seen map[string]int) error {
	for key, all := range s.keptVersions() {
		due := slices.DeleteFunc(slices.Clone(all), func(v kv.Version) bool { return v < since })
		if n := len(got[key]); n < len(due) || n > len(all) || !slices.Equal(got[key], all[len(all)-n:]) {
			return fmt.Errorf("%s, in eighth %d, has the versions %v, and the feed gave %v", key, keyspace.PositionOf([]byte(key))/(math.MaxUint64/8), all, got[key])
		}
		seen["due"] += len(due)
		seen["early"] += len(got[key]) - len(due)
	}
	return nil
}
