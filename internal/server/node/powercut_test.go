package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A powerCuts copies the device of an ext4 file system, which holds just what a power cut would leave, and checks the copy.
type powerCuts struct {
	t          *testing.T
	cfg        Config
	image, dir string
	check      func(cfg Config, synced, flushed uint64) error

	// synced is the index of the log's last synced entry, and flushed is the last index that the store has flushed.
	synced, flushed atomic.Uint64

	mu   sync.Mutex // Held during a cut.
	cuts int
}

// On an onlyNewTables disk, every file but the store's tables has to come from the reserve.
type onlyNewTables struct {
	vfs.FS
	injector errorfs.Injector
}

// ReuseForWrite shows the file's operations to the injector, which package errorfs does not do for a reused file.
func (d onlyNewTables) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(oldname, newname, category)
	if err != nil {
		return nil, err
	}
	return errorfs.WrapFile(file, d.injector), nil
}

func (d onlyNewTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if ext := filepath.Ext(name); ext != ".sst" && ext != ".blob" {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

func newPowerCuts(t *testing.T, check func(cfg Config, synced, flushed uint64) error) *powerCuts {
	if _, err := exec.LookPath("mkfs.ext4"); err != nil || os.Getuid() != 0 || os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("it needs CELLSTONE_SOAK, root and mkfs.ext4")
	}
	c := &powerCuts{t: t, check: check, image: filepath.Join(t.TempDir(), "image"), dir: t.TempDir()}
	c.cfg = Config{DataDir: c.dir, LogSize: 1 << 20, Memory: 256 << 20, Logger: slog.New(slog.DiscardHandler)}
	// The journal is committed only by syncs, so the device does not change while it is copied.
	c.shell("truncate -s 200M $0 && mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 $0 && mount -o loop,commit=3600 $0 $1",
		c.image, c.dir)
	t.Cleanup(func() { c.shell("umount $0", c.dir) })
	return c
}

// The power is cut before each operation that changes the disk, while the log and the store live on recycled files.
func TestAPowerCutLosesNothingFromRecycledFiles(t *testing.T) {
	c := newPowerCuts(t, checkAfterCut)
	first := newReserve(t.Context(), c.cfg, vfs.Default, func() {})
	if err := c.start(first); err != nil || first.Refill() != nil {
		t.Fatal("the first start failed: ", err)
	}
	syscall.Sync()
	injector := errorfs.InjectorFunc(c.before)
	disk := onlyNewTables{errorfs.Wrap(vfs.Default, injector), injector}
	for start := 0; start < 10 && !t.Failed(); start++ {
		if err := c.start(newReserve(t.Context(), c.cfg, disk, func() {})); err != nil {
			t.Fatal(err)
		}
	}
	t.Logf("the power was cut %d times", c.cuts)
}

func (c *powerCuts) shell(script string, args ...string) {
	if out, err := exec.Command("sh", append([]string{"-c", script}, args...)...).CombinedOutput(); err != nil {
		c.t.Errorf("%s: %v: %s", script, err, out)
	}
}

func entryData(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, 10_000) }

// start opens the log and the store, and writes to both.
func (c *powerCuts) start(fs vfs.FS) error {
	log, rows, err := openDisk(fs, c.cfg, func(err error) { c.t.Error(err) })
	if err != nil {
		return err
	}
	defer log.Close()
	defer rows.Close()
	r := log.Attach(1, 1, raftlog.Position{})
	for range 2 {
		index := c.synced.Load() + 1
		entry := &pb.Entry{Index: &index, Term: &index, Data: entryData(index)}
		r.Save(&pb.Message{Term: &index, Entries: []*pb.Entry{entry}})
		write := log.Take()
		if err := write.Perform(); err != nil {
			return err
		}
		log.Synced(write)
		c.synced.Store(index)
	}
	state := store.State{Range: cell.NewRange(1, keyspace.Whole(1), []cell.NodeID{1}), Index: c.synced.Load(), Term: 1}
	if err := rows.Apply([]store.Update{{State: state, Reshaped: true}}); err != nil {
		return err
	}
	if err := rows.Flush(); err != nil {
		return err
	}
	c.flushed.Store(state.Index)
	return nil
}

// copyAtRest copies the device again if another goroutine's operation, which had already begun, changed it meanwhile.
const copyAtRest = `until was=$(stat -c %y $0) && cp $0 $0.cut && [ "$was" = "$(stat -c %y $0)" ]; do :; done`

// before cuts the power twice: as things are, and after another program's sync has committed the file system's journal.
func (c *powerCuts) before(op errorfs.Op) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead || c.t.Failed() {
		return nil
	}
	for _, commit := range []string{"true", "touch $2/other && sync $2/other"} {
		c.cuts++
		synced, flushed := c.synced.Load(), c.flushed.Load()
		cfg := c.cfg
		cfg.DataDir = c.image + ".mounted"
		c.shell(commit+" && mkdir -p $1 && "+copyAtRest+" && mount -o loop $0.cut $1", c.image, cfg.DataDir, c.dir)
		if err := c.check(cfg, synced, flushed); err != nil {
			c.t.Errorf("cut %d, at %s: %v", c.cuts, op.Path, err)
		}
		c.shell("umount $0.mounted && rm $0.cut", c.image)
	}
	return nil
}

// checkNothingStale checks that no segment holds an entry of another, which it could only have from its file's last use.
// Such bytes seldom pass for a batch, so reading the log would not show them.
func checkNothingStale(cfg Config, last uint64) error {
	holders := map[uint64]string{}
	segments, _ := filepath.Glob(filepath.Join(cfg.DataDir, logDir, "*.log"))
	for _, segment := range segments {
		contents, err := os.ReadFile(segment)
		if err != nil {
			return err
		}
		for index := uint64(1); index <= last; index++ {
			if !bytes.Contains(contents, entryData(index)[:100]) {
				continue
			}
			if holders[index] != "" {
				return fmt.Errorf("entry %d is in both %s and %s", index, holders[index], segment)
			}
			holders[index] = segment
		}
	}
	return nil
}

func checkAfterCut(cfg Config, synced, flushed uint64) error {
	if err := checkNothingStale(cfg, synced); err != nil {
		return err
	}
	log, rows, err := openDisk(vfs.Default, cfg, func(error) {})
	if err != nil {
		return err
	}
	defer log.Close()
	defer rows.Close()
	if states, _, err := rows.Replicas(); err != nil || len(states) != 1 || states[0].Index < flushed {
		return fmt.Errorf("the store had flushed index %d, and has %v: %v", flushed, states, err)
	}
	r := log.Attach(1, 1, raftlog.Position{})
	if last, term := r.Last().Index, r.HardState().GetTerm(); last < synced || last > synced+1 || term != last {
		return fmt.Errorf("the log had synced index and term %d, and has index %d and term %d", synced, last, term)
	}
	entries, err := r.Entries(1, r.Last().Index+1, math.MaxUint64)
	for _, entry := range entries {
		if !bytes.Equal(entry.Data, entryData(entry.GetIndex())) {
			return fmt.Errorf("entry %d has changed", entry.GetIndex())
		}
	}
	return err
}
