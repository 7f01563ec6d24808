package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// An Apply gives a following range its part of a stream, in order: see
// AppendShipment. With no shipments it only asks whether the range would take them.
type Apply struct {
	Bounds keyspace.Bounds // The shipments hold all that the stream has within these.
	Epoch  fleet.Epoch
	Stream fleet.StreamID

	// After is the number of a shipment that the range is known to have applied. A range that lacks it has lost data,
	// and takes nothing more, since a later number would hide the gap.
	After uint64 `json:",omitempty"`

	// Join gives the number Joined to a range that has had no shipment yet.
	Join bool `json:",omitempty"`

	// Seals says that the shipments end a backfill. A range that lacks any of its pages has lost data, and takes nothing.
	Seals bool `json:",omitempty"`

	// Needed says that a failover may be waiting for the shipments, so the range must take them even if it is Refusing.
	Needed bool `json:",omitempty"`
}

// Joined is the number of a range that is part of its stream, and has had no shipment. Those of shipments are higher.
const Joined = 1

// Applied answers an Apply.
type Applied struct {
	Bounds keyspace.Bounds
	Role   Role

	// Done says that the range now has every shipment. If not, it has another role, or reaches beyond the bounds,
	// or its batch or its disks had no room for them all. The sender tries again, and the range skips those that it has.
	Done bool

	Number     uint64       `json:",omitempty"` // Of the last shipment that it has applied.
	Through    kv.Timestamp `json:",omitempty"` // That shipment's time.
	Incomplete bool         `json:",omitempty"` // See Span, and Apply.Seals.

	Reopened bool `json:",omitempty"` // It is cold, or has been in this epoch.

	Crowded bool `json:",omitempty"`
}

// Streamed reports whether a stream keeps pulling the range, or auditing it.
func (e *Evaluator) Streamed() bool {
	_, followed := e.Leased()
	return followed || e.Following()
}

// AppendShipment appends effects that are at a time in the home's log. Numbers
// rise along a stream, and are how a range skips what it has applied before.
func AppendShipment(b []byte, number uint64, at kv.Timestamp, effects *Effects) []byte {
	return AppendEncodedShipment(b, number, at, AppendEffects(nil, effects))
}

// AppendEncodedShipment is AppendShipment for effects that are encoded already.
func AppendEncodedShipment(b []byte, number uint64, at kv.Timestamp, effects []byte) []byte {
	return codec.AppendBytes(codec.AppendInt(codec.AppendUint(b, number), at), effects)
}

// Shipped says that every range of a follower within some bounds has applied a shipment, or a later one.
type Shipped struct {
	Bounds keyspace.Bounds `json:"Bounds"`
	Number uint64          `json:"Number"`
}

func (e *Evaluator) lacksShipment(all []Shipped) bool {
	return slices.ContainsFunc(all, func(s Shipped) bool { return s.Bounds.Overlaps(e.bounds) && e.batch.Meta.Span.Applied < s.Number })
}

// A copyWriter writes what a stream and a backfill bring to a following range.
type copyWriter struct {
	*Evaluator
	streamedKeys streamedKeys
	noteStreamed func(keyspace.Position) // See WatchStream.
}

// WatchStream has note called with the position of each row that a stream changes. A backfill's rows are left out.
func (e *Evaluator) WatchStream(note func(keyspace.Position)) { e.copyWriter.noteStreamed = note }

type shipment struct {
	number  uint64
	at      kv.Timestamp
	effects Effects
}

func (e *copyWriter) apply(a Apply, encoded []byte) (Applied, error) {
	var shipments []shipment
	for r := codec.NewReader(encoded); r.More(); {
		s := shipment{number: r.Uint(), at: kv.Timestamp(r.Int())}
		if err := s.effects.Parse(r.Bytes()); err != nil {
			return Applied{}, err
		}
		shipments = append(shipments, s)
	}
	span := &e.batch.Meta.Span
	answer := Applied{Bounds: e.bounds, Role: span.Role, Crowded: e.crowded}
	answer.Incomplete = span.Incomplete || a.Seals && !span.Backfill.Within(e.bounds).Done
	answer.Done = span.Role.Follows(a.Epoch, a.Stream) && !answer.Incomplete && span.Applied >= a.After &&
		a.Bounds.First <= e.bounds.First && e.bounds.Last <= a.Bounds.Last
	if answer.Done && a.Join && span.Applied == 0 {
		span.Applied = Joined
		e.stamp = true
	}
	for i := range shipments {
		s := &shipments[i]
		if !answer.Done || s.number <= span.Applied {
			continue
		}
		if answer.Done = e.thrift != Refusing || a.Needed; !answer.Done {
			break
		}
		renewed, err := e.renewShared(s.effects.Retries)
		if err != nil {
			return Applied{}, err
		}
		if answer.Done = renewed && (e.size == 0 || e.hasRoomFor(contentsSize(&s.effects))); !answer.Done {
			break
		}
		e.take(&s.effects)
		e.boundSharedValues()
		e.streamedKeys.note(&s.effects)
		for i := 0; e.noteStreamed != nil && i < len(s.effects.Changes); i++ {
			e.noteStreamed(s.effects.Changes[i].Position)
		}
		span.Applied = s.number
		span.Through = max(span.Through, s.at)
		e.stamp = true
	}
	answer.Number = span.Applied
	answer.Through = span.Through
	answer.Reopened = e.coldAt() != 0
	return answer, nil
}

// take makes another range's effects this one's. Its retry records go in this range's newest slots, so
// they stay at least as long as they do at home.
//
// It keeps no rows for a backup. Only a home is given a backup's snapshot time, and a range loses that with its epoch.
func (e *copyWriter) take(effects *Effects) {
	e.observe(effects.Meta.Clock)
	e.batch.Meta.Span.LastWrite = max(e.batch.Meta.Span.LastWrite, effects.Meta.LastJobChange(e.bounds.Table))
	window := &e.batch.Meta.Window
	window.Forgotten = max(window.Forgotten, effects.Meta.Window.Forgotten)
	window.Disowned = max(window.Disowned, effects.Meta.Window.Disowned)
	for _, c := range effects.Changes {
		if !c.Superseded && e.bounds.Contains(e.bounds.Table, c.Position) {
			c.Row.Expires = shiftExpiry(c.Row.Expires, e.batch.Meta.Span.KeptLead)
			e.write(c)
		}
	}
	for _, retry := range effects.Retries {
		if e.bounds.Contains(e.bounds.Table, retry.Position) {
			e.keep(e.shiftOutOfStream().apply(retry))
		}
	}
}
