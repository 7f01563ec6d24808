package cell_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A node may see any generation of one range beside any generation of another. None may show a living range to have
// ended, or release a range that was absorbed. The present ones must settle both questions for all the old ones.
func TestNoGenerationMisjudgesAMerge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		living := []cell.Range{cell.NewRange(2, keyspace.Bounds{Table: 1, Last: 3}, []cell.NodeID{1, 2, 3})}
		all, lastID := slices.Clone(living), cell.RangeID(2)
		endedIn := map[cell.RangeID]cell.Generation{}
		for range 80 {
			i := rapid.IntRange(0, len(living)-1).Draw(t, "range")
			r, at := living[i], keyspace.Position(rapid.IntRange(0, 3).Draw(t, "position"))
			switch wantsMerge := i > 0 && rapid.Bool().Draw(t, "merge"); {
			case r.SealedFor != 0 && r.SealedFor == living[i-1].Generation:
				living[i-1], _ = living[i-1].Absorb(r)
				living, endedIn[r.ID] = slices.Delete(living, i, i+1), r.Generation
				i--
			case r.SealedFor != 0:
				if !living[i-1].Releases(r) {
					t.Fatalf("%+v stays sealed beside %+v", r, living[i-1])
				}
				living[i].Generation, living[i].SealedFor = r.Generation+1, 0
			case wantsMerge && living[i-1].CanAbsorb(r):
				living[i].Generation, living[i].SealedFor = r.Generation+1, living[i-1].Generation
			case r.Bounds.CanSplitAt(at):
				lastID++
				left, right := r.SplitBy(cell.Split{At: at, Right: lastID})
				living, all = slices.Replace(living, i, i+1, left, right), append(all, right)
			default:
				living[i].Generation++
			}
			all = append(all, living[i])
		}
		m := new(cell.Map)
		for _, r := range living {
			m.Ranges = append(m.Ranges, cell.Placement{Range: r})
		}
		for _, old := range all {
			if ended := endedIn[old.ID] != 0; ended != (m.AbsorbedBy(old) != 0) {
				t.Fatalf("whether %+v has ended is %v, but the map is %+v", old, ended, living)
			}
			for _, witness := range all {
				if witness.ShowsAbsorbed(old) && endedIn[old.ID] == 0 || endedIn[old.ID] == old.Generation && witness.Releases(old) {
					t.Fatalf("%+v misjudges %+v", witness, old)
				}
			}
		}
	})
}
