package store

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/codec"
	"github.com/cellstone/cellstone/internal/eval"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
)

// A range's outbox is under its first position.
func outboxKey(b keyspace.Bounds, clock kv.Timestamp) []byte {
	return codec.AppendWord(dataKey(nil, sectionOutbox, b.Table, b.First, nil), uint64(clock))
}

func outboxAfter(b keyspace.Bounds, after kv.Timestamp) extent {
	return extent{outboxKey(b, after+1), outboxKey(b, -1)}
}

// Outbox implements eval.Reader.
func (s *Store) Outbox(bounds keyspace.Bounds, after kv.Timestamp) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for pair, err := range s.pairs(outboxAfter(bounds, after)) {
			if !yield(pair.value, err) {
				return
			}
		}
	}
}

func (s *Store) writeOutbox(batch *pebble.Batch, bounds keyspace.Bounds, encoded []byte) {
	if meta := &s.effects.Meta; s.effects.Trim {
		batch.DeleteRange(outboxKey(bounds, 0), outboxKey(bounds, meta.Span.Outbox.Floor+1), nil)
	}
	if s.effects.Ship {
		batch.Set(outboxKey(bounds, s.effects.Meta.Clock), encoded, nil)
	}
}

// copyOutbox gives the right side of a split its own. The batch must be indexed.
func copyOutbox(batch *pebble.Batch, left, right keyspace.Bounds) error {
	return walk(batch, outboxAfter(left, 0), func(_, entry []byte) bool {
		batch.Set(outboxKey(right, eval.ClockOf(entry)), entry, nil)
		return true
	})
}

// Dump implements eval.Reader. A place is a key.
func (s *Store) Dump(bounds keyspace.Bounds, place []byte, size int, into *eval.Effects) (next []byte, err error) {
	for _, e := range extentsOf(bounds) {
		if sec := section(e.start[0]); sec == sectionExpiries || sec == sectionOutbox || bytes.Compare(e.end, place) <= 0 {
			continue
		}
		if bytes.Compare(e.start, place) < 0 {
			e.start = place
		}
		for pair, err := range s.pairs(e) {
			if err != nil || size < 0 {
				return pair.key, err
			}
			size -= len(pair.key) + len(pair.value)
			if err := dumpPair(pair, into); err != nil {
				return nil, corrupt(err)
			}
		}
	}
	return nil, nil
}

func dumpPair(pair pair, into *eval.Effects) error {
	p, key := splitDataKey(pair.key)
	if section(pair.key[0]) == sectionRows {
		row, err := eval.ParseRow(pair.value)
		into.Changes = append(into.Changes, eval.Change{Position: p, Key: key, Row: row})
		return err
	}
	r := codec.NewReader(key)
	into.Retries = append(into.Retries, eval.Retry{Position: p, ID: kv.ReadRequestID(r), Record: pair.value})
	return r.Finish()
}
