package eval_test

import (
	"fmt"
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A backfillRig is a home with some rows, and an empty follower.
type backfillRig struct {
	home, standby copyRig
	keys          []string
}

func newBackfillRig(t *testing.T) backfillRig {
	r := backfillRig{home: newHome(t, standbyCopy), standby: newCopyRig(t)}
	for i := range 40 {
		r.keys = append(r.keys, fmt.Sprint("key-", i))
		r.home.write(r.keys[i], "old")
	}
	r.standby.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Following, Source: 7})
	return r
}

func (r backfillRig) send(b eval.Backfill, page []byte) (answer eval.Backfilled) {
	b.Epoch, b.Stream = 1, 7
	_, err := eval.ParseAnswer(r.standby.batch(eval.Control{Backfill: &b}.Command(wholeCopy, page))[0], &answer)
	r.standby.must(err)
	return answer
}

func (r backfillRig) read(reader uint64, from eval.Cursor, size int) (*eval.PageExtent, []byte) {
	pull := eval.Pull{Bounds: wholeCopy, Epoch: 1, Follower: standbyCopy, Limit: size, Page: &eval.PageRequest{Reader: reader, Start: from}}
	answer, deflated := control[eval.Pulled](r.home, eval.Control{Pull: &pull})
	page, err := eval.Inflate(deflated)
	r.home.must(err)
	return answer.Page, page
}

func (r backfillRig) apply(a eval.Apply, number uint64, changes ...eval.Change) (answer eval.Applied) {
	a.Bounds, a.Epoch, a.Stream = wholeCopy, 1, 7
	shipment := eval.AppendShipment(nil, number, 1, &eval.Effects{Changes: changes})
	_, err := eval.ParseAnswer(r.standby.batch(eval.Control{Apply: &a}.Command(wholeCopy, shipment))[0], &answer)
	r.standby.must(err)
	return answer
}

func (r backfillRig) copied() map[string]string {
	rows := map[string]string{}
	for row, err := range r.standby.store.Within(wholeCopy, nil) {
		r.standby.must(err)
		rows[string(row.Key)] = string(row.Value)
	}
	return rows
}

func TestABackfillGoesOnFromItsStoredCursorAfterEveryElection(t *testing.T) {
	r := newBackfillRig(t)
	for session, done := uint64(1), false; !done; session++ {
		if sealed := r.apply(eval.Apply{Seals: true}, 2); sealed.Done || !sealed.Incomplete {
			t.Fatalf("a range that lacks pages answered its seal with %+v", sealed)
		}
		extent, page := r.read(session, r.send(eval.Backfill{Session: session}, nil).Cursor, 200)
		done = r.send(eval.Backfill{Session: session, Extent: extent}, page).Cursor.Done
		if r.standby.elect(); !done {
			extent, page = r.read(session, extent.Next, 200)
			if late := r.send(eval.Backfill{Session: session, Extent: extent}, page); late.Taken || late.InSession {
				t.Fatal("a new leader took a page of its predecessor's session")
			}
		}
		if session > uint64(len(r.keys)) {
			t.Fatal("the backfill does not advance")
		}
	}
	if sealed := r.apply(eval.Apply{Seals: true}, 2); !sealed.Done || len(r.copied()) != len(r.keys) {
		t.Errorf("the copy has %d of %d rows, and answered its seal with %+v", len(r.copied()), len(r.keys), sealed)
	}
}

func TestAPageUndoesNothingThatTheStreamHasAppliedSinceItWasAskedFor(t *testing.T) {
	r := newBackfillRig(t)
	begun := r.send(eval.Backfill{Session: 1}, nil)
	extent, page := r.read(1, begun.Cursor, 1<<20)
	change := func(key string, deleted bool) eval.Change {
		return eval.Change{Position: keyspace.PositionOf([]byte(key)), Key: []byte(key), Row: eval.Row{Value: []byte("new")}, Deleted: deleted}
	}
	r.apply(eval.Apply{}, 2, change(r.keys[0], false), change(r.keys[1], true))
	r.send(eval.Backfill{Session: 1, Extent: extent, Mark: begun.Mark}, page)
	if rows := r.copied(); rows[r.keys[0]] != "new" || rows[r.keys[1]] != "" || len(rows) != len(r.keys)-1 {
		t.Errorf("the copy has %v", rows)
	}
}

func TestEachHalfOfASplitKeepsWhatItsCursorSaysOfIt(t *testing.T) {
	left, right := wholeCopy.SplitAt(100)
	for name, c := range map[string]struct{ whole, left, right eval.Cursor }{
		"not begun":              {right: eval.Cursor{From: 100, Reached: 100}},
		"past the left half":     {eval.Cursor{From: 150}, eval.Cursor{Done: true}, eval.Cursor{From: 150, Reached: 150}},
		"in a piece of the left": {eval.Cursor{Last: 50, Place: "p"}, eval.Cursor{Last: 50, Place: "p"}, eval.Cursor{From: 100, Reached: 100}},
		"in a piece of both": {
			eval.Cursor{Last: 200, Place: "p", Reached: 120},
			eval.Cursor{Last: 99, Place: "p", Reached: 99}, eval.Cursor{From: 100, Last: 200, Place: "p", Reached: 120},
		},
	} {
		if l, r := c.whole.Within(left), c.whole.Within(right); l != c.left || r != c.right {
			t.Errorf("%s: the halves have %+v and %+v", name, l, r)
		}
	}
}
