package check

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// checkBackups holds each backup that was said to be whole to docs/operations/backup.md.
func (c *checker) checkBackups(all []*ledger, pasts []past, failovers []*failover) {
	for _, n := range c.Notes {
		_, rest, ok := strings.Cut(n.Command, "backup create ")
		if !ok || n.Exit != 0 {
			continue
		}
		var made struct {
			CutVersion int64 `json:"cut_version"`
			Keys       int
		}
		json.Unmarshal([]byte(n.Output), &made)
		name := filepath.Base(strings.Fields(rest)[0])
		i := slices.IndexFunc(c.Restores, func(r history.Restore) bool { return r.Backup == name })
		if !c.expect("restore", i >= 0) {
			c.fail("restore", "%s was made with exit code 0, but could not be verified and restored; see notes.log", name)
			continue
		}
		c.fact("%s took %.1fs, and has %d keys", name, (n.End - n.Begin).Seconds(), made.Keys)
		c.checkBackedUpLedgers(n, c.Restores[i], all, failovers, made.CutVersion)
		c.checkBackedUpIDs(n, c.Restores[i], all)
		for _, read := range c.Restores[i].Steps {
			p := pasts[read.Slot]
			if p.spoilt {
				continue
			}
			var held []content
			for j := range p.before {
				if (j == 0 || p.steps[j-1].Begin < n.End) && (j == len(p.steps) || p.steps[j].End > n.Begin) {
					held = union(held, p.before[j])
				}
			}
			if !c.expect("backup-keys", read.Outcome == history.OK && len(after(held, &read)) > 0) {
				c.fail("backup-keys", "%s has %v, but from %v to %v it held one of %v", name, read, n.Begin, n.End, held)
			}
		}
	}
}

func (c *checker) checkBackedUpLedgers(n history.Note, r history.Restore, all []*ledger, failovers []*failover, cut int64) {
	type writer struct {
		cell   string
		client int // Or -1 for anyone.
	}
	lastIn, firstOut := map[writer]*history.Call{}, map[writer]*history.Call{}
	for _, l := range all {
		got, in, stock := r.Ledgers[l.key], map[int64]bool{}, int64(0)
		final := map[int64]int64{} // Versions.
		for _, row := range l.Rows {
			final[row.ID] = row.Version
		}
		for _, row := range got.Rows {
			in[row.ID] = true
			sent := l.sent[row.ID]
			// A row that is not there at the end must have been dropped by a failover that had not ended before the backup.
			if !c.expect("backup-rows", sent != nil && sent.Begin < n.End &&
				(final[row.ID] != 0 || slices.ContainsFunc(failovers, func(f *failover) bool { return f.End > n.Begin }))) {
				c.fail("backup-rows", "%s has the row %d of %v", r.Backup, row.ID, sent)
				continue
			}
			if stock += sent.Arg; final[row.ID] <= cut && !c.expect("versions", row.Version > final[row.ID]) {
				c.fail("versions", "%s gives the version %d to the row of %v", r.Backup, row.Version, sent)
			}
		}
		if !c.expect("backup-rows", got.Unreadable == "" && got.Count == int64(len(got.Rows)) && got.Stock == stock) {
			c.fail("backup-rows", "in %s, ledger %d has count %d and stock %d, but %d rows that add up to %d %s",
				r.Backup, l.key, got.Count, got.Stock, len(got.Rows), stock, got.Unreadable)
		}
		for _, row := range l.Rows {
			a := l.acks[row.Version]
			if !c.expect("backup-rows", in[row.ID] || row.Version > cut && (a == nil || a.End > n.Begin)) {
				c.fail("backup-rows", "%s began at %v, and has the cut %d, but lacks %v %v", r.Backup, n.Begin, cut, row, a)
			}
			if a == nil || a.Duplicate || len(failovers) > 0 && a.End > n.End {
				continue
			}
			for _, w := range []writer{{a.Cell, a.Client}, {"", -1}} {
				if b := lastIn[w]; in[row.ID] && (b == nil || a.Begin > b.Begin) {
					lastIn[w] = a
				} else if b := firstOut[w]; !in[row.ID] && (b == nil || a.End < b.End) {
					firstOut[w] = a
				}
			}
		}
	}
	for w, a := range firstOut {
		slack := history.Time(0)
		if w.client < 0 {
			slack = history.DateError
		}
		if b := lastIn[w]; b != nil && !c.expect("backup-order", b.Begin < a.End+slack) {
			c.fail("backup-order", "%s has %v without %v", r.Backup, b, a)
		}
	}
}

// checkBackedUpIDs looks at the repeats in a restored fleet. One gets its first answer if the backup has its write, and is otherwise new.
func (c *checker) checkBackedUpIDs(n history.Note, r history.Restore, all []*ledger) {
	first, restored := map[int64]*history.Call{}, map[int64]bool{}
	for _, l := range all {
		for _, call := range l.calls {
			if call.Kind == history.Write && call.Answered() && first[call.ID] == nil {
				first[call.ID] = call
			}
		}
		for _, row := range r.Ledgers[l.key].Rows {
			restored[row.ID] = true
		}
	}
	tried := map[int64]bool{} // An earlier repeat may have been applied.
	for _, repeat := range r.Repeats {
		was, ok := first[repeat.ID], repeat.Code != "request_id_too_old" && repeat.Outcome != history.Invalid
		switch {
		case was == nil || !repeat.Answered():
			tried[repeat.ID] = tried[repeat.ID] || repeat.Outcome == history.Unknown
		case restored[repeat.ID] || was.Outcome == history.Failed && was.End < n.Begin:
			ok = repeat.Duplicate && sameAnswer(was, &repeat)
		case was.Outcome == history.OK || was.Made > n.End:
			ok = !repeat.Duplicate || tried[repeat.ID] && repeat.Version != was.Version
		}
		if !c.expect("backup-ids", ok) {
			c.fail("backup-ids", "%s answered %v after %v; it has that row: %t", r.Backup, repeat, was, restored[repeat.ID])
		}
	}
}
