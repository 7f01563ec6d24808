package job

import "testing"

func TestARoleCoversEveryPartOfAPerCellTableOrJustOne(t *testing.T) {
	access := TableAccess{Read: List[string]{"profiles"}, Write: List[string]{"profiles@east-1"}}
	for table, want := range map[string][2]bool{
		"profiles@east-1": {true, true}, "profiles@east-10": {true, false}, "profiles": {true, false}, "profiles2@east-1": {}, "orders@profiles": {},
	} {
		if got := [2]bool{access.MayRead(table), access.MayWrite(table)}; got != want {
			t.Errorf("reading and writing %s are allowed: %v, want %v", table, got, want)
		}
	}
}
