package store

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// leaveMostlyGarbage leaves a closed store with a blob file that is due for a rewrite. A bubble's clock is decades
// behind, so the file is old enough once the bubble has ended.
func leaveMostlyGarbage(t *testing.T, o Options) {
	bubble.Test(t, func(t *testing.T) {
		r, state := openWith(t, o), stateOf(1, keyspace.Whole(1))
		defer r.close()
		r.apply(&state, rowsOf(100, 4000))
		r.must(r.Flush())
		r.apply(&state, rowsOf(90, 0))
		r.must(r.Flush())
		r.must(r.Compact(t.Context(), state.Range.Bounds))
	})
}

// listsOfLiveValues returns where each table has the block that only a rewrite reads.
func listsOfLiveValues(t *testing.T, o Options) map[string]int64 {
	offsets := map[string]int64{}
	tables, _ := filepath.Glob(filepath.Join(o.Dir, "*.sst"))
	for _, path := range tables {
		contents, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		reader, err := sstable.NewMemReader(contents, pebbleOptions(o).MakeReaderOptions())
		if err != nil {
			t.Fatal(err)
		}
		layout, err := reader.Layout()
		if err != nil {
			t.Fatal(err)
		}
		if layout.BlobReferenceIndex.Length > 0 {
			offsets[path] = int64(layout.BlobReferenceIndex.Offset)
		}
		reader.Close()
	}
	return offsets
}

func TestARewriteThatFailsIsReportedAndNotRepeatedForEver(t *testing.T) {
	const tooMany = 100
	for _, fault := range []string{"read", "create", "sync"} {
		t.Run(fault, func(t *testing.T) {
			o := options(vfs.Default)
			o.Dir, o.CompactionFloor, o.Sleep = t.TempDir(), 1, time.Sleep
			leaveMostlyGarbage(t, o)
			lists := listsOfLiveValues(t, o)

			var faults atomic.Int64
			var rewriting atomic.Bool
			repeated, reported := make(chan struct{}), make(chan error, 1)
			o.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				creates := op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".blob")
				offset, hasList := lists[op.Path]
				hit := map[string]bool{
					"read":   op.Kind == errorfs.OpFileReadAt && hasList && op.Offset == offset,
					"create": creates,
					"sync":   op.Kind == errorfs.OpFileSync && op.Path == o.Dir && rewriting.Load(),
				}[fault]
				rewriting.CompareAndSwap(false, creates)
				if !hit {
					return nil
				}
				switch count := faults.Add(1); {
				case count == tooMany:
					close(repeated)
				case count > tooMany: // So that the store can be closed.
					return nil
				}
				return syscall.EIO
			}))
			o.Failed = func(err error) {
				select {
				case reported <- err:
				default:
				}
			}
			began := time.Now()
			r := openWith(t, o)
			defer r.Close()
			select {
			case <-reported:
			case <-repeated:
				if len(reported) > 0 {
					return
				}
				var bytes int64
				blobs, _ := filepath.Glob(filepath.Join(o.Dir, "*.blob"))
				for _, path := range blobs {
					var stat syscall.Stat_t
					syscall.Stat(path, &stat)
					bytes += 512 * stat.Blocks
				}
				descriptors, _ := os.ReadDir("/proc/self/fd")
				t.Errorf("EIO came %d times in %v and was never reported; %d blob files now take %d bytes, and %d files are open",
					tooMany, time.Since(began), len(blobs), bytes, len(descriptors))
			case <-time.After(patience):
				t.Fatal("no rewrite met the fault")
			}
		})
	}
}
