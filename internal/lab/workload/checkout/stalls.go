package checkout

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/lab/workload/checkout/stall"
)

// A Stall is a time in which writes to a range were due and none succeeded.
type Stall struct {
	Range uint64    `json:"range"`
	Start time.Time `json:"start"`
	Ms    float64   `json:"stall_ms"`
}

// NotableStall is the shortest stall that Result.Stalls lists.
const NotableStall = 25 * time.Millisecond

const maxStalls = 10_000

// stallTracks holds a track for each range that was written to.
type stallTracks struct {
	horizon time.Duration
	mu      sync.Mutex
	byRange map[uint64]*stall.Track
}

func (s *stallTracks) track(id uint64) *stall.Track {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byRange[id] == nil {
		s.byRange[id] = stall.NewTrack(s.horizon)
	}
	return s.byRange[id]
}

// noteAbsent keeps a range that vanishes after a failed write from being called stalled until it is back.
func (s *stallTracks) noteAbsent(target Redrawing, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, track := range s.byRange {
		if !target.HasRange(id) {
			track.Absent(now)
		}
	}
}

// find returns the longest stall of each range, and all the notable ones.
func (s *stallTracks) find(start time.Time) (longest, notable []Stall) {
	for id, track := range s.byRange {
		worst := Stall{Range: id, Start: start}
		for gap := range track.Gaps() {
			found := Stall{id, start.Add(gap.Start), millis(gap.Length)}
			if found.Ms > worst.Ms {
				worst = found
			}
			if gap.Length >= NotableStall {
				notable = append(notable, found)
			}
		}
		longest = append(longest, worst)
	}
	return longestFirst(longest), inOrder(notable)
}

func longestFirst(stalls []Stall) []Stall {
	slices.SortFunc(stalls, func(a, b Stall) int { return cmp.Or(cmp.Compare(b.Ms, a.Ms), cmp.Compare(a.Range, b.Range)) })
	return stalls
}

// inOrder keeps the longest stalls, up to the limit, and sorts them by time.
func inOrder(stalls []Stall) []Stall {
	stalls = longestFirst(stalls)[:min(len(stalls), maxStalls)]
	slices.SortStableFunc(stalls, func(a, b Stall) int { return a.Start.Compare(b.Start) })
	return stalls
}

func millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
