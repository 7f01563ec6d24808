package inventory

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	record := golden.Full[Record]()
	record.State = Placed // A hold cannot be sealed.
	record.Version = record.PlacedAt + record.replaced
	record.Returned, record.Scrapped = []Line{{record.Lines[0].Item, 2}}, []Line{{record.Lines[0].Item, 1}}
	plain := record
	plain.owner = 0
	golden.Sample(f, "cart", plain, (*Record).encode, DecodeRecord)
	f.Linef("cart with an owner: %x", record.encode())

	id := CartID{Cell: "east", Born: 0x663a1f0c2b000, Random: 0x5e0c41d2a97b3f68}
	shard, err := Layout{Cells: []string{"east"}, ShardsPerCell: 6}.ShardOf(id)
	if err != nil {
		t.Fatal(err)
	}
	golden.Sample(f, "key of a cart", id, func(id *CartID) []byte { return shard.cartKey(*id) }, shard.cartAt)
	golden.Sample(f, "key in the archive", id, func(id *CartID) []byte { return archiveKey(*id) }, archivedCartAt)
	f.Linef("tables: %s %s %s", Items.Name("shop"), Carts.Name("shop"), Archive.Name("shop"))
	for _, key := range [][]byte{
		homeKey("hat", rowStocked), homeKey("hat", rowFree), requestKey("hat", "delivery-1"), importKey("delivery-1"),
		homeKey("hat", rowGranted+shard.String()), homeKey("hat", rowReclaimed+shard.String()),
		shard.itemKey("hat", rowReceived), shard.itemKey("hat", rowReturned), shard.dueKey(id, 255),
		shard.key(rowRepairing, "hat"), shard.key(rowHorizon), shard.key(rowOpen), shard.key(rowSettled), shard.key(rowReplaying),
		shard.key(rowDurable), shard.stampKey("customer-1"),
	} {
		f.Linef("key: %s", key)
	}

	mark := golden.Full[replayMark]()
	f.Linef("a whole replay's mark: %x", mark.encode())
	mark.whole = false
	golden.Sample(f, "a replay's mark", mark, (*replayMark).encode,
		func(b []byte) (replayMark, error) { return replayMarkIn(kv.Item{Found: true, Value: b}) })
	golden.Sample(f, "dropped writes", []DroppedWrite{golden.Full[DroppedWrite]()}, func(writes *[]DroppedWrite) (b []byte) {
		for _, w := range *writes {
			b = AppendDroppedWrite(b, w)
		}
		return b
	}, ParseDroppedWrites)

	cursor := listCursor{shard: shard, after: []byte(id.name()), position: 7}
	cursor.addSeen(digestOfID(id))
	cursor.addGap(shard, gap{id.name(), id.Born})
	f.Linef("a listing's cursor: %s", cursor.encode(Filter{State: Placed, Since: 1, Until: 2, Customer: new("customer-1")}))
}
