package store

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/eval"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
)

// Retry implements eval.Reader.
func (s *Store) Retry(table keyspace.TableID, p keyspace.Position, id kv.RequestID) ([]byte, bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var cleared [eval.Slots]bool
	if h := s.holdings.at(table, p); h != nil {
		for _, b := range h.buffers {
			if b == nil {
				continue
			}
			if record, found := b.findRetry(p, id, cleared); found {
				return record, true, nil
			}
			for slot, at := range b.clearedAt {
				cleared[slot] = cleared[slot] || at > 0
			}
		}
		if id.Dated() && id.Born > h.newest {
			return nil, false, nil
		}
	}
	for slot := range eval.Slots {
		if cleared[slot] {
			continue
		}
		if record, found, err := s.storedRetry(slot, table, p, id); found || err != nil {
			return record, found, err
		}
	}
	return nil, false, nil
}

func (s *Store) storedRetry(slot int, table keyspace.TableID, p keyspace.Position, id kv.RequestID) ([]byte, bool, error) {
	if id.Dated() {
		return s.packedRetry(slot, table, p, id)
	}
	return s.seeker.get(s.db, retrySection(slot), table, p, kv.AppendRequestID(nil, id))
}

func (s *Store) writeRetries(batch *pebble.Batch, bounds keyspace.Bounds, b *buffer) {
	for slot, at := range b.clearedAt {
		for _, sec := range [...]section{retrySection(slot), packSection(slot)} {
			if e := extentOf(sec, bounds); at > 0 {
				batch.DeleteRange(e.start, e.end, nil)
			}
		}
	}
	places := make([]place, 0, len(b.retries))
	for i := range b.retries {
		if b.keeps(i) {
			places = append(places, place{b.retries[i].Position, i})
		}
	}
	sortPlaces(places, cmp.Compare)
	var dated [eval.Slots][]*eval.Retry
	for _, p := range places {
		if retry := &b.retries[p.index]; retry.ID.Dated() {
			dated[retry.slot] = append(dated[retry.slot], &retry.Retry)
		} else {
			s.key = retryKey(s.key[:0], retry.slot, bounds.Table, retry.Position, retry.ID)
			batch.Set(s.key, retry.Record, nil)
		}
	}
	for slot, records := range dated {
		s.writePacks(batch, slot, bounds.Table, records)
	}
}
