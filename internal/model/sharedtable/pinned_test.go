package sharedtable

import (
	"testing"

	"github.com/cellstone/cellstone/internal/lab/golden"
)

func TestPinnedFormats(t *testing.T) {
	f := golden.New(t)
	defer f.Check()
	f.Linef("group: %s", GroupName(1))
	f.Linef("incarnation 37: %s", StoredName("table", 37))
	for _, key := range []string{"{tag}key", "key", "k}ey"} {
		stored := AppendKey(nil, "table", []byte(key))
		f.Linef("%s: %+q", key, stored)
		if table, got, ok := ParseKey(stored); !ok || string(table) != "table" || string(got) != key {
			t.Errorf("%q reads back as %q in %q", key, got, table)
		}
	}
}
