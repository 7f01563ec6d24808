// Package changefeed defines how a table's changes are stored, and how a consumer follows them. It does no I/O.
//
// A feed is a set of logs. A log records the changes to a run of positions, and is stored as hidden rows at the first of
// those. A range's leader writes them in the same Raft entry as the changes. Since they are rows, elections, splits,
// snapshots, streams and backfills carry them with no code of their own, and every copy of a span has the same logs.
//
// Each range of a home has a log at its first position. If there is none, as after a split or a move, the range begins one,
// and the log to its left then covers less. A log never covers more again. So the history of a position is in some logs
// to its left, in the order of their positions, and a consumer that reads them in that order gets each key's changes in order.
//
// See journal/4040-a-change-feed-in-hidden-rows.md and internal/model/changefeed/FORMAT.md.
package changefeed

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A feed keeps its changes for a time between these.
const (
	MinRetention = time.Second
	MaxRetention = 366 * 24 * time.Hour
)

// Grain is the finest step of the moments at which a feed is cut. The changes of one transaction can have several versions, and
// those are all within one grain.
const Grain = time.Millisecond

// EndOfGrain returns the first such moment that a version is not after.
func EndOfGrain(v kv.Version) kv.Timestamp {
	const ticks = kv.Timestamp(Grain / time.Microsecond)
	return (v + ticks - 1) / ticks * ticks
}

// Settings are a table's policy for its feed. They are zero for a table that has never had one.
type Settings struct {
	// Generation is when the feed was last turned on. A cursor works only within one generation.
	Generation kv.Timestamp `json:"generation"`

	Retention time.Duration `json:"retention_ns"`         // Zero once the feed has been turned off.
	CartsOnly bool          `json:"carts_only,omitempty"` // It is an inventory's shards'. Consumers get only the carts.
	FromBirth bool          `json:"from_birth,omitempty"` // The table has had this generation since it was created.
	Revision  uint64        `json:"revision"`             // It rises with each change of the settings.
}

// On reports whether changes are being recorded.
func (s Settings) On() bool { return s.Retention > 0 }

// WithRetention returns the settings after an operator has asked, at some time, for a retention. Zero turns the feed off.
func (s Settings) WithRetention(retention time.Duration, now kv.Timestamp) Settings {
	if retention == s.Retention {
		return s
	}
	if !s.On() {
		s.Generation, s.FromBirth = max(now, s.Generation+1), false
	}
	// The time outranks any revision that a restored map has forgotten.
	s.Retention, s.Revision = retention, max(uint64(now), s.Revision+1)
	return s
}

const (
	flagCartsOnly = 1 << iota
	flagFromBirth
)

// AppendSettings appends the encoding of s.
func AppendSettings(b []byte, s Settings) []byte {
	b = codec.AppendInt(codec.AppendInt(b, s.Generation), s.Retention)
	flags := codec.Flag(s.CartsOnly, flagCartsOnly) | codec.Flag(s.FromBirth, flagFromBirth)
	return codec.AppendUint(codec.AppendUint(b, flags), s.Revision-uint64(s.Generation))
}

// ReadSettings decodes Settings.
func ReadSettings(r *codec.Reader) Settings {
	s := Settings{Generation: kv.Timestamp(r.Int()), Retention: time.Duration(r.Int())}
	flags := r.UintUpTo(flagCartsOnly | flagFromBirth)
	s.CartsOnly, s.FromBirth = flags&flagCartsOnly != 0, flags&flagFromBirth != 0
	s.Revision = uint64(s.Generation) + r.Uint()
	return s
}

// A Stamp is a moment in the history of a position. A clock alone would not do, because the home that a failover promotes
// may give out versions that the old one had used.
type Stamp struct {
	Epoch uint64
	Clock kv.Timestamp
}

// After reports whether s is later than other.
func (s Stamp) After(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Clock, other.Clock)) > 0
}

func appendStamp(b []byte, s Stamp) []byte {
	return codec.AppendInt(codec.AppendUint(b, s.Epoch), s.Clock)
}

func readStamp(r *codec.Reader) Stamp { return Stamp{Epoch: r.Uint(), Clock: kv.Timestamp(r.Int())} }
