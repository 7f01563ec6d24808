package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A FailoverID names one promotion of some of a cell's spans. It is never zero.
type FailoverID uint64

// A Failover records what one promotion may have cost. The directory stores it in the same write
// as the new epochs, and never changes its figures. It is part of the map, so whoever knows of those epochs
// knows of their cost too, and a directory that has lost its disks learns it again from the cells.
// See journal/521.
type Failover struct {
	ID   FailoverID `json:"id"`
	Cell string     `json:"cell"`

	// Outage is the cell's Cell.Outage at the time. One outage has several failovers if the first
	// left spans behind. Number counts those from 1.
	Outage Revision `json:"outage"`
	Number int      `json:"number"`

	Time    kv.Timestamp     `json:"time"`  // Of the promotion, on the directory's wall clock. It decides nothing.
	Spans   int              `json:"spans"` // Of users' tables.
	Streams []PromotedStream `json:"streams"`

	// Whole says that each new home was to open only with every acknowledged write that had waited. See Span.WholeSince.
	// Withdrawn is when the directory found that one may have to open without, or zero. It is on the same clock as Time.
	Whole     bool         `json:"whole,omitempty"`
	Withdrawn kv.Timestamp `json:"withdrawn,omitempty"`

	OrderedBy string `json:"ordered_by,omitempty"` // Who gave the standing order that asked for it, if one did.
}

// A PromotedStream is the state of one stream when its standby was promoted.
type PromotedStream struct {
	Standby string `json:"standby"`
	Spans   int    `json:"spans"`
	State   string `json:"state"` // As a status gives it.
	Bytes   uint64 `json:"bytes"`

	// Every write up to CutOff, which is on the old home's clocks, was kept.
	CutOff kv.Timestamp `json:"cut_off"`

	// These are nil if nobody could tell.
	Lag          *time.Duration `json:"lag_ns"`
	PossibleLoss *time.Duration `json:"possible_loss_ns"`
}

// FailoversOf returns the failovers of a cell's present outage, the oldest first. It returns none
// for a cell that has not failed, or that has had a failback or a drain since.
func (m *Map) FailoversOf(cellName string) (failovers []Failover) {
	c, _ := m.Cell(cellName)
	if c.Duty != Failed {
		return nil
	}
	for _, f := range m.Failovers {
		if f.Cell == cellName && f.Outage >= c.Outage {
			failovers = append(failovers, f)
		}
	}
	return failovers
}

// FailoversToReport returns the failovers that a failover command reports for a cell, the oldest first.
//
// They are usually those of its present outage. But a failback or a drain can end an outage before the
// caller has seen a reply, and the retry then begins another, with nothing to promote. Its reply must not
// say that nothing was lost. So a failed cell that is home to no span reports its last failovers for as long
// as their dropped writes are kept.
func (m *Map) FailoversToReport(cellName string) (failovers []Failover) {
	c, _ := m.Cell(cellName)
	present := m.FailoversOf(cellName)
	if c.Duty != Failed || len(present) > 0 {
		return present
	}
	for _, f := range m.Failovers {
		if f.Cell == cellName {
			failovers = append(failovers, f)
		}
	}
	isHome := slices.ContainsFunc(m.Spans, func(s Span) bool { return s.Home.Cell == cellName })
	writesKept := slices.ContainsFunc(m.Spans, func(s Span) bool { return s.HasRetiredCopyOf(failovers) })
	if isHome || !writesKept {
		return nil
	}
	return failovers
}

// HasRetiredCopyOf reports whether the span still has a copy that one of some failovers retired.
func (s Span) HasRetiredCopyOf(failovers []Failover) bool {
	return slices.ContainsFunc(s.RetiredCopies, func(r RetiredCopy) bool {
		return slices.ContainsFunc(failovers, func(f Failover) bool { return f.ID == r.Failover })
	})
}

// mergeFailovers returns the failovers that are in either list, in order. To bound the size of the map,
// it keeps only those of the latest outage in which each cell had any. The event log has the earlier ones.
func mergeFailovers(a, b []Failover) []Failover {
	all := slices.Concat(a, b)
	latest := map[string]Revision{}
	for _, f := range all {
		latest[f.Cell] = max(latest[f.Cell], f.Outage)
	}
	all = slices.DeleteFunc(all, func(f Failover) bool { return f.Outage < latest[f.Cell] })
	return newest(all, orderFailovers, func(a, b Failover) int { return cmp.Compare(a.Withdrawn, b.Withdrawn) })
}

func orderFailovers(a, b Failover) int {
	return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Number, b.Number), cmp.Compare(a.ID, b.ID))
}
