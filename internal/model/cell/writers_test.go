package cell_test

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// afterLeaders returns the writers once more leaders have each written an entry twice.
func afterLeaders(w cell.Writers, leaders int, entry string) cell.Writers {
	for range leaders {
		term := w.Term + 1
		w.Note(term, 2*term, []byte(entry))
		w.Note(term, 2*term+1, []byte(entry))
	}
	return w
}

func TestWritersNeverExcludeAnEarlierCopyOfTheSameHistory(t *testing.T) {
	copies := []cell.Writers{{}}
	for range 2 * cell.MaxWriters {
		copies = append(copies, afterLeaders(copies[len(copies)-1], 1, "write"))
	}
	for i, later := range copies {
		if later.Count != uint64(i) || len(later.Names) != 4*min(i, cell.MaxWriters) {
			t.Fatalf("%d leaders count as %d, and their names take %d bytes", i, later.Count, len(later.Names))
		}
		for _, earlier := range copies[:i+1] {
			if later.Excludes(earlier) || later.Excludes(earlier.Latest()) {
				t.Fatalf("the copy after %d leaders excludes the one after %d", later.Count, earlier.Count)
			}
		}
	}
}

func TestWritersExcludeAHistoryThatUsedTheSameTermsAndIndexes(t *testing.T) {
	for _, shared := range []int{0, 1, cell.MaxWriters + 5} {
		old := afterLeaders(cell.Writers{}, shared, "shared")
		for _, lost := range []int{0, 1, 2, 3, cell.MaxWriters} {
			for _, since := range []int{1, 2} {
				learner, voter := afterLeaders(old, lost, "lost"), afterLeaders(old, since, "since")
				if !learner.Excludes(voter.Latest()) {
					t.Errorf("after %d shared leaders, %d lost ones do not exclude %d later ones", shared, lost, since)
				}
			}
		}
	}
}
