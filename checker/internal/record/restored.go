package record

import (
	"errors"
	"path/filepath"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

// RestoredMain reads the keys of a record from the fleet into which one of its backups was restored.
func RestoredMain(args []string) error {
	if len(args) < 2 {
		return errors.New("no backup was given")
	}
	r := &recorder{options: options{settle: time.Minute}}
	if err := history.Decode(filepath.Join(args[0], history.FileName), &r.h); err != nil {
		return err
	}
	table, err := openTable(r.h.Table)
	if err != nil {
		return err
	}
	r.tables, r.h.End = []*client.Table{table}, history.Now()
	restore := history.Restore{Backup: filepath.Base(args[1]), Ledgers: make([]history.Ledger, history.Ledgers)}
	for k := range history.Ledgers {
		l := &restore.Ledgers[k]
		text := r.insist(func() (err error) { *l, err = r.readLedger(r.tables[0], k, client.Option{}); return err })
		if l.Unreadable = text; text != "" {
			return errors.New(text)
		}
	}
	for id := range r.h.Slots {
		if restore.Steps = append(restore.Steps, r.readSlot(id, "backup")); restore.Steps[id].Outcome != history.OK {
			break
		}
	}
	if calls := r.h.Calls; r.h.Repeats {
		r.h.Calls = nil
		r.repeatOwnIDs(calls)
		restore.Repeats = r.allCalls()
	}
	return history.Save(filepath.Join(args[0], restore.Backup+".restored"), &restore)
}
