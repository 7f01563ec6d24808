package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const listsAtOnce = 16

// checkRestorable fails unless the chain's last backup has all that a restore of some of its tables reads. It lists the files,
// and reads none. A backup asks it before it is finished, and a verification and a restore before they read.
func (c chain) checkRestorable(ctx context.Context, tables []adminapi.TableSpec) error {
	needed, err := c.filesOf(tables)
	if err != nil {
		return err
	}
	return each(ctx, len(c), listsAtOnce, func(ctx context.Context, i int) error { return checkFiles(ctx, c[i].store, needed[i]) })
}

// A neededFile is what a manifest says of a file of any kind.
type neededFile struct {
	store        Store
	name, sha256 string
	size         int64
}

// filesOf returns, for each backup, the files that a restore of some of the last one's tables reads.
func (c chain) filesOf(tables []adminapi.TableSpec) ([][]neededFile, error) {
	needed := make([][]neededFile, len(c))
	for _, table := range slices.Sorted(maps.Keys(storedTables(tables))) {
		first, err := c.lastCopyOf(table)
		if err != nil {
			return nil, err
		}
		for i := first; i < len(c); i++ {
			needed[i] = append(needed[i], c[i].filesOf(table)...)
		}
	}
	return needed, nil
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

func (m *Manifest) filesOf(table string) (files []neededFile) {
	for _, f := range m.Files {
		if f.Table == table {
			files = append(files, neededFile{m.store, f.Name, f.SHA256, f.Size})
		}
	}
	for _, f := range m.changeFiles(table) {
		if f.Dropped == nil {
			files = append(files, neededFile{m.store, f.Name, f.SHA256, f.Size})
		}
	}
	return files
}

func checkFiles(ctx context.Context, store Store, needed []neededFile) error {
	if len(needed) == 0 {
		return nil
	}
	found, err := store.within(rowsFolder).sizes(ctx)
	if err != nil {
		return err
	}
	for _, f := range needed {
		switch size, exists := found[path.Base(f.name)]; {
		case !exists:
			return errMissing(store, f.name)
		case size != f.size:
			return damaged(store.String()+"/"+f.name, "it has %d bytes, and should have %d", size, f.size)
		}
	}
	return nil
}

// leastScrubbed is what a file counts for, however small it is.
const leastScrubbed = 256 << 10

// scrub checks the contents of the files that the last backup needs, since nothing but a read shows damage. If they have more than
// o.Reread, it checks one share of them, and the next share in the next turn.
func (c chain) scrub(ctx context.Context, turn int, o Options) error {
	needed, err := c.filesOf(c[len(c)-1].Tables)
	if err != nil {
		return err
	}
	shares, offset := [][]neededFile{nil}, int64(0)
	for _, f := range slices.Concat(needed...) {
		if f.size == 0 {
			continue
		}
		if o.Reread > 0 && offset >= int64(o.Reread) {
			shares, offset = append(shares, nil), 0
		}
		shares[len(shares)-1], offset = append(shares[len(shares)-1], f), offset+max(f.size, leastScrubbed)
	}
	if len(shares) > 1 {
		o.Notice(fmt.Sprintf("This reads only one part in %d of the backups that it builds on, so it would not notice damage to the rest.", len(shares)))
	}
	share := shares[turn%len(shares)]
	return each(ctx, len(share), listsAtOnce, func(ctx context.Context, i int) error { return share[i].checkSum(ctx) })
}

func (f neededFile) checkSum(ctx context.Context) error {
	file, err := f.store.open(ctx, f.name)
	if err != nil {
		return err
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return err
	}
	if hex.EncodeToString(sum.Sum(nil)) != f.sha256 {
		return damaged(f.store.String()+"/"+f.name, "its checksum does not match")
	}
	return nil
}

func errMissing(store Store, name string) error {
	return adminapi.Errorf(adminapi.Invalid, CodeIncomplete, "%s/%s is missing", store, name)
}
