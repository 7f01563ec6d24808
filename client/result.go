package client

import (
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/kv"
)

// A Version names the write that made a value. A key's versions only rise,
// even across a delete.
type Version int64

// An Item is what one operation found or left.
//
//	Get, Check  the key as found; Check leaves out the value
//	Put         the new version
//	Add         the new version, and the sum as Value
//	Delete      whether the key was there, as Found
//	Scan        one Item, with its Key, for each key in the page
type Item struct {
	Found   bool
	Key     string // Set only by a scan.
	Value   []byte
	Version Version
	Expires time.Time // Zero for never.
}

// Int returns the value as the number that [Add] sees: 0 if there is none.
func (it Item) Int() (int64, error) {
	if len(it.Value) == 0 {
		return 0, nil
	}
	return strconv.ParseInt(string(it.Value), 10, 64)
}

// A Result is the store's answer to a request.
type Result struct {
	// Item is the first of Items, which is all that a single operation has.
	Item

	// Items has one Item for each operation, or a scan's page. With
	// ErrConditionFailed it has only the key of the operation that failed, as
	// found, with its value if that operation was an add.
	Items []Item

	// FailedOp is the index of that operation.
	FailedOp int

	// More reports that a scan has keys after this page.
	More bool

	// Duplicate reports that the caller's request ID had been used before, and
	// this is the first answer again. That first use may be an attempt of this
	// same call, whose reply was lost.
	Duplicate bool

	// Cell answered, and was the key's home in Epoch.
	Cell  string
	Epoch uint64
}

func resultOf(res *kv.Result, home home) Result {
	out := Result{
		Items: make([]Item, len(res.Items)), FailedOp: res.FailedOp, More: res.More, Duplicate: res.Duplicate,
		Cell: home.cell, Epoch: home.epoch,
	}
	for i, it := range res.Items {
		out.Items[i] = Item{Found: it.Found, Key: string(it.Key), Value: it.Value, Version: Version(it.Version)}
		if it.Expires != 0 {
			out.Items[i].Expires = time.UnixMicro(int64(it.Expires))
		}
	}
	if len(out.Items) > 0 {
		out.Item = out.Items[0]
	}
	return out
}
