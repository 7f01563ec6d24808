package fleet

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// mapFromFewChoices returns maps that have some records in common, and others that overlap in part.
func mapFromFewChoices(random *rand.Rand) *Map {
	m := &Map{Era: Era(random.IntN(2))}
	for i := range 4 {
		name := fmt.Sprint("name-", i)
		if random.IntN(4) == 0 {
			continue
		}
		m.Heard = append(m.Heard, name)
		m.Cells = append(m.Cells, Cell{Name: name, Revision: Revision(random.IntN(2))})
		m.Tables = append(m.Tables, Table{Name: name, Replicas: random.IntN(2)})
		m.SharedTables = append(m.SharedTables, SharedTable{Name: name, Revision: Revision(random.IntN(2))})
		m.Failovers = append(m.Failovers, Failover{Cell: name, Number: random.IntN(2)})
		for first := keyspace.Position(0); first < 6; first = m.Spans[len(m.Spans)-1].Last + 1 {
			last := first + keyspace.Position(random.IntN(2))
			m.Spans = append(m.Spans, Span{Table: name, First: first, Last: last, Revision: Revision(random.IntN(2))})
		}
	}
	return m
}

func TestChangesRebuildAMapAndItsDigest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		a, b := mapFromFewChoices(random), mapFromFewChoices(random)
		text, _ := json.Marshal(a.ChangesTo(b))
		var changes Changes
		if err := json.Unmarshal(text, &changes); err != nil {
			t.Fatal(err)
		}
		rebuilt, err := a.With(changes)
		if err != nil || fmt.Sprint(rebuilt) != fmt.Sprint(b) || a.Digest()+a.DigestChange(changes) != b.Digest() {
			t.Fatalf("%s makes\n%v, want\n%v: %v", text, rebuilt, b, err)
		}
		mapFromFewChoices(random).With(changes) // It may fail, but must not panic.
	}
}

func TestAMergeOfTheRecordsThatDifferIsAMergeOfAll(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		a, b := mapFromFewChoices(random), mapFromFewChoices(random)
		want := newest(slices.Concat(a.Spans, b.Spans), compareSpans, Span.compareAge)
		if got := a.Merge(b).Spans; !reflect.DeepEqual(got, want) {
			t.Fatalf("%v and\n%v make\n%v, want\n%v", a.Spans, b.Spans, got, want)
		}
	}
}
