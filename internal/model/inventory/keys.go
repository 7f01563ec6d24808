package inventory

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// The names of rows are part of the stored format; see docs/formats/inventory.md.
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
	rowCart      = "cart/"
	rowDue       = "due/"
	rowHorizon   = "horizon"
	rowOpen      = "open"
	rowSettled   = "settled"
	rowReplaying = "replaying"
)

func homeKey(item, row string) []byte { return []byte("{" + item + "}/" + row) }

// requestKey is outside the prefix of homeKey, so that one scan reads a home's counters and nothing else.
func requestKey(item, requestID string) []byte {
	return []byte("{" + item + "}:request/" + kv.ParseRequestID(requestID).String())
}

func (s Shard) key(row string) []byte { return []byte("{" + s.String() + "}/" + row) }

func (s Shard) itemKey(item, row string) []byte { return s.key("item/" + item + "/" + row) }

func (s Shard) cartKey(id CartID) []byte { return s.key(rowCart + id.name()) }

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

func archiveKey(id CartID) []byte { return []byte(id.String()) }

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

func add(key []byte, by int64) kv.Op { return kv.Op{Kind: kv.Add, Key: key, By: by} }

// take subtracts from a counter, and fails if that has too few. A negative n adds.
func take(key []byte, n int64) kv.Op {
	return kv.Op{Kind: kv.Add, Key: key, By: -n, Guard: kv.Guard{HasMin: true}}
}

// raise moves a counter up to a total, and fails unless it has the known value.
func raise(key []byte, known, total int64) kv.Op {
	assert(known <= total, "a running total never falls")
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

// whileOpen begins a command with the check that its shard is open.
func (s Shard) whileOpen(ops ...kv.Op) []kv.Op {
	return append([]kv.Op{holdsLossEpoch(s.key(rowOpen))}, ops...)
}

// execInShard is exec for a command that begins with whileOpen.
func (c call) execInShard(shard Shard, cmd kv.Command) (kv.Result, error) {
	result, err := c.exec(Carts, cmd)
	if result.Code == kv.ConditionFailed && result.FailedOp == 0 {
		err = errClosed(shard)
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
