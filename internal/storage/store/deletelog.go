package store

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

func deleteSection(slot int) tree.Section { return tree.Deletes + tree.Section(slot) }

func deleteLogKey(b []byte, slot int, table keyspace.TableID, c *eval.Change) []byte {
	return append(codec.AppendWord(tree.DataKey(b, deleteSection(slot), table, c.Position, nil), uint64(c.Row.Version)), c.Key...)
}

// bufferedDeletes are a write buffer's part of a delete log. What a standby confirms in time never reaches the tree.
type bufferedDeletes [eval.DeleteSlots]struct {
	cleared bool // What the slot had before these is void.
	changes []eval.Change
}

// add takes an entry, and returns how many changes that has added.
func (d *bufferedDeletes) add(e *eval.Effects) (added int) {
	for slot, cleared := range e.DeleteLog.Clear {
		if cleared {
			d[slot].cleared, d[slot].changes = true, nil
		}
	}
	filling := &d[e.Meta.Span.DeleteLog.Slot]
	for c := range e.LoggedDeletes() {
		filling.changes = append(filling.changes, c)
		added++
	}
	return added
}

func (s *Store) writeDeleteLog(batch *pebble.Batch, bounds keyspace.Bounds, d *bufferedDeletes) {
	for slot := range d {
		if d[slot].cleared {
			s.deleteExtent(batch, tree.ExtentOf(deleteSection(slot), bounds))
		}
		for i := range d[slot].changes {
			c := &d[slot].changes[i]
			s.key, s.value = deleteLogKey(s.key[:0], slot, bounds.Table, c), s.value[:0]
			if !c.Deleted {
				s.value = eval.AppendRow(s.value, c.Row)
			}
			batch.Set(s.key, s.value, nil)
		}
	}
}

// LoggedDeletes implements eval.Reader. Only a salvage reads the log, and a retired range's buffer no longer fills.
func (s *Store) LoggedDeletes(bounds keyspace.Bounds, slot int, from eval.Change) iter.Seq2[eval.Change, error] {
	return func(yield func(eval.Change, error) bool) {
		if err := s.Settle(bounds); err != nil {
			yield(eval.Change{}, err)
			return
		}
		keys := tree.ExtentOf(deleteSection(slot), bounds)
		if start := deleteLogKey(nil, slot, bounds.Table, &from); bytes.Compare(start, keys.End) >= 0 {
			return
		} else if bytes.Compare(start, keys.Start) > 0 {
			keys.Start = start
		}
		for pair, err := range s.pairs(keys) {
			var c eval.Change
			if err == nil {
				c, err = parseLoggedDelete(pair)
			}
			if !yield(c, err) {
				return
			}
		}
	}
}

func parseLoggedDelete(pair pair) (eval.Change, error) {
	p, rest := tree.SplitDataKey(pair.key)
	r := codec.NewReader(rest)
	c := eval.Change{Position: p, Row: eval.Row{Version: kv.Version(r.Word())}, Key: r.Rest(), Deleted: len(pair.value) == 0}
	err := r.Err()
	if !c.Deleted && err == nil {
		c.Row, err = eval.ParseRow(pair.value)
	}
	return c, tree.Corrupt(err)
}
