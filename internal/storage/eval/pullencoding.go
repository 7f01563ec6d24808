package eval

import (
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A stream polls every range of its home, and most of those pulls find nothing. In JSON, such a pull and its answer took
// 700 bytes, and those of a hundred ranges filled a narrow link. So the fields that most of them have are binary, and
// only the rare ones follow as JSON. A new field is among the rare ones unless it is listed here.
// See journal/bugs/1045-many-ranges-on-a-saturated-link.md.

// binaryHeader is the first byte of an encoded Pull or Pulled. No JSON begins with it.
const binaryHeader = 0x01

// binaryApplyHeader is that of an Apply or an Applied.
const binaryApplyHeader = 0x02

// commonFields points to the fields of a Pull or a Pulled that are binary.
type commonFields struct {
	bounds    *keyspace.Bounds
	flags     []*bool
	times     []*kv.Timestamp
	durations []*time.Duration
	sizes     []*int
}

func (p *Pull) common() commonFields {
	return commonFields{
		bounds: &p.Bounds,
		flags:  []*bool{&p.Onward, &p.Close},
		times: []*kv.Timestamp{
			&p.Landmarks.FirstWrite, &p.Landmarks.Entry, &p.Copied, &p.Confirmed, &p.After, &p.AtLeast, &p.Now, &p.Expires,
		},
		durations: []*time.Duration{&p.Leadership},
		sizes:     []*int{&p.Limit, &p.Room},
	}
}

func (p *Pulled) common() commonFields {
	return commonFields{
		bounds:    &p.Bounds,
		flags:     []*bool{&p.Ready, &p.Crowded},
		times:     []*kv.Timestamp{&p.Inherited, &p.Copied, &p.From, &p.To, &p.Sent, &p.Last, &p.Time},
		durations: []*time.Duration{&p.Leadership, &p.Round},
		sizes:     []*int{&p.NextSize},
	}
}

// moveTo appends the fields to b, and sets them to zero. A word of bits holds the flags, and says which times are not
// zero. Each of those is given as its difference from the one before.
func (c commonFields) moveTo(b []byte) []byte {
	b = appendBounds(b, *c.bounds)
	*c.bounds = keyspace.Bounds{}

	var bits uint64
	for i, flag := range c.flags {
		bits |= codec.Flag(*flag, 1<<i)
		*flag = false
	}
	for i, at := range c.times {
		bits |= codec.Flag(*at != 0, 1<<(len(c.flags)+i))
	}
	b = codec.AppendUint(b, bits)

	var previous kv.Timestamp
	for _, at := range c.times {
		if *at != 0 {
			b = codec.AppendInt(b, *at-previous)
			previous = *at
			*at = 0
		}
	}
	for _, d := range c.durations {
		b = codec.AppendInt(b, *d)
		*d = 0
	}
	for _, size := range c.sizes {
		b = codec.AppendInt(b, int64(*size))
		*size = 0
	}
	return b
}

func (c commonFields) read(r *codec.Reader) {
	*c.bounds = readBounds(r)

	bits := r.UintUpTo(1<<(len(c.flags)+len(c.times)) - 1)
	for i, flag := range c.flags {
		*flag = bits&(1<<i) != 0
	}
	var previous kv.Timestamp
	for i, at := range c.times {
		if bits&(1<<(len(c.flags)+i)) != 0 {
			previous += kv.Timestamp(r.Int())
			*at = previous
		}
	}
	for _, d := range c.durations {
		*d = time.Duration(r.Int())
	}
	for _, size := range c.sizes {
		*size = int(r.Int())
	}
}

func encodePull(p Pull) []byte {
	b := p.common().moveTo([]byte{binaryHeader})
	b = codec.AppendUint(b, p.Epoch)
	b = codec.AppendUint(b, p.Follower)
	p.Epoch = 0
	p.Follower = 0
	return appendRareFields(b, &p)
}

func decodePull(r *codec.Reader, p *Pull) error {
	p.common().read(r)
	p.Epoch = fleet.Epoch(r.Uint())
	p.Follower = keyspace.TableID(r.UintUpTo(math.MaxUint32))
	return readRareFields(r, p)
}

func encodePulled(p Pulled) []byte {
	b := p.common().moveTo([]byte{binaryHeader})
	b = codec.AppendUint(b, p.EpochSum)
	p.EpochSum = 0
	return appendRareFields(b, &p)
}

func decodePulled(r *codec.Reader, p *Pulled) error {
	p.common().read(r)
	p.EpochSum = fleet.EpochSum(r.Uint())
	return readRareFields(r, p)
}

// appendRareFields appends the fields of a struct that are not zero, if it has any.
func appendRareFields(b []byte, pointer any) []byte {
	if reflect.ValueOf(pointer).Elem().IsZero() {
		return b
	}
	text, _ := json.Marshal(pointer) // It is plain data.
	return append(b, text...)
}

func readRareFields(r *codec.Reader, pointer any) error {
	if !r.More() {
		return r.Err()
	}
	return errors.Join(json.Unmarshal(r.Rest(), pointer), r.Err())
}

// encodeHeader encodes a Control, or the answer to one.
func encodeHeader(header any) []byte {
	switch h := header.(type) {
	case Control:
		if h.Pull != nil {
			return encodePull(*h.Pull)
		}
		if h.Apply != nil {
			return encodeApply(h.Apply)
		}
	case Applied:
		return encodeApplied(&h)
	case Pulled:
		return encodePulled(h)
	}
	text, _ := json.Marshal(header) // It is plain data.
	return text
}

func decodeHeader(b []byte, header any) error {
	if len(b) == 0 || b[0] != binaryHeader && b[0] != binaryApplyHeader {
		return json.Unmarshal(b, header)
	}
	r := codec.NewReader(b[1:])
	switch h := header.(type) {
	case *Control:
		if b[0] == binaryApplyHeader {
			h.Apply = new(Apply)
			return decodeApply(r, h.Apply)
		}
		h.Pull = new(Pull)
		return decodePull(r, h.Pull)
	case *Pulled:
		if *h = (Pulled{}); b[0] == binaryHeader {
			return decodePulled(r, h)
		}
	case *Applied:
		if b[0] == binaryApplyHeader {
			return decodeApplied(r, h)
		}
	}
	return codec.ErrMalformed
}

// MarshalJSON gives a cursor's stored form. Its place is not text, so it could not be a JSON string of its own.
func (c Cursor) MarshalJSON() ([]byte, error) { return json.Marshal(appendCursor(nil, c)) }

// UnmarshalJSON undoes MarshalJSON.
func (c *Cursor) UnmarshalJSON(text []byte) error {
	var stored []byte
	if err := json.Unmarshal(text, &stored); err != nil {
		return err
	}
	r := codec.NewReader(stored)
	*c = readCursor(r)
	return r.Finish()
}

// Each segment sends an Apply to every range that it writes to, so those are binary too.

func encodeApply(a *Apply) []byte {
	b := appendBounds([]byte{binaryApplyHeader}, a.Bounds)
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, a.Epoch), a.Stream), a.After)
	return appendFlags(b, a.Join, a.Seals, a.Needed)
}

func decodeApply(r *codec.Reader, a *Apply) error {
	a.Bounds, a.Epoch, a.Stream, a.After = readBounds(r), fleet.Epoch(r.Uint()), fleet.StreamID(r.UintUpTo(math.MaxUint32)), r.Uint()
	readFlags(r, &a.Join, &a.Seals, &a.Needed)
	return r.Finish()
}

func encodeApplied(a *Applied) []byte {
	b := appendBounds([]byte{binaryApplyHeader}, a.Bounds)
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, a.Role.Epoch), a.Role.Revision), a.Role.Mode)
	b = codec.AppendUint(codec.AppendInt(codec.AppendUint(b, a.Role.Source), a.Role.LagLimit), a.Role.LossEpoch)
	b = codec.AppendInt(codec.AppendUint(codec.AppendInt(b, a.Role.LossBegan), a.Number), a.Through)
	return appendFlags(b, a.Done, a.Incomplete, a.Crowded, a.Role.WaitRemote, a.Role.NeedsLease, a.Role.HasCandidate, a.Reopened, a.Role.StandbyLeaving)
}

func decodeApplied(r *codec.Reader, a *Applied) error {
	a.Bounds = readBounds(r)
	a.Role = Role{
		Epoch: fleet.Epoch(r.Uint()), Revision: fleet.Revision(r.Uint()), Mode: Mode(r.UintUpTo(math.MaxUint8)),
		Source: fleet.StreamID(r.UintUpTo(math.MaxUint32)), LagLimit: time.Duration(r.Int()), LossEpoch: fleet.Epoch(r.Uint()),
		LossBegan: kv.Version(r.Int()),
	}
	a.Number, a.Through = r.Uint(), kv.Timestamp(r.Int())
	readFlags(r, &a.Done, &a.Incomplete, &a.Crowded, &a.Role.WaitRemote, &a.Role.NeedsLease, &a.Role.HasCandidate, &a.Reopened, &a.Role.StandbyLeaving)
	return r.Finish()
}

func appendBounds(b []byte, bounds keyspace.Bounds) []byte {
	return codec.AppendWord(codec.AppendWord(codec.AppendUint(b, bounds.Table), bounds.First), bounds.Last)
}

func readBounds(r *codec.Reader) keyspace.Bounds {
	return keyspace.Bounds{Table: keyspace.TableID(r.UintUpTo(math.MaxUint32)), First: keyspace.Position(r.Word()), Last: keyspace.Position(r.Word())}
}

func appendFlags(b []byte, flags ...bool) []byte {
	var bits uint64
	for i, flag := range flags {
		bits |= codec.Flag(flag, 1<<i)
	}
	return codec.AppendUint(b, bits)
}

func readFlags(r *codec.Reader, flags ...*bool) {
	bits := r.UintUpTo(1<<len(flags) - 1)
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}
