package reportdiff

import (
	"encoding/json"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// anyReplica fills in every field by reflection, so that a new field is covered too.
var anyReplica = rapid.Custom(func(t *rapid.T) replica {
	s := rapid.Make[replica]().Draw(t, "replica")
	s.Range.ID %= 6
	if len(s.Range.Replicas) == 0 {
		s.Range.Replicas = nil
	} else {
		s.Range.Replicas[0].Role = cell.Voter
	}
	return s
})

func asJSON(list []replica) string {
	text, _ := json.Marshal(append([]replica{}, list...))
	return string(text)
}

func TestEditsCarryAllThatJSONWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.SliceOfN(anyReplica, 0, 6).Draw(t, "base")
		var next []replica
		for _, s := range append(slices.Clone(base), replica{}) {
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0:
				next = append(next, s)
			case 1:
				n := numbersOf(&s)
				n[rapid.IntRange(0, len(n)-1).Draw(t, "field")] = rapid.Uint64().Draw(t, "value")
				n.store(&s)
				next = append(next, s)
			case 2:
				next = append(next, anyReplica.Draw(t, "in its place"))
			case 3:
				next = append(next, anyReplica.Draw(t, "before it"), s)
			}
		}
		before := asJSON(base)
		got, err := Apply(nil, base, Encode(base, next))
		if err != nil || asJSON(got) != asJSON(next) || asJSON(base) != before {
			t.Fatalf("got %s (%v), want %s", asJSON(got), err, asJSON(next))
		}
		if edits := Encode(next, next); len(edits) > 0 {
			t.Fatalf("no change takes %d bytes", len(edits))
		}
	})
}

func TestMalformedEditsAreAnError(t *testing.T) {
	base := []replica{{Applied: 1}}
	for name, edits := range map[string][]byte{
		"keeps too many":   {2, 0},
		"removes too many": {0, 0, 0, 0},
		"edits too many":   {1, firstNumber, 2},
		"is cut short":     {0, firstNumber},
		"has an odd flag":  {0, 0x80, 0x80, 0x80, 0x80, 1},
		"has bad JSON":     {0, hasOthers, 1, '{'},
		"has many members": {0, hasMembers, 100},
	} {
		if _, err := Apply(nil, base, edits); err == nil {
			t.Errorf("a list of edits that %s was accepted", name)
		}
	}
}
