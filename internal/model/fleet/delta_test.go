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

// A field that is added to Map must be added to its digest, its changes and its merge too.
func TestEveryFieldOfAMapTravels(t *testing.T) {
	for field := range reflect.TypeFor[Map]().Fields() {
		var empty, m Map
		fill(reflect.ValueOf(&m).Elem().FieldByIndex(field.Index))
		if m.Digest() == empty.Digest() {
			t.Errorf("the digest ignores %s", field.Name)
		}
		text, _ := json.Marshal(empty.ChangesTo(&m))
		var changes Changes
		if err := json.Unmarshal(text, &changes); err != nil {
			t.Fatal(err)
		}
		if rebuilt, err := empty.With(changes); err != nil || !reflect.DeepEqual(rebuilt, &m) {
			t.Errorf("the changes lose %s: they make %+v: %v", field.Name, rebuilt, err)
		}
		if empty.Digest()+empty.DigestChange(changes) != m.Digest() {
			t.Errorf("the change of the digest ignores %s", field.Name)
		}
		if empty.Merge(&m).Digest() != m.Digest() || m.Merge(&empty).Digest() != m.Digest() {
			t.Errorf("a merge loses %s", field.Name)
		}
	}
}

// fill gives every part of a value something other than zero.
func fill(v reflect.Value) {
	switch {
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(1)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("a")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Array:
		fill(v.Index(0))
	case v.Kind() == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	default:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	}
}
