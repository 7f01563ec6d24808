package backup

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func TestAnOwnIDThatNamesNoTableGoesToEachGroupThatMayHaveIt(t *testing.T) {
	const print, expires, hasExpiry = 7, 1000, 1
	record := kv.AppendResult(codec.AppendWord(codec.AppendUint(codec.AppendWord(nil, uint64(print)), hasExpiry), uint64(expires)), new(kv.Result))
	row := eval.Keyed{Row: eval.Row{Value: eval.AppendRetry(nil, &eval.Retry{ID: kv.ParseRequestID("order-1"), Record: record})}}
	in := func(groups ...string) (tables []adminapi.TableSpec) {
		for i, group := range groups {
			tables = append(tables, adminapi.TableSpec{Name: string(rune('a' + i)), Group: group})
		}
		return tables
	}
	old, first, second := sharedtable.GroupName(1), sharedtable.GroupName(2), sharedtable.GroupName(3)
	for only, want := range map[string]int{"": 1, "a": 0} {
		r := Restore{Manifest: &Manifest{Tables: in(old, old, old)}, options: Options{Table: only}}
		to, err := r.destinationsIn(Layout{Tables: in(first, first, second)})
		must(t, err)
		if sorted := to.sort(old, []eval.Keyed{row}); len(sorted[first]) != want || len(sorted[second]) != want {
			t.Errorf("with --table=%q, the id goes to %v", only, sorted)
		}
	}
}
