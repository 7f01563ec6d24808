package keepermodel

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/lab/statesearch"
)

// This model has a home of two ranges, its standby and one keeper, which may be dismissed and dropped. The home may be lost in
// any state. One caller makes all the writes, so those that a failover keeps must be the first ones.

type homeRange struct {
	writes writeSet

	standbyHas, logHas clock // How far each has pulled this range.
	logFloor           clock // The log has trimmed or skipped this much of it.

	standbyCopied, logCopied clock // As the range has been told.

	heard bool  // Of the keeper's dismissal, so it no longer counts the log.
	last  clock // Its last write before that.
}

type twoRanges struct {
	ranges             [2]homeRange
	now                clock
	dismissed, dropped bool
	acknowledged       writeSet
}

// Each field of a rangeVariant breaks one rule.
type rangeVariant struct {
	confirmByRange bool // A log confirms what it has of one range.
	trimByRange    bool // It trims what the standby has of one range.
	tailByRange    bool // Each range's tail is applied to its own end.
	dropByRange    bool // One range's word drops the old keeper.
}

// The standby's watermark, and the log's end, are those of the range that is furthest behind.
func (s *twoRanges) watermark() clock { return min(s.ranges[0].standbyHas, s.ranges[1].standbyHas) }
func (s *twoRanges) logEnd() clock    { return min(s.ranges[0].logHas, s.ranges[1].logHas) }

func (r *homeRange) coversOldKeeper() bool { return r.heard && r.standbyCopied >= r.last }

func (v rangeVariant) steps(writes clock) (steps []statesearch.Step[twoRanges]) {
	for i := range 2 {
		add := func(name string, take func(*twoRanges, *homeRange)) {
			steps = append(steps, statesearch.Step[twoRanges]{Name: fmt.Sprintf(name, i+1), Take: func(s *twoRanges) { take(s, &s.ranges[i]) }})
		}
		add("range %d writes", func(s *twoRanges, r *homeRange) {
			if s.now < writes {
				r.writes |= 1 << s.now
				s.now++
			}
		})
		add("the standby pulls range %d", func(s *twoRanges, r *homeRange) { r.standbyHas = s.now })
		add("the standby confirms to range %d", func(s *twoRanges, r *homeRange) { r.standbyCopied = s.watermark() })
		add("the log pulls range %d", func(s *twoRanges, r *homeRange) {
			if r.logHas, r.logFloor = s.now, r.standbyCopied; v.trimByRange {
				r.logFloor = r.standbyHas
			}
		})
		add("the log confirms to range %d", func(s *twoRanges, r *homeRange) {
			if !r.heard {
				if r.logCopied = s.logEnd(); v.confirmByRange {
					r.logCopied = r.logHas
				}
			}
		})
		add("range %d hears of the dismissal", func(s *twoRanges, r *homeRange) {
			for n := clock(1); s.dismissed && !r.heard && n <= s.now; n++ {
				if r.writes&(1<<(n-1)) != 0 {
					r.last = n
				}
			}
			r.heard = s.dismissed
		})
	}
	return append(steps,
		statesearch.Step[twoRanges]{Name: "the keeper is dismissed", Take: func(s *twoRanges) { s.dismissed = true }},
		statesearch.Step[twoRanges]{Name: "the old keeper is dropped", Take: func(s *twoRanges) {
			s.dropped = s.dropped || s.ranges[0].coversOldKeeper() && (s.ranges[1].coversOldKeeper() || v.dropByRange)
		}})
}

// check fails the home over.
func (v rangeVariant) check(s *twoRanges) string {
	cut := s.watermark()
	kept := upTo(cut)
	for _, r := range s.ranges {
		end := s.logEnd()
		if v.tailByRange {
			end = r.logHas
		}
		if s.dropped || end <= cut {
			continue
		}
		if r.logFloor > cut {
			return needsOperator
		}
		kept |= r.writes & upTo(end)
	}
	switch {
	case s.acknowledged&^kept != 0:
		return dropsWrite
	case kept&(kept+1) != 0:
		return noPrefix
	}
	return ""
}

func (v rangeVariant) search(writes clock) statesearch.Finding[string] {
	return statesearch.Model[twoRanges, string]{
		Steps: v.steps(writes), Check: v.check,
		AfterStep: func(_, s *twoRanges) {
			for _, r := range s.ranges {
				s.acknowledged |= r.writes & upTo(max(r.standbyCopied, r.logCopied))
			}
		},
	}.Search()
}
