package eval

import (
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A deleteWindow is the versions that a salvage takes from the delete log: those beyond a cut, and up to the backlog's.
// The zero window is empty.
type deleteWindow struct {
	cut  fleet.Cut
	upTo kv.Version
}

func (w deleteWindow) has(p keyspace.Position, version kv.Version) bool {
	return w.cut.Drops(p, version) && version <= w.upTo
}

// windowFor returns the window of a salvage whose dropped writes begin after cut, and whose backlog begins after floor.
//
// It has no change that the home is left to confirm. A home can show that it has a row, but not that it has had a delete.
// So a delete that was kept would be listed, and without the later write that had brought its key back.
func (l *DeleteLog) windowFor(s Salvage, cut, floor kv.Timestamp) deleteWindow {
	if s.Ahead || l.Newest == [DeleteSlots]kv.Version{} {
		return deleteWindow{}
	}
	if s.Whole {
		cut = min(cut, s.Cut) // It may be from before the range's epoch.
	}
	return deleteWindow{cut: fleet.Cut{At: max(cut, l.Floor), BoundaryEntries: s.BoundaryEntries}, upTo: floor}
}

// deleteLogPlace encodes the place of a change in the older slot, whose age is 0, or in the newer.
func deleteLogPlace(age int, next Change) []byte {
	b := codec.AppendWord(codec.AppendUint([]byte{inDeleteLog}, age), next.Position)
	return append(codec.AppendInt(b, next.Row.Version), next.Key...)
}

func readDeleteLogPlace(r *codec.Reader) (age int, next Change) {
	if r.More() {
		age = int(r.UintUpTo(DeleteSlots - 1))
		next = Change{Position: keyspace.Position(r.Word()), Row: Row{Version: kv.Version(r.Int())}, Key: r.Rest()}
	}
	return age, next
}

// salvageDeleteLog lists a page of a window. The older slot comes first, and the rows follow the last page, so that each
// key's changes are in order.
func (e salvager) salvageDeleteLog(answer *Salvaged, wanted keyspace.Bounds, window deleteWindow, place *codec.Reader) error {
	older, size := e.batch.Meta.Span.DeleteLog.Slot+1, 0
	for age, from := readDeleteLogPlace(place); age < DeleteSlots; age, from = age+1, (Change{}) {
		for c, err := range e.view.reader.LoggedDeletes(e.bounds, (older+age)%DeleteSlots, from) {
			if err != nil {
				return err
			}
			if size >= salvagePage {
				answer.Place = deleteLogPlace(age, c)
				return nil
			}
			size += len(c.Key) + len(c.Row.Value) + listingOverhead
			if window.has(c.Position, c.Row.Version) {
				answer.add(wanted, c)
			}
		}
	}
	answer.Place = []byte{inRows}
	return nil
}
