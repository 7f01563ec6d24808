package check

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// A setback is a cell's return to older data, by a restore of its disks or by a trust of a replica that was behind.
// The scene tells of it with old_copy and goes_back. It excuses nothing that the cell answered outside of from..at.
type setback struct {
	cell     string
	from, at history.Time
	up       history.Time // By then it runs again, so status can know what it lacks.
	survives bool         // A disk with all of the cell's later writes comes back, though the cell has gone on without it.
}

func (c *checker) findSetbacks() {
	copies := map[string]history.Time{}
	for _, n := range c.Notes {
		if cell, ok := strings.CutPrefix(n.Command, "echo old copy of "); ok {
			copies[cell] = n.Begin
		} else if rest, ok := strings.CutPrefix(n.Command, "echo going back: "); ok {
			cell, survives := strings.CutSuffix(rest, " survives")
			c.setbacks = append(c.setbacks, &setback{cell, copies[cell], n.End, history.Never, survives})
		} else if i := len(c.setbacks) - 1; i >= 0 && strings.Contains(n.Command, "dev restart "+c.setbacks[i].cell) {
			c.setbacks[i].up = min(c.setbacks[i].up, n.End+5*history.Second)
		}
	}
}

// setbackOf returns the setback in which a cell may have lost what it had stored at some time from begin to end.
func (c *checker) setbackOf(cell string, begin, end history.Time) *setback {
	for _, s := range c.setbacks {
		if s.cell == cell && end > s.from && begin < s.at {
			return s
		}
	}
	return nil
}

// setbackBehind returns the setback in which a home's answer may have been lost: its own, or that of a standby to which
// it handed the span between that cell's copy and its going back.
func (c *checker) setbackBehind(l *ledger, call *history.Call) *setback {
	if s := c.setbackOf(call.Cell, call.Begin, call.End); s != nil {
		return s
	}
	s := c.setbackOf(l.heir(call.Epoch), call.Begin, call.End+max(0, call.Lag)+history.DateError)
	if s != nil && slices.ContainsFunc(l.calls, func(next *history.Call) bool {
		return next.Epoch > call.Epoch && next.Cell == s.cell && next.Kind != history.Remote && next.End < s.at
	}) {
		return s
	}
	return nil
}

// outdated reports whether a standby has gone back since the report that a status rested on, and before a read there ended.
func (c *checker) outdated(standby string, status, read history.Time) bool {
	return slices.ContainsFunc(c.setbacks, func(s *setback) bool { return s.cell == standby && status < s.up && read > s.at })
}

// withSetbacks adds the setbacks to the failovers, for the checks that ask only whether a key may have gone back.
func (c *checker) withSetbacks(failovers []*failover) []*failover {
	all := slices.Clone(failovers)
	for _, s := range c.setbacks {
		streams := []history.Stream{{CutOff: time.UnixMicro(int64(s.from))}}
		all = append(all, &failover{Promotion: history.Promotion{Cell: s.cell, Streams: streams}, Begin: s.at, End: s.at, restored: true})
	}
	return all
}

// asked reports whether the operator asked to go on from the older data, and returns the spans that the command said it had adopted.
func (c *checker) asked(s *setback) (asked bool, spans []string) {
	for _, n := range c.Notes {
		if n.Begin < s.at || !strings.Contains(n.Command, "cell adopt "+s.cell) {
			continue
		}
		var out struct {
			Spans []struct{ Table, First, Last string }
		}
		json.Unmarshal([]byte(n.Output), &out)
		for _, span := range out.Spans {
			if span.Table == c.Table {
				spans = append(spans, span.First+"-"+span.Last)
			}
		}
		asked = true
	}
	return asked, spans
}

// adoptedAfter returns the spans that the operator adopted at a standby that went back during a failover. It returns none if the
// failover had said that it succeeded, or if status did not tell of the loss, because the failover's own figures must then hold.
func (c *checker) adoptedAfter(f *failover, standby string) (*setback, []string) {
	for _, s := range c.setbacks {
		if s.cell != standby || s.at < f.Begin || s.from > f.Begin || !c.reported(s, "went_back") {
			continue
		}
		for _, n := range c.Notes {
			if n.Begin >= f.Begin && n.Exit == 0 && strings.Contains(n.Command, "cell failover "+f.Cell) {
				break
			}
			if n.Begin > s.at && strings.Contains(n.Command, "cell adopt "+standby) {
				_, spans := c.asked(s)
				return s, spans
			}
		}
	}
	return nil, nil
}

// reported reports whether status had one of these problems after a setback.
func (c *checker) reported(s *setback, codes ...string) bool {
	return slices.ContainsFunc(c.Statuses, func(status history.Status) bool {
		return status.End > s.at && slices.ContainsFunc(status.Problems, func(p history.Problem) bool { return slices.Contains(codes, p.Code) })
	})
}

// salvagedSince returns all that any salvage of a cell or of a node listed after a time.
func (c *checker) salvagedSince(t history.Time) listing {
	var all salvage
	for _, n := range c.Notes {
		var s salvage
		if n.Begin > t && n.Exit == 0 && strings.Contains(n.Command, " salvage ") && json.Unmarshal([]byte(n.Output), &s) == nil {
			all.Writes = append(all.Writes, s.Writes...)
		}
	}
	return all.byKey()
}

// copied returns a test of whether the standby is known to have had a write: it or a later one waited for the standby
// or was read there, or it is older than the lag in an acknowledgment.
func (l *ledger) copied(s *setback) func(*history.Call) bool {
	version, until := map[uint64]int64{}, map[uint64]history.Time{}
	for _, call := range l.calls {
		if call.Outcome != history.OK || call.Kind != history.Remote && (call.Kind != history.Write || call.End > s.at) {
			continue
		}
		if call.Kind == history.Remote || call.Wait {
			version[call.Epoch] = max(version[call.Epoch], call.Version)
		}
		if call.Kind == history.Write && call.Lag >= 0 {
			until[call.Epoch] = max(until[call.Epoch], call.Begin-call.Lag)
		}
	}
	return func(w *history.Call) bool { return w.Version <= version[w.Epoch] || w.End < until[w.Epoch] }
}

// checkSetbacks accounts for each acknowledged write that a home lost by going back, and that is not there at the end.
// If a failover followed, checkFailovers also holds it to that failover's figures.
func (c *checker) checkSetbacks(all []*ledger) {
	for _, s := range c.setbacks {
		asked, spans := c.asked(s)
		listed, warned := c.salvagedSince(s.at), c.reported(s, "went_back", "unsalvaged")
		var gone, waited, surviving, salvaged int
		for _, l := range all {
			copied := l.copied(s)
			for _, d := range slices.Concat(l.dropped, l.undone) {
				if d.by != nil && c.setbackOf(d.Cell, d.Begin, d.End) != s || d.by == nil && c.setbackBehind(l, d.Call) != s {
					continue
				}
				if gone++; d.Wait {
					waited++
				}
				if !c.expect("back-safe", !copied(d.Call) || asked && d.by == nil) {
					c.fail("back-safe", "%v had reached its standby and is gone, though nobody chose the older copy of %s", d.Call, s.cell)
				}
				if d.by == nil && !c.expect("back-told", c.rangeOf(l.key, spans) != "" || len(spans) == 0 && warned) {
					c.fail("back-told", "%v is gone, and neither the adoption (%v) nor status told of that", d.Call, spans)
				}
				if !copied(d.Call) && !s.survives {
					continue
				}
				if surviving++; c.expect("back-listed", listed.has(c.Tag(l.key)+history.RowKey(d.ID), d.Version)) {
					salvaged++
				} else {
					c.fail("back-listed", "no salvage lists %v, though a copy had it", d.Call)
				}
			}
		}
		c.fact("%s went back by %.1fs at %v: %d writes that it had acknowledged are gone, of which %d had waited; %d are known to have had another copy, and salvage lists %d of those",
			s.cell, (s.at - s.from).Seconds(), s.at, gone, waited, surviving, salvaged)
	}
}
