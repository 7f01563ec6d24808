package checkpoint_test

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/checkpoint"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

func row(position int, value string) eval.Change {
	return eval.Change{Position: keyspace.Position(position), Key: fmt.Append(nil, "k", position), Row: eval.Row{Value: []byte(value), Version: 7}}
}

func stored(rows ...eval.Change) iter.Seq2[eval.Change, error] {
	return func(yield func(eval.Change, error) bool) {
		for _, r := range rows {
			if !yield(r, nil) {
				return
			}
		}
	}
}

func manyRows() (rows []eval.Change) {
	for i := range 3000 {
		rows = append(rows, row(i, fmt.Sprint(i*i*i)))
	}
	return rows
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readAll(t *testing.T, f checkpoint.Folder, id string, pageSize int) (rows []string) {
	t.Helper()
	for place := []byte(nil); ; {
		page, next, err := f.Page(id, place, pageSize)
		must(t, err)
		for _, c := range page {
			if c.Deleted {
				c.Row.Value = []byte("(deleted)")
			}
			rows = append(rows, fmt.Sprintf("%s=%s", c.Key, c.Row.Value))
		}
		if place = next; next == nil {
			return rows
		}
	}
}

func TestACheckpointHasTheStoredRowsAsTheLogWouldLeaveThem(t *testing.T) {
	f := checkpoint.Folder{FS: vfs.NewMem(), Dir: "checkpoints"}
	deleted := row(4, "")
	deleted.Deleted = true
	logged := []eval.Change{row(9, "last"), row(2, "superseded"), row(1, "first"), deleted, row(2, "replaced"), row(5, "between")}
	saved, err := f.Save(cell.Checkpoint{ID: "a", LastWrite: 3}, stored(row(2, "old"), row(3, "kept"), row(4, "old"), row(6, "")), logged, math.MaxUint64)
	must(t, err)
	want := []string{"k1=first", "k2=replaced", "k3=kept", "k4=(deleted)", "k5=between", "k6=", "k9=last"}
	for _, pageSize := range []int{1, 1 << 20} {
		if got := readAll(t, f, "a", pageSize); !slices.Equal(got, want) {
			t.Errorf("pages of %d bytes have %q", pageSize, got)
		}
	}
	if saved.Rows != 7 || saved.Bytes == 0 || saved.LastWrite != 3 {
		t.Errorf("it is described as %+v", saved)
	}
}

// Each run lets one more call of the file system succeed, and then cuts the power.
func TestAPowerCutLeavesACheckpointWholeOrAbsent(t *testing.T) {
	rows := manyRows()
	for calls, saved := 0, false; !saved; calls++ {
		disk := vfs.NewCrashableMem()
		var images []*vfs.MemFS
		cutPower := func() {
			for _, kept := range []int{0, 100} {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(1, 2))}))
			}
		}
		left := calls
		counting := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left == -1 {
				cutPower()
			}
			return nil
		}))
		_, err := checkpoint.Folder{FS: counting, Dir: "checkpoints"}.Save(cell.Checkpoint{ID: "a"}, stored(rows...), nil, math.MaxUint64)
		must(t, err)
		if saved = images == nil; saved {
			cutPower()
		}
		for _, image := range images {
			f := checkpoint.Folder{FS: image, Dir: "checkpoints"}
			list, err := f.Open()
			must(t, err)
			names, _ := image.List("checkpoints")
			if len(names) != len(list) || saved && len(list) == 0 || len(list) > 0 && len(readAll(t, f, "a", 1<<20)) != len(rows) {
				t.Fatalf("after %d calls the folder has %q, and lists %+v", calls, names, list)
			}
		}
	}
}

func TestACheckpointThatDoesNotFitLeavesNothing(t *testing.T) {
	failWrites := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	for name, c := range map[string]struct {
		fs   vfs.FS
		room uint64
	}{"too little room": {vfs.NewMem(), 10 << 10}, "a full disk": {errorfs.Wrap(vfs.NewMem(), failWrites), math.MaxUint64}} {
		_, err := checkpoint.Folder{FS: c.fs, Dir: "checkpoints"}.Save(cell.Checkpoint{ID: "a"}, stored(manyRows()...), nil, c.room)
		if names, _ := c.fs.List("checkpoints"); !errors.Is(err, checkpoint.ErrNoRoom) || len(names) > 0 {
			t.Errorf("%s gives %v, and leaves %q", name, err, names)
		}
	}
}

func TestADamagedCheckpointIsListedUntilItIsForgotten(t *testing.T) {
	f := checkpoint.Folder{FS: vfs.NewMem(), Dir: "checkpoints"}
	must(t, f.FS.MkdirAll(f.Dir, 0o700))
	for _, name := range []string{"checkpoints/a.sst", "other.sst"} {
		file, err := f.FS.Create(name, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write([]byte("not a table"))
		must(t, errors.Join(err, file.Close()))
	}
	if list, err := f.Open(); err != nil || len(list) != 1 || !list[0].Damaged || list[0].ID != "a" {
		t.Fatalf("the folder lists %+v, %v", list, err)
	}
	if _, _, err := f.Page("a", nil, 1); err == nil {
		t.Error("its rows could be read")
	}
	if err := f.Forget("../other"); !errors.Is(err, checkpoint.ErrNotFound) {
		t.Errorf("forgetting a file outside the folder gives %v", err)
	}
	must(t, f.Forget("a"))
	if list, err := f.Open(); err != nil || len(list) > 0 {
		t.Errorf("the folder still lists %+v, %v", list, err)
	}
}
