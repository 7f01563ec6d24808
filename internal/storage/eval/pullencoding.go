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
// See journal/1045-many-ranges-on-a-saturated-link.md.

// binaryHeader is the first byte of an encoded Pull or Pulled. No JSON begins with it.
const binaryHeader = 0x01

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
	b = codec.AppendUint(b, c.bounds.Table)
	b = codec.AppendWord(b, c.bounds.First)
	b = codec.AppendWord(b, c.bounds.Last)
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
	c.bounds.Table = keyspace.TableID(r.UintUpTo(math.MaxUint32))
	c.bounds.First = keyspace.Position(r.Word())
	c.bounds.Last = keyspace.Position(r.Word())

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
	case Pulled:
		return encodePulled(h)
	}
	text, _ := json.Marshal(header) // It is plain data.
	return text
}

func decodeHeader(b []byte, header any) error {
	if len(b) == 0 || b[0] != binaryHeader {
		return json.Unmarshal(b, header)
	}
	r := codec.NewReader(b[1:])
	switch h := header.(type) {
	case *Control:
		h.Pull = new(Pull)
		return decodePull(r, h.Pull)
	case *Pulled:
		*h = Pulled{}
		return decodePulled(r, h)
	}
	return codec.ErrMalformed
}
