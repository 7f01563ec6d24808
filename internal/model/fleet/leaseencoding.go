package fleet

import (
	"encoding/base64"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// MarshalText packs the leases, because a span manager sends all of its cell's to each node, every second.
func (ls Leases) MarshalText() ([]byte, error) {
	const usualSize = 32
	b := make([]byte, 0, len(ls)*usualSize)
	for _, l := range ls {
		b = codec.AppendWord(codec.AppendWord(codec.AppendUint(b, l.Bounds.Table), l.Bounds.First), l.Bounds.Last)
		b = codec.AppendUint(codec.AppendInt(codec.AppendUint(b, l.Epoch), l.Until), l.Source)
		if l.Source != FromSpanManager {
			b = codec.AppendUint(codec.AppendUint(b, l.Revision), l.Secondary)
		}
	}
	return base64.StdEncoding.AppendEncode(nil, b), nil
}

// UnmarshalText undoes MarshalText.
func (ls *Leases) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := codec.NewReader(b)
	for *ls = nil; r.More(); {
		l := Lease{
			Bounds: keyspace.Bounds{Table: keyspace.TableID(r.Uint()), First: keyspace.Position(r.Word()), Last: keyspace.Position(r.Word())},
			Epoch:  Epoch(r.Uint()), Until: time.Duration(r.Int()), Source: LeaseSource(r.UintUpTo(uint64(FromSecondary))),
		}
		if l.Source != FromSpanManager {
			l.Revision, l.Secondary = Revision(r.Uint()), keyspace.TableID(r.Uint())
		}
		*ls = append(*ls, l)
	}
	return r.Err()
}
