package stream

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A receipt says what every range of a copy within some bounds is known to have applied.
type receipt struct {
	bounds keyspace.Bounds
	epoch  fleet.Epoch
	number uint64       // Each range has applied this shipment, or a later one.
	newest kv.Timestamp // No range has a write from an entry of the home's with a later clock.

	changed bool // See rangeTable. It is not stored.
}

// receipts are sorted by table, epoch and position. Those of one epoch never overlap.
type receipts []receipt

// at returns the bounds of a single position.
func at(table keyspace.TableID, p keyspace.Position) keyspace.Bounds {
	return keyspace.Bounds{Table: table, First: p, Last: p}
}

// find returns the indexes, from first up to end, of an epoch's receipts that overlap bounds.
func (rs receipts) find(epoch fleet.Epoch, bounds keyspace.Bounds) (first, end int) {
	first, _ = slices.BinarySearchFunc(rs, bounds, func(r receipt, b keyspace.Bounds) int {
		return cmp.Or(cmp.Compare(r.bounds.Table, b.Table), cmp.Compare(r.epoch, epoch), cmp.Compare(r.bounds.Last, b.First))
	})
	end = first
	for end < len(rs) && rs[end].epoch == epoch && rs[end].bounds.Overlaps(bounds) {
		end++
	}
	return first, end
}

// within returns a copy of an epoch's receipts that overlap bounds.
func (rs receipts) within(epoch fleet.Epoch, bounds keyspace.Bounds) receipts {
	first, end := rs.find(epoch, bounds)
	return slices.Clone(rs[first:end])
}

// highest returns the highest number and the newest clock among an epoch's receipts that overlap bounds.
func (rs receipts) highest(epoch fleet.Epoch, bounds keyspace.Bounds) (top receipt) {
	first, end := rs.find(epoch, bounds)
	for _, r := range rs[first:end] {
		top.number = max(top.number, r.number)
		top.newest = max(top.newest, r.newest)
	}
	return top
}

// add records a range's answer. If the range has split, the other side keeps the old receipt.
func (rs *receipts) add(r receipt) {
	r.newest = max(r.newest, rs.highest(r.epoch, r.bounds).newest)
	first, end := rs.find(r.epoch, r.bounds)
	replacement := []receipt{r}
	if first < end {
		left, right := (*rs)[first], (*rs)[end-1]
		if left.bounds.First < r.bounds.First {
			left.bounds.Last = r.bounds.First - 1
			replacement = []receipt{left, r}
		}
		if right.bounds.Last > r.bounds.Last {
			right.bounds.First = r.bounds.Last + 1
			replacement = append(replacement, right)
		}
	}
	*rs = slices.Replace(*rs, first, end, replacement...)
}

func (rs receipts) encode() (b []byte) {
	for _, r := range rs {
		b = codec.AppendWord(codec.AppendWord(codec.AppendUint(b, r.bounds.Table), r.bounds.First), r.bounds.Last)
		b = codec.AppendInt(codec.AppendUint(codec.AppendUint(b, r.epoch), r.number), r.newest)
	}
	return b
}

func decodeReceipts(b []byte) (rs receipts, err error) {
	in := codec.NewReader(b)
	for in.More() {
		var r receipt
		r.bounds.Table = keyspace.TableID(in.Uint())
		r.bounds.First = keyspace.Position(in.Word())
		r.bounds.Last = keyspace.Position(in.Word())
		r.epoch = fleet.Epoch(in.Uint())
		r.number = in.Uint()
		r.newest = kv.Timestamp(in.Int())
		rs = append(rs, r)
	}
	return rs, in.Err()
}
