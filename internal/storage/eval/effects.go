package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Row is what a key holds.
type Row struct {
	Value   []byte
	Version kv.Version
	Expires kv.Timestamp // Zero for never.

	// Carried says that the key has existed ever since an earlier epoch than the one that wrote this version. A salvage
	// needs it to tell a key that a failover brought back from a new one. See Evaluator.isInherited.
	Carried bool
}

func (r Row) expiredAt(now kv.Timestamp) bool { return r.Expires != 0 && r.Expires <= now }

// A Change sets or removes one key.
type Change struct {
	Position keyspace.Position
	Key      []byte
	Row      Row // Only its Version, if Deleted.
	Deleted  bool

	// WasExpiring says that the row being replaced had an expiry, so that a
	// replica can keep its index of expiries without reading anything.
	WasExpiring bool

	// Superseded says that a later change in the same entry replaces this one. It
	// is there only so that a failover's salvage can list it.
	Superseded bool

	// Swept says that the sweep made this deletion, to free the space of an expired row. No client asked for it, so a
	// failover's salvage leaves it out.
	Swept bool
}

const (
	changeDeleted = 1 << iota
	changeWasExpiring
	changeSuperseded
	changeSwept
	changeCarried
	changeBorrows // See borrowed.go.
	changeFlags   = 1<<iota - 1
)

const (
	effectsClearSlot = 1 << iota
	effectsShip
	effectsTrim
	effectsDropKept
	effectsHaveKept
	effectsClearOwnIDSlot
	effectsHaveLasting // Each record of an undated ID is followed by whether it is Lasting.
	effectsClearFirstDeletes
	effectsClearSecondDeletes
	effectsLogDeletes // DeleteLogEffects.Gone comes last.
	effectsFlags      = 1<<iota - 1
)

// A Retry is the record of one answered write.
type Retry struct {
	Position keyspace.Position
	ID       kv.RequestID
	Record   []byte
	Lasting  bool // It is kept for Limits.OwnIDWindow. Its ID is undated.
}

// Meta is a range's replicated state, other than its rows and retry records.
type Meta struct {
	// Clock orders writes, and rises with every entry. Clients and streams can push
	// it ahead of Time, so keys expire by Time, which is this range's own.
	Clock kv.Timestamp
	Time  kv.Timestamp

	NextExpiry kv.Timestamp // When a sweep would next find work; zero for never.
	Window     Window
	Span       Span
}

// Effects are what one batch of commands did. They are the body of a log
// entry, and a replica applies them blindly: first what they clear or drop, then the rest.
type Effects struct {
	Meta      Meta // After the batch.
	ClearSlot bool // Empty Meta.Window.Slot, which has just been reused.
	Ship      bool // Keep these effects in the backlog, under Meta.Clock.
	Trim      bool // Drop from the backlog all up to its floor.
	Changes   []Change
	Retries   []Retry // Meta.Window.SlotFor says where they go.

	ClearOwnIDSlot bool // As ClearSlot, for the records that are Lasting.

	DropKept bool     // The cut has ended.
	Kept     []Change // Rows as they were at Meta.Span.Cut.

	DeleteLog DeleteLogEffects
}

// AppendRow appends the encoding of a row. It must come last in its buffer.
func AppendRow(b []byte, row Row) []byte {
	if row.Carried {
		row.Version = -row.Version
	}
	return append(codec.AppendInt(codec.AppendInt(b, row.Version), row.Expires), row.Value...)
}

// ParseRow decodes a row. Its value aliases b.
func ParseRow(b []byte) (Row, error) {
	r := codec.NewReader(b)
	row := Row{Version: kv.Version(r.Int()), Expires: kv.Timestamp(r.Int()), Value: r.Rest()}
	if row.Version < 0 {
		row.Version, row.Carried = -row.Version, true
	}
	return row, r.Err()
}

// AppendRetry appends the encoding of a retry record.
func AppendRetry(b []byte, retry *Retry) []byte {
	return codec.AppendBytes(kv.AppendRequestID(codec.AppendWord(b, retry.Position), retry.ID), retry.Record)
}

// ReadRetry decodes a retry record, which aliases the input. Only its entry says whether it is Lasting.
func ReadRetry(r *codec.Reader) Retry {
	return Retry{Position: keyspace.Position(r.Word()), ID: kv.ReadRequestID(r), Record: r.Bytes()}
}

// AppendMeta appends the encoding of m.
func AppendMeta(b []byte, m Meta) []byte {
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, m.Clock), m.Clock-m.Time), m.NextExpiry)
	return appendSpan(appendWindow(b, &m.Window), &m.Span)
}

// ReadMeta decodes a Meta. Encoded effects start with theirs.
func ReadMeta(r *codec.Reader) Meta {
	m := Meta{Clock: kv.Timestamp(r.Int())}
	m.Time, m.NextExpiry = m.Clock-kv.Timestamp(r.Int()), kv.Timestamp(r.Int())
	m.Window = readWindow(r)
	m.Span = readSpan(r)
	return m
}

// AppendEffects appends the encoding of e.
func AppendEffects(b []byte, e *Effects) []byte {
	if plain := e.appendWith(b, false); len(plain)-len(b) <= MaxEntrySize {
		return plain
	}
	return e.appendWith(b, true)
}

func (e *Effects) appendWith(b []byte, loans bool) []byte {
	haveLasting := slices.ContainsFunc(e.Retries, func(r Retry) bool { return r.Lasting })
	b = codec.AppendUint(AppendMeta(b, e.Meta), codec.Flag(e.ClearSlot, effectsClearSlot)|codec.Flag(e.Ship, effectsShip)|codec.Flag(e.Trim, effectsTrim)|
		codec.Flag(e.DropKept, effectsDropKept)|codec.Flag(len(e.Kept) > 0, effectsHaveKept)|
		codec.Flag(e.ClearOwnIDSlot, effectsClearOwnIDSlot)|codec.Flag(haveLasting, effectsHaveLasting)|
		codec.Flag(e.DeleteLog.Clear[0], effectsClearFirstDeletes)|codec.Flag(e.DeleteLog.Clear[1], effectsClearSecondDeletes)|
		codec.Flag(e.DeleteLog.Add, effectsLogDeletes))
	if loans {
		b = e.appendBorrowing(b, e.Changes)
	} else {
		b = e.appendChanges(b, e.Changes)
	}
	b = codec.AppendUint(b, len(e.Retries))
	for i := range e.Retries {
		retry := &e.Retries[i]
		b = AppendRetry(b, retry)
		if haveLasting && !retry.ID.Dated() {
			b = codec.AppendBool(b, retry.Lasting)
		}
	}
	if len(e.Kept) > 0 {
		b = e.appendChanges(b, e.Kept)
	}
	if e.DeleteLog.Add {
		b = e.appendChanges(b, e.DeleteLog.Gone)
	}
	return b
}

func (e *Effects) appendChanges(b []byte, changes []Change) []byte {
	b = codec.AppendUint(b, len(changes))
	for i := range changes {
		b = codec.AppendBytes(e.appendChangeHead(b, &changes[i], 0), changes[i].Row.Value)
	}
	return b
}

// appendChangeHead appends all of a change but its value, with some more flags.
func (e *Effects) appendChangeHead(b []byte, c *Change, flags uint64) []byte {
	b = codec.AppendBytes(codec.AppendWord(b, c.Position), c.Key)
	b = codec.AppendUint(b, flags|codec.Flag(c.Deleted, changeDeleted)|codec.Flag(c.WasExpiring, changeWasExpiring)|
		codec.Flag(c.Superseded, changeSuperseded)|codec.Flag(c.Swept, changeSwept)|codec.Flag(c.Row.Carried, changeCarried))
	return codec.AppendInt(codec.AppendInt(b, e.Meta.Clock-c.Row.Version), c.Row.Expires)
}

const smallestItem = 8

// Parse decodes b into e, reusing e's lists. Keys and values alias b.
func (e *Effects) Parse(b []byte) error { return e.ParseWithOffsets(b, func(int) {}) }

// ParseWithOffsets is Parse, and tells found where in b each of the Changes begins, and then each of the Retries.
func (e *Effects) ParseWithOffsets(b []byte, found func(offset int)) error {
	r := codec.NewReader(b)
	e.Meta = ReadMeta(r)
	flags := r.UintUpTo(effectsFlags)
	e.ClearSlot, e.Ship, e.Trim = flags&effectsClearSlot != 0, flags&effectsShip != 0, flags&effectsTrim != 0
	count := r.Count(smallestItem)
	e.Changes = slices.Grow(e.Changes[:0], count)
	for range count {
		found(len(b) - r.Len())
		e.Changes = append(e.Changes, ReadChange(r, e.Meta.Clock))
	}
	count = r.Count(smallestItem)
	e.Retries = slices.Grow(e.Retries[:0], count)
	for range count {
		found(len(b) - r.Len())
		retry := ReadRetry(r)
		retry.Lasting = flags&effectsHaveLasting != 0 && !retry.ID.Dated() && r.Bool()
		e.Retries = append(e.Retries, retry)
	}
	e.ClearOwnIDSlot = flags&effectsClearOwnIDSlot != 0
	if e.DropKept, e.Kept = flags&effectsDropKept != 0, nil; flags&effectsHaveKept != 0 {
		e.Kept = e.readRows(r)
	}
	e.DeleteLog = DeleteLogEffects{Clear: [...]bool{flags&effectsClearFirstDeletes != 0, flags&effectsClearSecondDeletes != 0}}
	if flags&effectsLogDeletes != 0 {
		e.DeleteLog.Add, e.DeleteLog.Gone = true, e.readRows(r)
	}
	return r.Finish()
}

func (e *Effects) readRows(r *codec.Reader) (rows []Change) {
	for range r.Count(smallestItem) {
		rows = append(rows, ReadChange(r, e.Meta.Clock))
	}
	return rows
}

// ReadChange decodes a change of the entry that has some Meta.Clock. It aliases the input, which must reach to the end of the entry.
func ReadChange(r *codec.Reader, clock kv.Timestamp) Change {
	p, key := ReadChangedKey(r)
	flags := r.UintUpTo(changeFlags)
	c := Change{
		Position: p, Key: key,
		Deleted: flags&changeDeleted != 0, WasExpiring: flags&changeWasExpiring != 0,
		Superseded: flags&changeSuperseded != 0, Swept: flags&changeSwept != 0,
		Row: Row{Version: clock - kv.Version(r.Int()), Expires: kv.Timestamp(r.Int()), Carried: flags&changeCarried != 0},
	}
	if flags&changeBorrows != 0 {
		c.Row.Value = readBorrowed(r)
	} else {
		c.Row.Value = r.Bytes()
	}
	return c
}

// ReadChangedKey decodes only the start of a change.
func ReadChangedKey(r *codec.Reader) (keyspace.Position, []byte) {
	return keyspace.Position(r.Word()), r.Bytes()
}
