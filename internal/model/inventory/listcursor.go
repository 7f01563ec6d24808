package inventory

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A listCursor is how far a listing has come.
type listCursor struct {
	shard    Shard  // Zero once it has reached the archive.
	after    []byte // The name of a cart in the shard, or a key of the archive.
	position keyspace.Position

	gaps map[Shard][]gap

	// seen has the carts within the gaps that their shards still had: old holds, and those on their way to the archive.
	// So it does not grow with the archive.
	seen map[uint64]bool
}

// A gap is a run of a shard's ids that its horizon had reached by the time that they were listed. A shard has one, from its
// first id, unless its horizon overtakes a slow listing.
type gap struct {
	after   string // The name of a cart.
	through kv.Timestamp
}

// noteGap is told the latest date that the page after the cursor may lack.
func (c *listCursor) noteGap(through kv.Timestamp) {
	from, _ := ParseCartID(c.shard.Cell + "/" + string(c.after)) // Before the first page, its date is zero.
	switch gaps := c.gaps[c.shard]; {
	case through == 0 || through < from.Born:
	case len(gaps) > 0 && gaps[len(gaps)-1].through >= from.Born:
		gaps[len(gaps)-1].through = through
	default:
		c.addGap(c.shard, gap{string(c.after), through})
	}
}

func (c *listCursor) addGap(shard Shard, g gap) {
	if c.gaps == nil {
		c.gaps = map[Shard][]gap{}
	}
	c.gaps[shard] = append(c.gaps[shard], g)
}

func digestOfID(id CartID) uint64 { return digestOfText([]byte(id.String())) }

func (c *listCursor) remember(id CartID) { c.addSeen(digestOfID(id)) }

func (c *listCursor) addSeen(digest uint64) {
	if c.seen == nil {
		c.seen = map[uint64]bool{}
	}
	c.seen[digest] = true
}

func (c *listCursor) isLeftToArchive(cart ListedCart) bool {
	inGap := slices.ContainsFunc(c.gaps[cart.Shard], func(g gap) bool { return cart.ID.Born <= g.through && (g.after == "" || cart.ID.name() > g.after) })
	return inGap && (len(c.seen) == 0 || !c.seen[digestOfID(cart.ID)])
}

const listCursorFormat = 3 // Those of scans and feeds have 1 and 2.

// checksum seeds that of a cursor, which then serves no other filter.
func (f Filter) checksum() uint32 {
	b := codec.AppendInt(codec.AppendInt(codec.AppendUint(nil, f.State), f.Since), f.Until)
	if f.Customer != nil {
		b = append(b, *f.Customer...)
	}
	return codec.Checksum(0, b)
}

func appendShard(b []byte, s Shard) []byte {
	return codec.AppendUint(codec.AppendBytes(b, s.Cell), s.Number)
}

func readShardName(r *codec.Reader) Shard {
	return Shard{string(r.Bytes()), int(r.UintUpTo(MaxShardsPerCell))}
}

func (c *listCursor) encode(filter Filter) string {
	b := codec.AppendWord(codec.AppendBytes(appendShard([]byte{listCursorFormat}, c.shard), c.after), c.position)
	b = codec.AppendUint(b, len(c.seen))
	for _, digest := range slices.Sorted(maps.Keys(c.seen)) {
		b = codec.AppendWord(b, digest)
	}
	for _, shard := range slices.SortedFunc(maps.Keys(c.gaps), compareShards) {
		for _, g := range c.gaps[shard] {
			b = codec.AppendInt(codec.AppendBytes(appendShard(b, shard), g.after), g.through)
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, codec.Checksum(filter.checksum(), b)))
}

var errBadListCursor = failf(BadRequest, "the cursor is not one that a listing of carts gave, or that had another filter, or it is cut short")

func parseListCursor(text string, filter Filter) (c listCursor, _ error) {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(b) <= 1+crc32.Size {
		return c, errBadListCursor
	}
	r := codec.NewReader(b[1 : len(b)-crc32.Size])
	c.shard, c.after, c.position = readShardName(r), r.Bytes(), keyspace.Position(r.Word())
	for range r.Count(8) {
		c.addSeen(r.Word())
	}
	for r.More() {
		c.addGap(readShardName(r), gap{string(r.Bytes()), kv.Timestamp(r.Int())})
	}
	if r.Err() != nil || c.encode(filter) != text {
		return c, errBadListCursor
	}
	return c, nil
}
