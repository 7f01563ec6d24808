package backup

import (
	"fmt"
	"testing"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestAPartOfAPerCellTableKeepsItsNameInAnyFleet(t *testing.T) {
	dir, _ := smallBackup(t, adminapi.TableSpec{Name: "t@old-1", Replicas: 3, PerCell: true})
	sibling := adminapi.TableSpec{Name: "t@new-1", Replicas: 5, PerCell: true}
	for name, c := range map[string]struct {
		existing  []adminapi.TableSpec
		table, as string
		want      adminapi.TableSpec
	}{
		"whole":            {want: adminapi.TableSpec{Name: "t", Replicas: 3, PerCell: true, RestoredCells: "old-1"}},
		"beside others":    {existing: []adminapi.TableSpec{sibling}, want: adminapi.TableSpec{Name: "t", Replicas: 5, PerCell: true, RestoredCells: "old-1"}},
		"renamed":          {table: "t", as: "u", want: adminapi.TableSpec{Name: "u", Replicas: 3, PerCell: true, RestoredCells: "old-1"}},
		"for another cell": {table: "t@old-1", as: "t@new-1", want: adminapi.TableSpec{Name: "t", Replicas: 3, PerCell: true, RestoredCells: "new-1"}},
		"as an ordinary":   {table: "t@old-1", as: "u", want: adminapi.TableSpec{Name: "u", Replicas: 3}},
	} {
		o := quiet
		o.Table, o.As = c.table, c.as
		r, err := Plan(t.Context(), layoutOnly{Cells: []string{"new-1"}, Tables: c.existing}, Folder(dir), o)
		must(t, err)
		if got := trialOf(r.Creates).Tables; fmt.Sprint(got) != fmt.Sprint([]adminapi.TableSpec{c.want}) {
			t.Errorf("%s: it creates %+v", name, got)
		}
	}
}

func TestNoPartThatARestoreFillsCanBeDropped(t *testing.T) {
	for _, c := range []struct {
		as, dropped string
		want        bool
	}{{"u", "u", true}, {"u", "u@a", true}, {"u@a", "u", true}, {"u@a", "u@b", false}, {"u", "t", false}} {
		r := Restore{Manifest: &Manifest{ID: "1"}, options: Options{Table: "t", As: c.as}}
		if MayFill(r.name(), c.dropped) != c.want {
			t.Errorf("got the opposite of %+v", c)
		}
	}
}
