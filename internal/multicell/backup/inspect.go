package backup

import (
	"context"

	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file is for those who check a backup from outside, as the drills do.

// Patience is how long a backup waits for a range or a cell that is out of reach.
const Patience = patience

// A Row is one key of a backup, with its value, version and expiry.
type Row = eval.Keyed

// ReadRows passes each of a table's rows to take, and fails if a file is not as the manifest says.
func (m *Manifest) ReadRows(ctx context.Context, store Store, table string, take func(Row)) error {
	i := indexOf(m.Tables, table)
	for _, f := range m.Files {
		if i < 0 || f.Table != m.Tables[i].StoredIn() {
			continue
		}
		if err := f.read(ctx, store, rowsOf(f.Table, table, take)); err != nil {
			return err
		}
	}
	return nil
}

// rowsOf returns what passes one table's rows to take, from the blocks of the table that stores it.
func rowsOf(storedTable, table string, take func(Row)) func(block) error {
	return func(b block) error {
		for _, row := range b.rows {
			if name, key := sharedtable.Unwrap(storedTable, row.Key); name == table {
				row.Key = key
				take(row)
			}
		}
		return nil
	}
}

// Reads reports whether the step asks a range for rows.
func (r StepRequest) Reads() bool { return r.Step.Verb == eval.Read }
