package store

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// sumWithin returns what a consistency check of a part of a replica would compare.
func (r rig) sumWithin(state State, part keyspace.Bounds) uint64 {
	export, err := r.Export(state.Range.ID)
	r.must(err)
	export.Narrow(part)
	_, err = export.Next(math.MaxInt)
	r.must(errors.Join(err, export.Close()))
	return export.Contents()
}

func TestASplitCopiesALargeBacklogInSeveralBatches(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	state := stateOf(2, keyspace.Whole(1))
	shipping := func(clock kv.Timestamp) eval.Effects {
		e := eval.Effects{Ship: true, Changes: filling(strings.Repeat("v", 1<<20), 7).Changes}
		e.Meta.Clock = clock
		e.Meta.Span.Role.Mode = eval.Home
		e.Meta.Span.Backlog = eval.Backlog{Last: clock, Written: uint64(clock-10) << 20}
		return e
	}
	var want []kv.Timestamp
	for clock := kv.Timestamp(11); clock <= 30; clock++ {
		r.apply(&state, shipping(clock))
		want = append(want, clock)
	}
	before := r.contents(2)

	last := shipping(31) // It is applied together with the split.
	last.Trim, last.Meta.Span.Backlog.Floor = true, 12
	want = append(want[2:], 31)
	split := next(&state, last)
	split.Right = new(split.State)
	split.Right.Range.ID = 3
	split.State.Range.Bounds, split.Right.Range.Bounds = state.Range.Bounds.SplitAt(100)

	// A crash may leave this much of the split done.
	copied, err := r.copyBacklogAhead(split.State.Range.Bounds, split.Right)
	if err != nil || copied != (stretch{12, 28}) {
		t.Fatalf("ahead of the split, %v was copied: %v", copied, err)
	}
	if r.contents(2) != before {
		t.Error("the replica now differs from one that has not begun to split")
	}

	export := r.ExportSettled(state)
	left, right := state.Range.Bounds.SplitAt(100)
	if r.sumWithin(state, left)+r.sumWithin(state, right) != before {
		t.Error("its halves differ from those of such a replica")
	}
	var sum uint64
	for n := range MinPieces {
		piece := export.Piece(Piece{Number: n, Of: MinPieces})
		_, err := piece.Next(math.MaxInt)
		r.must(err)
		sum += piece.Contents()
	}
	if r.must(export.Close()); sum != before {
		t.Error("its pieces differ from those of such a replica")
	}

	r.must(r.Apply([]Update{split}))
	for _, side := range []*State{&split.State, split.Right} {
		var got []kv.Timestamp
		for entry, err := range r.Backlog(side.Range.Bounds, 0) {
			r.must(err)
			got = append(got, eval.ClockOf(entry))
		}
		if !slices.Equal(got, want) {
			t.Errorf("range %d has the entries %v, not %v", side.Range.ID, got, want)
		}
	}
}
