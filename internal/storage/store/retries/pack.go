package retries

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Nearly every write leaves a retry record, and hardly any is ever read. So those
// of dated IDs go into the tree a hundred or so to a key. A pack is the records of
// one spill within one stripe of positions, and its key says which positions and
// births it may hold. No pack reaches out of its range. Its records are the key's value, or are in a retry file.
//
// Replicas spill at different moments, so their packs differ, though not their records.
type pack struct {
	first, last    keyspace.Position
	oldest, newest kv.Timestamp
}

const (
	// StripeMask divides a table into 4,096 stripes. A lookup reads the keys of one, and a split cuts one.
	StripeMask = keyspace.Position(math.MaxUint64 >> 12)

	// PackSize is where a pack ends, even within a stripe.
	PackSize = 16 << 10

	packKeySize = tree.DataPrefixSize + 4*8
)

// stripeOf returns the bounds of a position's stripe.
func stripeOf(table keyspace.TableID, p keyspace.Position) keyspace.Bounds {
	return keyspace.Bounds{Table: table, First: p &^ StripeMask, Last: p | StripeMask}
}

func parsePack(key []byte) (pack, error) {
	if len(key) < packKeySize {
		return pack{}, tree.Corrupt(errors.New("a pack's key is of the wrong size"))
	}
	first, rest := tree.SplitDataKey(key)
	r := codec.NewReader(rest)
	return pack{first: first, newest: unsigned(r.Word()), oldest: unsigned(r.Word()), last: keyspace.Position(r.Word())}, nil
}

// A client may claim any birth, so words keep the order of negative ones too.
func ordered(t kv.Timestamp) uint64  { return uint64(t) ^ 1<<63 }
func unsigned(w uint64) kv.Timestamp { return kv.Timestamp(w ^ 1<<63) }

// packing is what the packers of one batch share.
type packing struct {
	key, value []byte // Scratch.
	index      uint64 // That of the spill's last entry,
	packs      uint64 // and how many packs it has.
}

// writePacks puts the packs of a large spill in a file, if there is space for one.
func (k *Keeper) writePacks(batch *pebble.Batch, spills []Spill, size int) error {
	if size >= k.config.BulkSize && k.config.HasRoom(uint64(size)) {
		file, keys := k.Files.NewWriter(), new(pebble.Batch)
		k.pack(spills, func(key, records []byte) { keys.Set(file.Add(records).Append(key), nil, nil) })
		if err := file.Finish(); !retryfile.IsNoSpace(err) {
			return errors.Join(err, batch.Apply(keys, nil))
		}
	}
	k.pack(spills, func(key, records []byte) { batch.Set(key, records, nil) })
	return nil
}

func (k *Keeper) pack(spills []Spill, write func(key, records []byte)) {
	for i := range spills {
		k.packing.index, k.packing.packs = spills[i].Index, 0
		for slot, records := range spills[i].Dated {
			packs := packer{packing: &k.packing, write: write, slot: slot, table: spills[i].Bounds.Table}
			for retry := range records.All {
				packs.add(retry)
			}
			packs.finish()
		}
	}
}

// A packer makes packs of the records of one slot, which it is given in order of position.
type packer struct {
	*packing
	write func(key, records []byte) // It is lent both.
	slot  int
	table keyspace.TableID

	open bool
	pack
}

func (p *packer) add(r eval.Retry) {
	if !p.open || r.Position > p.first|StripeMask || len(p.value) >= PackSize {
		p.finish()
		p.open, p.pack, p.value = true, pack{first: r.Position, oldest: r.ID.Born, newest: r.ID.Born}, p.value[:0]
	}
	p.last, p.oldest, p.newest = r.Position, min(p.oldest, r.ID.Born), max(p.newest, r.ID.Born)
	p.value = eval.AppendRetry(p.value, &r)
}

// finish writes the open pack, if there is one.
func (p *packer) finish() {
	if !p.open {
		return
	}
	const withRef = 2 * packKeySize
	p.key = tree.DataKey(slices.Grow(p.key[:0], withRef), tree.PackSection(p.slot), p.table, p.first, nil)
	for _, word := range [...]uint64{ordered(p.newest), ordered(p.oldest), uint64(p.last), p.name()} {
		p.key = codec.AppendWord(p.key, word)
	}
	p.write(p.key, p.value)
	p.open = false
}

// name tells apart packs whose keys would be equal. A backfilled standby can get
// a record twice, and every replica must keep both, wherever its spills fell.
func (p *packing) name() uint64 {
	p.packs++
	return xxhash.Sum64(p.value) + p.index + (p.packs-1)<<40
}

// unpack lends each record of a pack to visit.
func unpack(value []byte, visit func(eval.Retry)) error {
	r := codec.NewReader(value)
	for r.More() {
		if retry := eval.ReadRetry(r); r.Err() == nil {
			visit(retry)
		}
	}
	return tree.Corrupt(r.Err())
}

// eachPack visits the packs that start within bounds and may hold a birth from
// since on, until visit returns false. It reads a pack's value only if asked to.
func eachPack(r pebble.Reader, slot int, bounds keyspace.Bounds, since kv.Timestamp, visit func(pack, *pebble.Iterator) (bool, error)) error {
	it, err := openPacks(r, slot, bounds)
	if err != nil {
		return err
	}
	return errors.Join(visitPacks(it, slot, bounds, since, visit), tree.Classify(it.Close()))
}

func openPacks(r pebble.Reader, slot int, bounds keyspace.Bounds) (*pebble.Iterator, error) {
	e := tree.ExtentOf(tree.PackSection(slot), bounds)
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: e.Start, UpperBound: e.End})
	return it, tree.Classify(err)
}

// visitPacks is eachPack through an iterator that is open, and covers bounds.
func visitPacks(it *pebble.Iterator, slot int, bounds keyspace.Bounds, since kv.Timestamp, visit func(pack, *pebble.Iterator) (bool, error)) (err error) {
	e := tree.ExtentOf(tree.PackSection(slot), bounds)
	var p, previous pack
	for more := it.SeekGE(e.Start); more && err == nil && bytes.Compare(it.Key(), e.End) < 0; previous = p {
		switch p, err = parsePack(it.Key()); {
		case err != nil:
		case p.newest >= since:
			more, err = visit(p, it)
			more = more && it.Next()
		case p.first == previous.first: // A hot tag has thousands of its own.
			more = it.SeekGE(codec.AppendWord(tree.DataKey(nil, tree.PackSection(slot), bounds.Table, p.first, nil), ordered(since)))
		default:
			more = it.Next()
		}
	}
	return tree.Classify(errors.Join(err, it.Error()))
}

func (k *Keeper) unpackAt(it *pebble.Iterator, visit func(eval.Retry)) error {
	value, err := it.ValueAndErr()
	if err == nil {
		_, value, err = k.LoadPack(it.Key(), value)
	}
	if err != nil {
		return err
	}
	return unpack(value, visit)
}

func (k *Keeper) packedRetry(f *Finder, slot int, table keyspace.TableID, at keyspace.Position, id kv.RequestID) (record []byte, found bool, err error) {
	stripe := stripeOf(table, at)
	stripe.Last = at
	packs, err := f.packsOf(k.config.DB, slot)
	if err != nil {
		return nil, false, err
	}
	err = visitPacks(packs, slot, stripe, id.Born, func(p pack, it *pebble.Iterator) (_ bool, err error) {
		if p.oldest <= id.Born && at <= p.last {
			err = k.unpackAt(it, func(r eval.Retry) {
				if r.Position == at && r.ID == id {
					record, found = bytes.Clone(r.Record), true
				}
			})
		}
		return !found, err
	})
	if err != nil {
		return nil, false, errors.Join(err, tree.Classify(f.Close()))
	}
	return record, found, nil
}

// CutPacks gives the right side of a split its records. The batch must be indexed.
func (k *Keeper) CutPacks(batch *pebble.Batch, left keyspace.Bounds) error {
	stripe := stripeOf(left.Table, left.Last)
	stripe.First, stripe.Last = max(stripe.First, left.First), left.Last
	set := func(key, records []byte) { batch.Set(key, records, nil) }
	for slot := range eval.Slots {
		err := eachPack(batch, slot, stripe, math.MinInt64, func(p pack, it *pebble.Iterator) (bool, error) {
			if p.last <= left.Last {
				return true, nil
			}
			var kept []byte
			moved := packer{packing: &k.packing, write: set, slot: slot, table: left.Table}
			err := k.unpackAt(it, func(r eval.Retry) {
				if r.Position > left.Last {
					moved.add(r)
				} else {
					kept = eval.AppendRetry(kept, &r)
				}
			})
			moved.finish()
			batch.Delete(it.Key(), nil)
			return true, errors.Join(err, batch.Set(it.Key()[:packKeySize], kept, nil)) // Its key may claim too much.
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// SumOfPack is the same for the same records, however they are packed.
func SumOfPack(key, value []byte, within keyspace.Bounds) (sum uint64) {
	var scratch []byte
	if unpack(value, func(r eval.Retry) {
		if within.Contains(within.Table, r.Position) {
			scratch = eval.AppendRetry(append(scratch[:0], key[0]), &r)
			sum += xxhash.Sum64(scratch)
		}
	}) != nil {
		return xxhash.Sum64(value) // No sound replica will agree.
	}
	return sum
}
