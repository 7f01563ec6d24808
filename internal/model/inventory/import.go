package inventory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// An import has so many items on their way, which reaches idleImportRate while a write waits for up to 130 ms.
const importWidth = 4096

// CheckDelivery finds what is wrong with one line of an import.
func CheckDelivery(line Line) error {
	switch err := checkItem(line.Item); {
	case err != nil:
		return err
	case line.Quantity < 0:
		return failf(BadRequest, "an import only adds units, and %q has %d", line.Item, line.Quantity)
	case line.Quantity > MaxStock:
		return errTooMuchStock(line.Item)
	}
	return nil
}

// ImportStock is AddStock for many items, with one request ID. It reports whether an earlier call had that ID. It is no transaction:
// after Unknown, repeat it. The units stay at their homes until a cart asks, since most of a catalogue is never sold in most cells.
func (inv *Inventory) ImportStock(d Driver, lines []Line, requestID string) (duplicate bool, _ error) {
	lines = slices.SortedFunc(slices.Values(lines), func(a, b Line) int { return cmp.Compare(a.Item, b.Item) })
	digest := sha256.New()
	for i, line := range lines {
		if err := CheckDelivery(line); err != nil {
			return false, err
		} else if i > 0 && line.Item == lines[i-1].Item {
			return false, failf(BadRequest, "the import lists %q twice; give one line with the sum", line.Item)
		}
		digest.Write(codec.AppendInt(codec.AppendBytes(nil, line.Item), line.Quantity))
	}
	if requestID == "" {
		return false, failf(BadRequest, "an import needs a request id")
	} else if len(lines) == 0 {
		return false, failf(BadRequest, "an import needs an item")
	}
	c := inv.begin(d)
	if err := c.checkNotRestoring(); err != nil {
		return false, err
	}
	asked := digest.Sum(nil)
	claim := codec.AppendWord(slices.Clip(asked), uint64(c.Wall()))
	first, err := c.claimImport(requestID, claim)
	if err != nil {
		return false, err
	} else if !bytes.HasPrefix(first, asked) { // The items that the first did not name would be added.
		return false, failf(RequestIDReused, "the request id was first used to import other items or units")
	}
	return !bytes.Equal(first, claim), c.addAll(lines, requestID)
}

// claimImport returns the first claim that was made with a request ID.
func (c call) claimImport(requestID string, claim []byte) (first []byte, _ error) {
	op := kv.Op{Kind: kv.Put, Key: importKey(requestID), If: kv.Condition{Test: kv.IfAbsent}, Value: claim, TTL: RequestLifetime}
	var result kv.Result
	var claimed doubt
	err := c.patiently(func() (err error) {
		result, err = c.exec(Items, c.protected(op))
		claimed.note(err)
		return err
	})
	if result.Code == kv.ConditionFailed {
		return result.Items[0].Value, err
	}
	return claim, claimed.qualify(err)
}

// addAll goes on past an item that can never be added. Every repeat would otherwise stop at it, and nothing could add just the rest.
func (c call) addAll(lines []Line, requestID string) error {
	var taken, done atomic.Int64
	var failed atomic.Bool
	unfit := make([]error, len(lines))
	pace := c.newImportPace()
	err := c.each(min(len(lines), importWidth), func(c call, _ int) error {
		for i := taken.Add(1) - 1; i < int64(len(lines)) && !failed.Load(); i = taken.Add(1) - 1 {
			pace.awaitTurn(c)
			r := restock{call: c, item: lines[i].Item, by: lines[i].Quantity, request: requestKey(lines[i].Item, requestID)}
			if err := c.patiently(r.attempt); CodeOf(err) == Overflow || CodeOf(err) == RequestIDReused {
				unfit[i] = err
				continue
			} else if err != nil {
				failed.Store(true)
				return err
			}
			c.inventory.shortages.forget(r.item)
			done.Add(1)
		}
		return nil
	})
	if err != nil {
		return failf(Unknown, "the import stopped after %d of its %d items, and can be repeated with the same request id: %v", done.Load(), len(lines), err)
	}
	return errUnfitItems(slices.DeleteFunc(unfit, func(err error) bool { return err == nil }))
}

// errUnfitItems is Unknown, since every other outcome says that nothing has changed.
func errUnfitItems(unfit []error) error {
	const mostNamed = 20
	if len(unfit) == 0 {
		return nil
	}
	return failf(Unknown, "the import has added every item but %d, which no repeat will add: %v", len(unfit), errors.Join(unfit[:min(len(unfit), mostNamed)]...))
}
