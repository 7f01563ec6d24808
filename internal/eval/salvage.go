package eval

import (
	"github.com/cellstone/cellstone/internal/codec"
	"github.com/cellstone/cellstone/internal/fleet"
	"github.com/cellstone/cellstone/internal/keyspace"
	"github.com/cellstone/cellstone/internal/kv"
)

// A Salvage asks a retired range for a page of what it wrote after a cut.
type Salvage struct {
	Bounds    keyspace.Bounds
	Cut       kv.Timestamp
	Straddles []fleet.Straddle
	Stray     bool   // It may have had no follower to keep an outbox for.
	Place     []byte // From the last page.
}

// Salvaged answers a Salvage. Its writes lack their table's name and epoch.
type Salvaged struct {
	Bounds  keyspace.Bounds
	Retired bool
	Writes  []fleet.DroppedWrite
	Place   []byte // Empty after the range's last page.
	Partial bool   // The outbox has lost entries, so rows stand in for them.
}

// A place starts with what is being read.
const (
	inRows   byte = iota // The reader's own place follows.
	inOutbox             // A clock follows.
)

const salvagePage = 256 << 10

// salvage lists first the rows that stand in for lost entries, then the outbox.
func (e *Evaluator) salvage(s Salvage) (answer Salvaged, err error) {
	span := &e.batch.Meta.Span
	cut, floor := max(s.Cut, span.Outbox.Start), span.Outbox.Floor
	if s.Stray {
		floor = e.batch.Meta.Clock
	}
	answer = Salvaged{Bounds: e.bounds, Retired: span.Role.Mode == Retired && e.view.lastWrite <= e.view.stored, Partial: floor > cut}
	place := codec.NewReader(s.Place)
	switch {
	case !answer.Retired:
	case place.More() && byte(place.Uint()) == inOutbox:
		err = e.salvageOutbox(&answer, s.Bounds, kv.Timestamp(place.Int()))
	case answer.Partial:
		err = e.salvageRows(&answer, s.Bounds, fleet.Cut{At: cut, Straddles: s.Straddles}, floor, place.Rest())
	default:
		err = e.salvageOutbox(&answer, s.Bounds, cut)
	}
	return answer, err
}

func (e *Evaluator) salvageRows(answer *Salvaged, wanted keyspace.Bounds, cut fleet.Cut, floor kv.Timestamp, place []byte) (err error) {
	var page Effects
	if place, err = e.view.reader.Dump(e.bounds, place, salvagePage, &page); place == nil {
		answer.Place = codec.AppendInt([]byte{inOutbox}, floor)
	} else {
		answer.Place = append([]byte{inRows}, place...)
	}
	for _, c := range page.Changes {
		if cut.Drops(c.Position, c.Row.Version) && c.Row.Version <= floor {
			answer.add(wanted, c)
		}
	}
	return err
}

func (e *Evaluator) salvageOutbox(answer *Salvaged, wanted keyspace.Bounds, after kv.Timestamp) error {
	size := 0
	for entry, err := range e.view.reader.Outbox(e.bounds, after) {
		var effects Effects
		if err == nil {
			err = effects.Parse(entry)
		}
		if err != nil {
			return err
		}
		for _, c := range effects.Changes {
			answer.add(wanted, c)
		}
		if size += len(entry); size >= salvagePage {
			answer.Place = codec.AppendInt([]byte{inOutbox}, effects.Meta.Clock)
			break
		}
	}
	return nil
}

// add lists a change, unless it is in an entry from before a split, and belongs
// to the other side.
func (s *Salvaged) add(wanted keyspace.Bounds, c Change) {
	if wanted.Contains(s.Bounds.Table, c.Position) && s.Bounds.Contains(s.Bounds.Table, c.Position) {
		s.Writes = append(s.Writes, fleet.DroppedWrite{Key: c.Key, Value: c.Row.Value, Deleted: c.Deleted, Version: c.Row.Version})
	}
}
