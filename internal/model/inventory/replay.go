package inventory

import (
	"bytes"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A replay repeats a shard's dropped writes in their order, a page at a time. Nothing needs merging, because the shard has
// been closed since. The row `replaying` says how far it has come, so that any caller can resume it, and none writes a cart
// again, which would repeat that in the change feed. See journal/6321-carts-at-the-peak.md.

// replayAtOnce is how many of a page's commands may be on their way, so that they share their rounds of replication.
const replayAtOnce = 8

// A DroppedWrite is a write that a failover left in the old cell.
type DroppedWrite struct {
	Key, Value []byte
	Deleted    bool
	Expires    kv.Timestamp // Of a customer's key.
}

// AppendDroppedWrite adds a write to those of a page, as they travel.
func AppendDroppedWrite(b []byte, w DroppedWrite) []byte {
	return codec.AppendInt(codec.AppendBool(codec.AppendBytes(codec.AppendBytes(b, w.Key), w.Value), w.Deleted), w.Expires)
}

// ParseDroppedWrites decodes those. They alias b.
func ParseDroppedWrites(b []byte) (writes []DroppedWrite, _ error) {
	r := codec.NewReader(b)
	for r.More() {
		writes = append(writes, DroppedWrite{Key: r.Bytes(), Value: r.Bytes(), Deleted: r.Bool(), Expires: kv.Timestamp(r.Int())})
	}
	return writes, r.Finish()
}

// A DroppedPage has some dropped writes, oldest first. It may include other shards'.
type DroppedPage struct {
	Writes []DroppedWrite
	Next   []byte // The place of the next page. Empty after the last.
	Torn   bool   // The next page may have more writes of a transaction that is in this one.
}

// A Salvage returns a page of the dropped writes of a shard's first failover that began an epoch later than settled. Those of
// later failovers are not needed, because the shard was closed by then. The first page has an empty place, and a place always
// gives the same page.
//
// It must fail unless its pages are whole. A cell that is silent, or that cannot list every delete, has not shown that
// nothing else was dropped.
type Salvage func(d Driver, settled uint64, place []byte) (DroppedPage, error)

// A replayMark is the row `replaying`.
type replayMark struct {
	place   []byte // Of the page that is being written.
	batches int    // How many of that page's have been.
	torn    bool   // The shard has half a transaction, so the rest must follow.
	writes  uint64 // In the pages before.

	// whole says that each of the page's commands has an order together with its customer's keys. A backup may be taken between any
	// two, and its restore can repair the units, but not those keys. Up to protocol 14 a page is divided otherwise.
	whole bool
}

func (m replayMark) encode() []byte {
	b := codec.AppendBytes(codec.AppendUint(codec.AppendBool(codec.AppendUint(nil, m.batches), m.torn), m.writes), m.place)
	if m.whole {
		b = codec.AppendBool(b, true)
	}
	return b
}

func replayMarkIn(row kv.Item) (m replayMark, _ error) {
	if !row.Found {
		return m, nil
	}
	r := codec.NewReader(row.Value)
	m.batches, m.torn, m.writes, m.place = int(r.UintUpTo(1<<30)), r.Bool(), r.Uint(), r.Bytes()
	if m.whole = r.More() && r.Bool(); r.Finish() != nil {
		return m, failf(Damaged, "the row of a replay cannot be decoded")
	}
	return m, nil
}

// replay goes on from a mark, and fetches each page while it writes the one before, unless that one needs it. It returns the row of the last mark.
func (r reopening) replay(settled int64, stillSettled kv.Op, row kv.Item) (kv.Item, error) {
	mark, err := replayMarkIn(row)
	if err != nil {
		return row, err
	}
	page, err := r.salvage(r.Driver, uint64(settled), mark.place)
	for err == nil {
		var next DroppedPage
		var fetchErr error
		fetch, needsNext := len(page.Next) > 0, page.mayLackKeys()
		if needsNext {
			if next, err = r.salvage(r.Driver, uint64(settled), page.Next); err != nil {
				break
			}
		}
		rest := next.Writes
		err = r.each(2, func(c call, i int) (err error) {
			if i == 0 {
				row, err = c.writePage(r.shard, page, rest, stillSettled, row)
			} else if fetch && !needsNext {
				next, fetchErr = r.salvage(c.Driver, uint64(settled), page.Next)
			}
			return err
		})
		if err != nil || !fetch {
			break
		}
		page, err = next, fetchErr
	}
	return row, err
}

// mayLackKeys reports whether the page may end between an order and its customer's last key.
func (p DroppedPage) mayLackKeys() bool {
	if !p.Torn || len(p.Writes) == 0 {
		return false
	}
	last := p.Writes[len(p.Writes)-1].Key
	return DescribesCart(last) || followsItsCart(last)
}

// writePage writes what is left of the page that a mark is in. Each write moves the mark on, and fails if another caller has.
func (c call) writePage(shard Shard, page DroppedPage, rest []DroppedWrite, stillSettled kv.Op, row kv.Item) (kv.Item, error) {
	mark, err := replayMarkIn(row)
	if mark.batches == 0 {
		mark.whole = c.layout.WholeReplays
	}
	all := shard.replayBatches(page, rest, mark.whole)
	isLast := len(page.Next) == 0
	if len(all) == 0 && !isLast {
		all = append(all, nil)
	}
	var commands []kv.Command
	for i := mark.batches; i < len(all) && err == nil; i++ {
		if mark.batches, mark.torn = i+1, i+1 < len(all); !mark.torn && !isLast {
			mark = replayMark{place: page.Next, torn: page.Torn, writes: mark.writes + uint64(len(page.Writes))}
		}
		advance := kv.Op{Kind: kv.Put, Key: shard.key(rowReplaying), If: unchanged(row), Value: mark.encode()}
		commands = append(commands, kv.Command{Ops: slices.Concat([]kv.Op{stillSettled, advance}, all[i])})
		row = kv.Item{Found: true, Value: advance.Value}
	}
	for len(commands) > 0 && err == nil {
		var done int
		done, err = c.writeTogether(commands[:min(len(commands), replayAtOnce)])
		commands = commands[done:]
	}
	return row, err
}

// writeTogether sends commands at once, of which each holds only after the one before. It returns how many have taken effect,
// which is at least one unless it fails. The next has overtaken its predecessor, or has met another caller.
func (c call) writeTogether(commands []kv.Command) (done int, _ error) {
	results := make([]kv.Result, len(commands))
	err := c.each(len(commands), func(c call, i int) (err error) {
		results[i], err = c.exec(Carts, commands[i])
		return err
	})
	for done < len(results) && results[done].Code == kv.OK {
		done++
	}
	return done, mustHold(results[0], err)
}

// followsItsCart reports whether a key may be written after a cart, by the same transaction, and before its customer's last key.
func followsItsCart(key []byte) bool {
	_, row := rowOf(key)
	return isOwnKey(key) || bytes.HasPrefix(row, []byte(rowDue))
}

func isOwnKey(key []byte) bool {
	_, row := rowOf(key)
	return bytes.HasPrefix(row, []byte(rowOwn))
}

// replayBatches divides a page into commands. If they are whole, the last also has the keys with which the rest of the
// writes begin. Their own page writes them again.
func (s Shard) replayBatches(page DroppedPage, rest []DroppedWrite, whole bool) [][]kv.Op {
	size := func(op kv.Op) int { return len(op.Value) / 2 } // A command carries each value only once.
	if !whole {
		return batches(s.replayOps(page.Writes, false), size)
	}
	writes := slices.Clip(page.Writes)
	for i := 0; i < min(len(rest), maxFollowers) && followsItsCart(rest[i].Key); i++ {
		writes = append(writes, rest[i])
	}
	var all [][]kv.Op
	for ops := s.replayOps(writes, true); len(ops) > 0; {
		end := len(batches(ops[:min(len(ops), maxBatchRows)], size)[0])
		for last := min(len(ops), end+maxFollowers); end < last && followsItsCart(ops[end].Key); {
			end++
		}
		all, ops = append(all, ops[:end]), ops[end:]
	}
	return all
}

// maxFollowers is the most that one cart has: the row of its hold, its customer's keys, and their stamp.
const maxFollowers = MaxKeyOps + 2

// replayOps returns the writes that take a shard through a page. It leaves out each that a later one replaces, unless the
// feed shows it: a version of an order, or any other cart's last change. The feed shows no seal and no delete.
// With withAllKeys it leaves out no write of a customer's key.
func (s Shard) replayOps(dropped []DroppedWrite, withAllKeys bool) (ops []kv.Op) {
	prefix := s.key("")
	replaced := map[string]bool{} // False if the key has later writes, none of which the feed shows.
	for _, w := range slices.Backward(dropped) {
		row, ours := bytes.CutPrefix(w.Key, prefix)
		isReplaced, hasLater := replaced[string(row)]
		if !ours || slices.Contains([]string{rowOpen, rowSettled, rowReplaying, rowDurable}, string(row)) {
			continue
		}
		op := kv.Op{Kind: kv.Put, Key: w.Key, Value: w.Value, Until: w.Expires}
		if w.Deleted {
			op = kv.Op{Kind: kv.Delete, Key: w.Key}
		}
		hidden, isOrder := false, false
		if DescribesCart(w.Key) {
			_, record, changed, _ := CartOfChange(w.Key, w.Value)
			hidden, isOrder = w.Deleted || !changed, record.PlacedAt != 0
		}
		if isReplaced && (hidden || !isOrder) && !(withAllKeys && isOwnKey(w.Key)) {
			continue
		}
		if hasLater {
			ops[len(ops)-1].Separate = true // The feed has only the last write of a key in each part of a transaction.
		}
		ops, replaced[string(row)] = append(ops, op), !hidden
	}
	slices.Reverse(ops)
	return ops
}
