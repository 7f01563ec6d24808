package inventory

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// The names of rows are part of the stored format; see internal/model/inventory/FORMAT.md.
const (
	rowFree = "free" // At a home, and for each item in a shard.

	// At a home.
	rowStocked   = "stocked"
	rowGranted   = "granted/"
	rowReclaimed = "reclaimed/"

	// For each item in a shard.
	rowReceived = "received"
	rowReturned = "returned"

	// In a shard.
	rowItem      = "item/"
	rowCart      = "cart/"
	rowDue       = "due/"
	rowRepairing = "repairing/"
	rowOwn       = "own/"
	rowHorizon   = "horizon"
	rowOpen      = "open"
	rowSettled   = "settled"
	rowReplaying = "replaying"
	rowDurable   = "durable"
	rowFence     = "fence" // It is never written.
	rowProbe     = "probe" // Nor is this, which is only deleted, in a shard or at an item's home.
)

func homeKey(item, row string) []byte { return []byte("{" + item + "}/" + row) }

// requestKey is outside the prefix of homeKey, so that one scan reads a home's counters and nothing else.
func requestKey(item, requestID string) []byte {
	return []byte("{" + item + "}:request/" + kv.ParseRequestID(requestID).String())
}

func importKey(requestID string) []byte {
	return []byte("{" + kv.ParseRequestID(requestID).String() + "}:import")
}

// key joins the parts of a row's name.
func (s Shard) key(parts ...string) []byte {
	size := len(s.Cell) + len("{/00}/")
	for _, part := range parts {
		size += len(part)
	}
	key := append(append(append(make([]byte, 0, size), '{'), s.Cell...), '/')
	key = append(strconv.AppendInt(key, int64(s.Number), 10), "}/"...)
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

func (s Shard) itemKey(item, row string) []byte { return s.key(rowItem, item, "/", row) }

func (s Shard) cartKey(id CartID) []byte { return s.key(rowCart, id.name()) }

// dueKey sorts a shard's holds by their expiry.
func (s Shard) dueKey(id CartID, expires kv.Timestamp) []byte {
	return s.key(fmt.Sprintf("%s%013x/%s", rowDue, int64(expires), id.name()))
}

// cartAt returns the id that ends a cartKey or a dueKey.
func (s Shard) cartAt(key []byte) (CartID, error) {
	text := string(key)
	id, err := ParseCartID(s.Cell + text[strings.LastIndexByte(text, '/'):])
	if err != nil {
		return id, failf(Damaged, "the key %q names no cart", key)
	}
	return id, nil
}

// archiveKey is a cart's id, with the cell and most of the date as its tag. So the carts that one cell began within 65 ms can
// be copied in one command.
func archiveKey(id CartID) []byte {
	const taggedDigits = 9
	name := id.name()
	return []byte("{" + id.Cell + "/" + name[:taggedDigits] + "}" + name[taggedDigits:])
}

// archivedCartAt returns the id in a key of the archive.
func archivedCartAt(key []byte) (CartID, error) {
	tag, rest, _ := strings.Cut(strings.TrimPrefix(string(key), "{"), "}")
	return ParseCartID(tag + rest)
}

func parseShard(text string) (Shard, error) {
	cell, digits, _ := strings.Cut(text, "/")
	number, err := strconv.Atoi(digits)
	if err != nil {
		return Shard{}, failf(Damaged, "%q is not a shard's name", text)
	}
	return Shard{cell, number}, nil
}

// numberIn decodes a counter. A missing one is 0.
func numberIn(row kv.Item) (int64, error) {
	if !row.Found {
		return 0, nil
	}
	n, err := strconv.ParseInt(string(row.Value), 10, 64)
	if err != nil || n < 0 {
		return 0, failf(Damaged, "a counter holds %.40q", row.Value)
	}
	return n, nil
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func get(key []byte) kv.Op { return kv.Op{Kind: kv.Get, Key: key} }

func put(key, value []byte) kv.Op { return kv.Op{Kind: kv.Put, Key: key, Value: value} }

func add(key []byte, by int64) kv.Op { return kv.Op{Kind: kv.Add, Key: key, By: by} }

// take subtracts from a counter, and fails if that has too few. A negative n adds.
func take(key []byte, n int64) kv.Op {
	return kv.Op{Kind: kv.Add, Key: key, By: -n, Guard: kv.Guard{HasMin: true}}
}

// raise moves a counter up to a total, and fails unless it has the known value.
func raise(key []byte, known, total int64) kv.Op {
	assert(known <= total, "a running total never falls")
	return replace(key, known, total)
}

// replace sets a counter, and fails unless it has the known value.
func replace(key []byte, known, total int64) kv.Op {
	return kv.Op{Kind: kv.Add, Key: key, By: total - known, Guard: kv.Guard{HasMin: true, Min: total, HasMax: true, Max: total}}
}

// unchanged is the condition that a row is as it was found. It compares values, since a replay gives a row a new version.
func unchanged(row kv.Item) kv.Condition {
	if !row.Found {
		return kv.Condition{Test: kv.IfAbsent}
	}
	return kv.Condition{Test: kv.IfValue, Value: row.Value}
}

func holdsLossEpoch(key []byte) kv.Op {
	return kv.Op{Kind: kv.Check, Key: key, If: kv.Condition{Test: kv.IfLossEpoch}}
}

func (s Shard) isOpen() kv.Op { return holdsLossEpoch(s.key(rowOpen)) }

// whileOpen begins a command with the check that its shard is open.
func (s Shard) whileOpen(ops ...kv.Op) []kv.Op {
	return append([]kv.Op{s.isOpen()}, ops...)
}

// execInShard is exec for a command that begins with whileOpen.
func (c call) execInShard(shard Shard, cmd kv.Command) (kv.Result, error) {
	result, err := c.exec(Carts, cmd)
	if result.Code == kv.ConditionFailed && result.FailedOp == 0 {
		err = c.layout.errClosed(shard)
		if len(result.Items) > 0 && isRepairMark(result.Items[0]) {
			err = errInRepair(shard)
		}
	}
	return result, err
}

// mustHold turns a failed condition into a reason to try again.
func mustHold(result kv.Result, err error) error {
	if err == nil && result.Code == kv.ConditionFailed {
		return errChanged
	}
	return err
}
