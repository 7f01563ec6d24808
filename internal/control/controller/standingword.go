package controller

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// maxWordSkew is how far the date of a new standing word may be from the cell time. It allows for a slow request.
const maxWordSkew = time.Minute

// TakeWord replaces the cell's standing word, or withdraws it.
func (c *Core) TakeWord(now time.Time, req adminapi.CellWord) (*cell.Delta, error) {
	word, old, date := req.Word, c.m.Ledger.Word, c.date(now)
	var next cell.StandingWord
	switch {
	case word == nil && (old == nil || old.Withdrawn):
		return nil, nil
	case word == nil:
		next = *old
		next.Withdrawn, next.Witnesses = true, nil
	case word.Given.Sub(date).Abs() > maxWordSkew:
		return nil, adminapi.Errorf(adminapi.Refused, "clock_skew", "the time in cell %s is %s, and not %s, so it would end the word at the wrong time",
			c.m.Name, date.UTC().Format(time.RFC3339), word.Given.Format(time.RFC3339))
	default:
		if err := adminapi.CheckWordTerm(word.Until.Sub(word.Given)); err != nil {
			return nil, err
		}
		next = *word
		if next.NoRestoreBefore = word.Until; old != nil && old.NoRestoreBefore.After(word.Until) {
			next.NoRestoreBefore = old.NoRestoreBefore
		}
	}
	d := c.m.Next()
	d.Rows.Ledger.Word = &next
	return d, nil
}

// standingWords describes the cell's word, for as long as that forbids a restore.
func (s *inspection) standingWords() []adminapi.WordStatus {
	word, date := s.m.Ledger.Word, s.date(s.now)
	if word == nil || !date.Before(word.NoRestoreBefore) {
		return nil
	}
	status := adminapi.WordStatus{
		Cell: s.m.Name, Stands: !word.Withdrawn && date.Before(word.Until),
		By: word.By, Given: word.Given, Until: word.Until, NoRestoreBefore: word.NoRestoreBefore,
	}
	for _, n := range s.m.Nodes {
		var report cell.WordReport
		if r := s.reports[n.ID]; r != nil {
			report = r.StatusReport.Word
		}
		if status.Stands && !report.Given.Equal(word.Given) {
			status.NotSavedBy = append(status.NotSavedBy, n.Name)
		}
		if !report.VouchedAt.IsZero() {
			status.Vouched = append(status.Vouched, adminapi.WordVouch{Node: n.Name, Time: report.VouchedAt})
		}
	}
	slices.SortFunc(status.NotSavedBy, compareNames)
	return []adminapi.WordStatus{status}
}
