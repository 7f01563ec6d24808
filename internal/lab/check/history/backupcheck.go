package history

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/anishathalye/porcupine"

	"github.com/cellstone/cellstone/internal/multicell/backup"
)

// This file holds each backup to what docs/operations/backup.md promises. To each tag, a backup is one more read, of all the tag's
// keys, at some moment between the backup's start and its end. Its cut ties the tags together.

// The checks of backups.
const (
	BackupWrong  Check = "backup_wrong"  // It is not the table as it was at its cut.
	BackupFailed Check = "backup_failed" // It is damaged, or it failed for a reason that no fault explains.
)

// readBackup is the kind of the one operation that stands for a backup in the search for an order.
const readBackup Kind = "backup"

// checkBackups runs the checks that need neither the search for an order nor the lists.
func (c *checker) checkBackups() {
	for i := range c.Backups {
		b := &c.Backups[i]
		if b.Code != "" {
			c.checkBackupFailure(b)
			continue
		}
		c.counts.Extra.Backups++
		c.checkRowsWereWritten(b)
		c.checkCutVersion(b)
		c.checkCutOrder(b)
	}
}

func (c *checker) checkBackupFailure(b *Backup) {
	switch b.Code {
	case codeBackupGivenUp, codeBackupTooLarge, codeForbidden:
	case backup.CodeRunning: // Somebody else's, or one of ours that could not release every range.
	case backup.CodeCutLost, backup.CodeUnavailable:
		// In a fleet of many cells, any move of a span loses the cut. In one cell, only a long outage may.
		if len(c.Polls) == 0 && b.Returned-b.Sent < backup.Patience {
			c.found.Add(BackupFailed, "%v gave up too soon: %s", b, b.Error)
		}
	default:
		c.found.Add(BackupFailed, "%v: %s (%s)", b, b.Error, b.Code)
	}
}

// rowsOf returns a backup's rows whose keys start with a prefix. The rows are in order of key.
func (b *Backup) rowsOf(prefix string) []BackupRow {
	rows := b.Rows[sort.Search(len(b.Rows), func(i int) bool { return b.Rows[i].Key >= prefix }):]
	return rows[:sort.Search(len(rows), func(i int) bool { return !strings.HasPrefix(rows[i].Key, prefix) })]
}

func (b *Backup) row(key string) (_ BackupRow, found bool) {
	rows := b.rowsOf(key)
	if len(rows) == 0 || rows[0].Key != key {
		return BackupRow{}, false
	}
	return rows[0], true
}

// covers reports whether a request is one of those whose rows were taken from the backup.
func (c *checker) covers(b *Backup, r *Call) bool {
	return b.Code == "" && r.Table == b.Table && strings.HasPrefix(r.Ops[0].Key, "{"+c.Run)
}

// backupsAsReads returns, for each tag that is judged, a read for each backup that ended after the tag was first used.
func (c *checker) backupsAsReads() map[string][]porcupine.Operation {
	reads := map[string][]porcupine.Operation{}
	for i := range c.Backups {
		b := &c.Backups[i]
		done := c.tagsInDoubt(b)
		for _, r := range c.requests {
			tag := r.tag()
			if done[tag] || r.Sent > b.Returned || !c.covers(b, r) {
				continue
			}
			done[tag] = true
			read := &Call{Caller: "a backup", Ops: []Op{{Kind: readBackup}}, Sent: b.Sent, Returned: b.Returned}
			read.Outcome = OK
			for _, row := range b.rowsOf("{" + tag + "}") {
				read.Items = append(read.Items, Item{Found: true, Key: row.Key, Value: row.Value, Version: row.Version})
			}
			reads[tag] = append(reads[tag], operationOf(read))
		}
	}
	return reads
}

// tagsInDoubt returns the tags of which a backup may rightly hold a write that no client ever saw. Such a write had
// no answer, was backed up at the old home, and was then dropped by a failover.
func (c *checker) tagsInDoubt(b *Backup) map[string]bool {
	inDoubt, moved := map[string]bool{}, map[string]bool{}
	if b.Sent >= c.failoversOver() {
		return inDoubt
	}
	for i := range c.Calls {
		if call := &c.Calls[i]; call.Epoch > 1 {
			moved[call.tag()] = true
		}
	}
	for i := range c.Calls {
		// A client may also retry within one call, so an answer from a later epoch may hide such a write too.
		call := &c.Calls[i]
		open := call.Outcome == Unknown || call.Epoch > 1 && call.Returned > b.Sent
		if call.Writes() && open && call.Sent < b.Returned && moved[call.tag()] {
			inDoubt[call.tag()] = true
		}
	}
	return inDoubt
}

// checkRowsWereWritten traces each row to a write that was sent in time and was not refused. It covers the tags that
// a failover keeps from being judged.
func (c *checker) checkRowsWereWritten(b *Backup) {
	written := map[Item]bool{}
	for i := range c.Calls {
		call := &c.Calls[i]
		if call.Sent > b.Returned || call.Outcome != OK && call.Outcome != Unknown {
			continue
		}
		for _, op := range call.Ops {
			if op.Kind == Put || op.Kind == Add {
				written[Item{Key: op.Key, Value: op.Value}] = true
			}
		}
	}
	for i, row := range b.Rows {
		isCounter := written[Item{Key: row.Key}]
		switch {
		case !isCounter && !written[Item{Key: row.Key, Value: row.Value}]:
			c.found.Add(BackupWrong, "%v has %q in %.100s, which no write had stored", b, row.Value, row.Key)
		case row.Version > b.Cut:
			c.found.Add(BackupWrong, "%v has version %d of %.100s, after its cut, %d", b, row.Version, row.Key, b.Cut)
		case i > 0 && b.Rows[i-1].Key == row.Key:
			c.found.Add(BackupWrong, "%v has %.100s twice", b, row.Key)
		}
	}
}

// checkCutVersion demands that a backup reflect every put and add with a version up to its cut.
func (c *checker) checkCutVersion(b *Backup) {
	mayBeGone := map[string]bool{}
	for _, r := range c.requests {
		for _, op := range r.Ops {
			if op.Kind == Delete || op.TTL != 0 {
				mayBeGone[op.Key] = true
			}
		}
	}
	for _, r := range c.requests {
		if r.Outcome != OK || r.Via == Redis || len(r.Items) != len(r.Ops) || !c.covers(b, r) {
			continue
		}
		for i, op := range r.Ops {
			version := r.Items[i].Version
			if op.Kind != Put && op.Kind != Add || version > b.Cut {
				continue
			}
			switch row, found := b.row(op.Key); {
			case !found && !mayBeGone[op.Key], found && row.Version < version:
				c.found.Add(BackupWrong, "%v, with the cut %d, lacks %v", b, b.Cut, r)
			case row.Version == version && op.Kind == Put && row.Expires != (op.TTL != 0):
				c.found.Add(BackupWrong, "%v has the wrong expiry for %v", b, r)
			}
		}
	}
}

// checkCutOrder finds a backup that has a write but lacks an earlier one that the same Go client sent to the same cell.
// The two checks above have tied the backup's rows to its cut, so it is enough to compare versions with the cut.
func (c *checker) checkCutOrder(b *Backup) {
	type sender struct{ caller, cell string }
	firstLeftOut, lastIncluded := map[sender]*Call{}, map[sender]*Call{}
	attempts := map[int]int{}
	for i := range c.Calls {
		attempts[c.Calls[i].Request]++
	}
	for _, r := range c.requests {
		version, ok := r.writtenVersion()
		// A request with several calls may have been answered to another client than the one that first sent it.
		if !ok || r.Via != Native || r.Cell == "" || attempts[r.Request] > 1 {
			continue
		}
		from := sender{r.Caller, r.Cell}
		if version > b.Cut {
			firstLeftOut[from] = cmp.Or(firstLeftOut[from], r)
		} else if last := lastIncluded[from]; last == nil || r.Sent > last.Sent {
			lastIncluded[from] = r
		}
	}
	for from, later := range lastIncluded {
		if earlier := firstLeftOut[from]; earlier != nil && earlier.Returned < later.Sent {
			c.found.Add(BackupWrong, "%v lacks %v; but it has %v", b, earlier, later)
		}
	}
}

// writtenVersion returns the version that a call gave to the keys which it put or added to.
func (c *Call) writtenVersion() (version int64, ok bool) {
	i := slices.IndexFunc(c.Ops, func(op Op) bool { return op.Kind == Put || op.Kind == Add })
	if i < 0 || c.Outcome != OK || len(c.Items) != len(c.Ops) {
		return 0, false
	}
	return c.Items[i].Version, true
}

// checkListInBackups demands that each backup have whole appends, and every append that was acknowledged before it
// began, unless a failover dropped that.
func (c *checker) checkListInBackups(l *list) {
	for i := range c.Backups {
		b := &c.Backups[i]
		if len(l.views) == 0 || !c.covers(b, l.views[0].Call) {
			continue
		}
		entries := len(b.rowsOf(l.tag))
		length, found := b.row(l.tag + lengthKey)
		if found {
			entries--
		}
		if number(length.Value) != int64(entries) {
			c.found.Add(BackupWrong, "%v has %d entries of %s, and a length of %q", b, entries, l.tag, length.Value)
		}
		for _, e := range l.entries {
			if !e.kept || e.ack == nil || e.ack.Returned >= b.Sent {
				continue
			}
			if row, _ := b.row(e.key); row.Version != e.version {
				c.found.Add(BackupWrong, "%v lacks %v", b, e)
			}
		}
	}
}
