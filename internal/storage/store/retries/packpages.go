package retries

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// DumpPacks adds a section's records to a page, from a place on, until they have used up its room. A place among packs is a
// stripe and a recordKey. It returns the next, or nil at the end of the section.
func (k *Keeper) DumpPacks(sec tree.Section, bounds keyspace.Bounds, place []byte, room *int, into *eval.Effects) (next []byte, err error) {
	slot := int(sec - tree.Packs)
	from := bounds.First &^ StripeMask
	since := firstRecordKey
	if len(place) == tree.DataPrefixSize+recordKeySize && tree.Section(place[0]) == sec {
		if stripe, key := tree.SplitDataKey(place); stripe >= from {
			from = stripe
			since = parseRecordKey(key)
		}
	}
	// One iterator serves the whole page. That may be hundreds of stripes, with a record in each.
	var it *pebble.Iterator
	defer k.Files.Pin(func() {
		it, err = openPacks(k.config.DB, slot, keyspace.Bounds{Table: bounds.Table, First: from, Last: bounds.Last | StripeMask})
	})()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, tree.Classify(it.Close())) }()
	for {
		stripe, found, err := firstStripe(it, slot, keyspace.Bounds{Table: bounds.Table, First: from, Last: bounds.Last})
		if !found {
			return nil, err
		}
		if stripe.First != from {
			from, since = stripe.First, firstRecordKey
		}
		if *room < 0 {
			return since.append(tree.DataKey(nil, sec, bounds.Table, from, nil)), nil
		}
		stripe.First, stripe.Last = max(stripe.First, bounds.First), min(stripe.Last, bounds.Last)
		records, until, err := k.stripeRecords(it, slot, stripe, since, *room)
		for _, r := range records {
			into.Retries, *room = append(into.Retries, r), *room-recordSize(r)
		}
		switch {
		case err != nil || until == endRecordKey && stripe.Last == bounds.Last:
			return nil, err
		case until == endRecordKey:
			from, since = stripe.Last+1, firstRecordKey
		default:
			since = until
		}
	}
}

// firstStripe returns the first stripe in which a pack starts within bounds.
func firstStripe(it *pebble.Iterator, slot int, bounds keyspace.Bounds) (stripe keyspace.Bounds, found bool, err error) {
	err = visitPacks(it, slot, bounds, math.MinInt64, func(p pack, _ *pebble.Iterator) (bool, error) {
		stripe, found = stripeOf(bounds.Table, p.first), true
		return false, nil
	})
	return stripe, found && err == nil, err
}

// A recordKey orders the dedup records of a stripe for Dump. Any number of requests can share a time of creation,
// and each record can be megabytes, so a page must be able to end between two records of the same time.
type recordKey struct {
	id       kv.RequestID
	position keyspace.Position
}

const recordKeySize = 4 * 8

// These two come before and after the key of every record.
var (
	firstRecordKey = recordKey{id: kv.RequestID{Born: math.MinInt64}}
	endRecordKey   = recordKey{id: kv.RequestID{Born: math.MaxInt64}}
)

func keyOfRecord(r eval.Retry) recordKey { return recordKey{id: r.ID, position: r.Position} }

func (k recordKey) compare(other recordKey) int {
	return cmp.Or(
		cmp.Compare(k.id.Born, other.id.Born),
		cmp.Compare(k.id.Session, other.id.Session),
		cmp.Compare(k.id.Seq, other.id.Seq),
		cmp.Compare(k.position, other.position),
	)
}

func (k recordKey) append(b []byte) []byte {
	for _, word := range [...]uint64{ordered(k.id.Born), k.id.Session, k.id.Seq, uint64(k.position)} {
		b = codec.AppendWord(b, word)
	}
	return b
}

func parseRecordKey(b []byte) recordKey {
	r := codec.NewReader(b)
	id := kv.RequestID{Born: unsigned(r.Word()), Session: r.Word(), Seq: r.Word()}
	return recordKey{id: id, position: keyspace.Position(r.Word())}
}

// stripeRecords returns the stripe's records within bounds whose keys are in [since, until). It chooses until so that
// only the last record takes them past size. That is the same page on any replica, however it has packed them.
func (k *Keeper) stripeRecords(
	it *pebble.Iterator, slot int, bounds keyspace.Bounds, since recordKey, size int,
) (records []eval.Retry, until recordKey, err error) {
	type found struct {
		pack
		key []byte
	}
	var packs []found
	stripe := stripeOf(bounds.Table, bounds.First)
	err = visitPacks(it, slot, stripe, since.id.Born, func(p pack, it *pebble.Iterator) (bool, error) {
		packs = append(packs, found{p, bytes.Clone(it.Key())})
		return true, nil
	})
	slices.SortStableFunc(packs, func(a, b found) int { return cmp.Compare(a.oldest, b.oldest) })
	until = endRecordKey
	gathered := 0
	for i := 0; i < len(packs) && err == nil && packs[i].oldest <= until.id.Born; i++ {
		if !it.SeekGE(packs[i].key) { // It saw that key, so only an error can hide it.
			return nil, until, tree.Classify(it.Error())
		}
		err = tree.Classify(k.unpackAt(it, func(r eval.Retry) {
			key := keyOfRecord(r)
			if key.compare(since) >= 0 && key.compare(until) < 0 && bounds.Contains(bounds.Table, r.Position) {
				r.Record = bytes.Clone(r.Record)
				records = append(records, r)
				gathered += recordSize(r)
			}
		}))
		if gathered > size {
			records, until = earliest(records, until, size)
			gathered = size / 2 // So that they are not sorted again after every pack.
		}
	}
	records, until = earliest(records, until, size)
	return records, until, err
}

// earliest sorts records, and drops all that follow the one that takes them past size. It returns the key of the first
// that it dropped, or else until. A standby can hold a record twice, and a page needs it only once.
func earliest(records []eval.Retry, until recordKey, size int) ([]eval.Retry, recordKey) {
	compare := func(a, b eval.Retry) int { return keyOfRecord(a).compare(keyOfRecord(b)) }
	slices.SortStableFunc(records, compare)
	records = slices.CompactFunc(records, func(a, b eval.Retry) bool { return compare(a, b) == 0 })
	for i, r := range records {
		if size < 0 && i > 0 {
			return records[:i], keyOfRecord(r)
		}
		size -= recordSize(r)
	}
	return records, until
}

func recordSize(r eval.Retry) int { return len(r.Record) + 32 }
