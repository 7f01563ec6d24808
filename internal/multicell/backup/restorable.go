package backup

import (
	"context"
	"maps"
	"path"
	"slices"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const listsAtOnce = 16

// checkRestorable fails unless the chain's last backup has all that a restore of some of its tables reads. It lists the files,
// and reads none. A backup asks it before it is finished, and a verification and a restore before they read.
func (c chain) checkRestorable(ctx context.Context, tables []adminapi.TableSpec) error {
	needed := make([]map[string]int64, len(c)) // The sizes of each backup's files.
	for i := range needed {
		needed[i] = map[string]int64{}
	}
	for table := range storedTables(tables) {
		first, err := c.lastCopyOf(table)
		if err != nil {
			return err
		}
		for i := first; i < len(c); i++ {
			c[i].noteFiles(table, needed[i])
		}
	}
	return each(ctx, len(c), listsAtOnce, func(ctx context.Context, i int) error { return checkFiles(ctx, c[i].store, needed[i]) })
}

// lastCopyOf returns the place of the last backup that has a stored table's rows. The later ones have its changes.
func (c chain) lastCopyOf(table string) (int, error) {
	i := len(c) - 1
	for ; c[i].continues(table); i-- {
		if i == 0 || feedOf(c[i-1].Feeds, table) == nil {
			return 0, damaged(c[i].store.String(), "it goes on with table %s, which the backup before it lacks", table)
		}
	}
	return i, nil
}

func (m *Manifest) noteFiles(table string, sizes map[string]int64) {
	for _, f := range m.Files {
		if f.Table == table {
			sizes[f.Name] = f.Size
		}
	}
	for _, f := range m.changeFiles(table) {
		if f.Dropped == nil {
			sizes[f.Name] = f.Size
		}
	}
}

func checkFiles(ctx context.Context, store Store, needed map[string]int64) error {
	if len(needed) == 0 {
		return nil
	}
	found, err := store.within(rowsFolder).sizes(ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(needed)) {
		switch size, exists := found[path.Base(name)]; {
		case !exists:
			return errMissing(store, name)
		case size != needed[name]:
			return damaged(store.String()+"/"+name, "it has %d bytes, and should have %d", size, needed[name])
		}
	}
	return nil
}

func errMissing(store Store, name string) error {
	return adminapi.Errorf(adminapi.Invalid, CodeIncomplete, "%s/%s is missing", store, name)
}
