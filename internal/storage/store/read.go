package store

import (
	"bytes"
	"iter"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

var _ eval.Reader = (*Store)(nil)

// Row implements eval.Reader.
func (s *Store) Row(table keyspace.TableID, p keyspace.Position, key []byte) (eval.Row, bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock() // Nothing may change between reading the tree and caching what it held.
	h := s.holdings.at(table, p)
	if h == nil {
		return s.seeker.row(s, Key{Table: table, Position: p, Key: key})
	}
	name := nameOf(h.life, p, key)
	if b, it := h.buffers.find(name[0], p, key); b != nil {
		c := b.changeOf(it)
		return c.Row, !c.Deleted, nil
	}
	if row, ok := s.cache.get(name); ok {
		return row, true, nil
	}
	if s.absent.has(name, s.commits) {
		return eval.Row{}, false, nil
	}
	if row, ok := s.takeFetched(name); ok {
		return row.Row, row.found, nil
	}
	if s.lacksRow(Key{Table: table, Position: p, Key: key}, true) {
		return eval.Row{}, false, nil
	}
	row, found, err := s.seeker.row(s, Key{Table: table, Position: p, Key: key})
	s.cache.note(name, row, found)
	if !found {
		s.vainSearches.Add(1)
	}
	return row, found, err
}

// Rows implements eval.Reader.
func (s *Store) Rows(table keyspace.TableID, p keyspace.Position, start []byte) iter.Seq2[eval.Keyed, error] {
	return s.keyed(tree.Rows, keyspace.Bounds{Table: table, First: p, Last: p}, start, eval.ParseRow)
}

// Within implements eval.Reader.
func (s *Store) Within(bounds keyspace.Bounds, start []byte) iter.Seq2[eval.Keyed, error] {
	return s.keyed(tree.Rows, bounds, start, eval.ParseRow)
}

// Expiring implements eval.Reader.
func (s *Store) Expiring(bounds keyspace.Bounds, start []byte) iter.Seq2[eval.Keyed, error] {
	return s.keyed(tree.Expiries, bounds, start, func(value []byte) (eval.Row, error) {
		r := codec.NewReader(value)
		return eval.Row{Expires: kv.Timestamp(r.Int())}, r.Finish()
	})
}

func (s *Store) keyed(sec tree.Section, bounds keyspace.Bounds, start []byte, parse func([]byte) (eval.Row, error)) iter.Seq2[eval.Keyed, error] {
	if sec == tree.Rows {
		if err := s.DrainFor(bounds.Table); err != nil {
			panic(err)
		}
	}
	return parsePairs(s.latest(bounds, extentFrom(sec, bounds, start)), parse)
}

// treeRows reads rows in order without the buffers, and so without the lock that the event loop needs.
type treeRows struct{ *Store }

func (t treeRows) Within(bounds keyspace.Bounds, start []byte) iter.Seq2[eval.Keyed, error] {
	return parsePairs(t.pairsUnder(writeBuffers{}, extentFrom(tree.Rows, bounds, start), newGapCounter()), eval.ParseRow)
}

// extentFrom begins at a key of the first position.
func extentFrom(sec tree.Section, bounds keyspace.Bounds, start []byte) tree.Extent {
	e := tree.ExtentOf(sec, bounds)
	e.Start = append(e.Start, start...)
	return e
}

func parsePairs(pairs iter.Seq2[pair, error], parse func([]byte) (eval.Row, error)) iter.Seq2[eval.Keyed, error] {
	return func(yield func(eval.Keyed, error) bool) {
		for pair, err := range pairs {
			if err != nil {
				yield(eval.Keyed{}, err)
				return
			}
			row := eval.Keyed{Gap: pair.gap}
			row.Position, row.Key = tree.SplitDataKey(pair.key)
			if !pair.gap {
				row.Row, err = parse(pair.value)
			}
			if !yield(row, tree.Corrupt(err)) {
				return
			}
		}
	}
}

type pair struct {
	key, value []byte
	gap        bool // See eval.Keyed.
}

// pairs yields a copy of each key in e, with its value.
func (s *Store) pairs(e tree.Extent) iter.Seq2[pair, error] {
	return pairsOf(func(visit func(key, value []byte) bool) error { return tree.Walk(s.db, e, visit) })
}

// pairsOf yields a copy of whatever a walk lends.
func pairsOf(each func(visit func(key, value []byte) bool) error) iter.Seq2[pair, error] {
	return func(yield func(pair, error) bool) {
		wanted := true
		err := each(func(key, value []byte) bool {
			wanted = yield(pair{key: bytes.Clone(key), value: bytes.Clone(value)}, nil)
			return wanted
		})
		if err != nil && wanted {
			yield(pair{}, err)
		}
	}
}
