package client

import (
	"cmp"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Version names the write that made a value. A key's versions only rise,
// even across a delete.
type Version int64

// An Item is what one operation found or left.
//
//	Get, Check  the key as found; Check leaves out the value
//	Watch       as Check, but a missing key has a version too
//	Expire      the key as found, without its value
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
	// found, with its value.
	Items []Item

	// FailedOp is the index of that operation.
	FailedOp int

	// More reports that a scan may have keys after this page.
	More bool

	// Cursor is where a scan [AcrossTags] goes on, if it has More.
	Cursor Cursor

	// Duplicate reports that the caller's request ID had been used before, and
	// this is the first answer again. That first use may be an attempt of this
	// same call, whose reply was lost.
	Duplicate bool

	// Cell answered. It was the key's home in Epoch, or if Remote, its standby.
	Cell   string
	Epoch  uint64
	Remote bool

	// Lag bounds how far the key's standby is behind, or is [LagUnknown]. It is
	// zero if there is no standby, or if the home served a read that asked for Remote.
	Lag time.Duration

	// Watermark is a Remote read's position in the home's log: it saw every write
	// of Epoch with a version up to this.
	Watermark Version

	id sentID
}

// RequestID returns the ID with which a write was sent: the caller's, or the one that the client made. It is for a caller
// that cannot pass the result on, and must tell its own caller how to ask again. It is empty for a read.
func (r *Result) RequestID() string { return r.id.String() }

// A sentID is a call's request ID. Few callers want its text, so that is made only on demand.
type sentID struct {
	callers string
	made    kv.RequestID
}

func (id sentID) String() string {
	if id.callers != "" || id.made.IsZero() {
		return id.callers
	}
	return id.made.String()
}

// LagUnknown is the Lag of a standby that cannot tell.
const LagUnknown = kv.LagUnknown

// LagMillis returns the lag in whole milliseconds. It rounds up, so that it never
// understates.
func (r *Result) LagMillis() (ms int64, known bool) {
	return (r.Lag + time.Millisecond - 1).Milliseconds(), r.Lag != LagUnknown
}

// A loneItem lets the usual result take one allocation. It has room for any counter.
type loneItem struct {
	items [1]Item
	value [24]byte
}

// resultOf converts the answer to a call of a queue. With copyValues, a value that is kept does not keep its whole frame in memory.
func resultOf(res *kv.Result, from *rangeQueue, copyValues bool) Result {
	var items []Item
	var room []byte
	if copyValues && len(res.Items) == 1 {
		lone := new(loneItem)
		items, room = lone.items[:], lone.value[:0]
	} else {
		items = make([]Item, len(res.Items))
	}
	out := Result{
		Items:     items,
		FailedOp:  res.FailedOp,
		More:      res.More,
		Duplicate: res.Duplicate,
		Cell:      from.cell.name,
		Epoch:     cmp.Or(res.Epoch, from.span.epoch), // A cell that is not part of a fleet states none.
		Remote:    from.remote,
		Lag:       res.Lag,
	}
	if from.remote {
		out.Watermark = Version(res.Clock)
	} else if from.kind == remoteRead {
		out.Lag = 0
	}
	for i, it := range res.Items {
		out.Items[i] = itemOf(it)
		if copyValues && it.Value != nil {
			out.Items[i].Value = append(room, it.Value...)
		}
	}
	out.takeCursor()
	if len(out.Items) > 0 {
		out.Item = out.Items[0]
	}
	return out
}

func itemOf(row kv.Item) Item {
	item := Item{Found: row.Found, Key: string(row.Key), Value: row.Value, Version: Version(row.Version)}
	if row.Expires != 0 {
		item.Expires = time.UnixMicro(int64(row.Expires))
	}
	return item
}
