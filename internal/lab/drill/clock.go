package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// TimeMoved is the check that a range's time stays with the true time.
const TimeMoved history.Check = "time_moved"

const (
	year = 365 * 24 * time.Hour

	// maxTimeError is far above what the nodes of one machine can disagree by, and below the smallest step.
	maxTimeError = 500 * time.Millisecond
)

var wrongClock = Drill{
	Name: "wrong-clock", Summary: "Step one node's wall clock by a second or a year; no range's time may move",
	Defaults: Options{Nodes: 3}, hurried: true,
	Scenes: []Scene{
		clockScene("second-ahead", time.Second, false),
		clockScene("year-ahead", year, false),
		clockScene("year-behind", -year, false),
		clockScene("starts-ahead", year, true),
		clockScene("starts-behind", -year, true),
	},
}

// clockScene makes the clock of the busiest node wrong, either as it runs or while it is down.
func clockScene(name string, offset time.Duration, restart bool) Scene {
	return Scene{Name: name, play: func(s *stage) {
		node := s.busiest(s.nodes())
		if restart {
			s.kill(node)
		}
		s.strike(fmt.Sprintf("step by %v the clock of", offset), []string{node}, healing)
		s.must(s.fleet.SetClock(offset, node))
		if restart {
			s.restart(node)
		}
		s.expectTrueTime()
		s.awaitProblem("that the clock of "+node+" is wrong", func(p adminapi.Problem) bool {
			return p.Code == "clock_offset" && slices.Equal(p.WaitsFor, []string{node})
		})
		s.awaitNodes([]string{node}, "shown with its offset, and no leader", func(n adminapi.NodeStatus) bool {
			return n.Leaders == 0 && (n.ClockOffset.Duration()-offset).Abs() < maxTimeError
		})
		s.serveThrough()
		s.heal()
		s.awaitNodes([]string{node}, "a leader again", func(n adminapi.NodeStatus) bool {
			return n.Leaders > 0 && n.ClockOffset == 0
		})
		s.expectTrueTime()
	}}
}

// expectTrueTime has every range date the expiry of a new key, and compares that date with the true time.
func (s *stage) expectTrueTime() {
	const ttl = time.Hour
	for _, r := range s.round.ranges {
		key := s.newKeyIn(r)
		s.await(func(adminapi.Status) string {
			before := time.Now()
			if _, err := s.ballast.table.Put(s.ctx, key, []byte("x"), client.TTL(ttl)); err != nil {
				return fmt.Sprintf("waiting for range %d to take a write: %v", r.ID, err)
			}
			after := time.Now()
			item, err := s.ballast.table.Get(s.ctx, key)
			if err != nil {
				return fmt.Sprintf("waiting for range %d to answer a read: %v", r.ID, err)
			}
			dated := item.Expires.Add(-ttl)
			if !item.Found || dated.Before(before.Add(-maxTimeError)) || dated.After(after.Add(maxTimeError)) {
				s.fail(TimeMoved, "at %v, range %d dated a write %v", after.UTC(), r.ID, dated.UTC())
			}
			// An expiry is reported in the cell time, so only the version shows a range whose own time has stayed ahead.
			if stamped := time.UnixMicro(int64(item.Version)); stamped.After(after.Add(maxTimeError)) {
				s.fail(TimeMoved, "at %v, range %d gave a write the version of %v", after.UTC(), r.ID, stamped.UTC())
			}
			return ""
		})
	}
}
