package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestCondensedMarksKeepTheLatestWriteAndAccuseNoRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		ranges, latest := make([]Mark, 1+random.IntN(40)), kv.Version(0)
		for i := range ranges {
			bounds := keyspace.Bounds{Table: FirstSystemCopy, First: keyspace.Position(10 * i), Last: keyspace.Position(10*i + 9)}
			ranges[i] = Mark{Bounds: bounds, Version: kv.Version(random.IntN(20)), Epoch: 2, TrustEpoch: cell.TrustEpoch(random.IntN(2))}
			latest = max(latest, ranges[i].Version)
		}
		random.Shuffle(len(ranges), func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
		exact := 1 + random.IntN(5)
		marks, err := CellMarks{Encoded: EncodeMarks(Condense(ranges, exact))}.Decode()
		hasLatest := latest == 0 || slices.ContainsFunc(marks, func(m Mark) bool { return m.Version == latest })
		if err != nil || len(marks) > 2*exact+1 || !hasLatest {
			t.Fatalf("%v with %d exact became %v: %v", ranges, exact, marks, err)
		}
		for _, r := range ranges {
			accuses := func(m Mark) bool {
				return m.Bounds.Overlaps(r.Bounds) && (m.Version > r.Version || m.TrustEpoch > r.TrustEpoch || m.Epoch != r.Epoch)
			}
			if slices.ContainsFunc(marks, accuses) {
				t.Fatalf("%v claim more than the range %v has", marks, r)
			}
		}
	}
}
