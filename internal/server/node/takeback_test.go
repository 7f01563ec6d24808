package node

import (
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// An unluckyNode is a plane that has only its disk open. Each of its ranges is a whole table of the same number.
type unluckyNode struct {
	*plane
	t *testing.T
}

func newUnluckyNode(t *testing.T) unluckyNode { return newUnluckyNodeOn(t, vfs.NewMem()) }

func newUnluckyNodeOn(t *testing.T, fs vfs.FS) unluckyNode {
	cfg := Config{DataDir: "/data", Logger: slog.New(slog.DiscardHandler), NoDiskReserve: true}.withDefaults()
	sockets, err := poller.New()
	n := unluckyNode{newPlane(t.Context(), nil, cfg, fs, nil, sockets), t}
	n.must(err)
	t.Cleanup(func() { sockets.Close() })
	n.must(n.openLogAndStore(cfg))
	n.must(n.log.Take().Perform())
	t.Cleanup(n.closeDisk)
	return n
}

func (n unluckyNode) must(err error) {
	if n.t.Helper(); err != nil {
		n.t.Fatal(err)
	}
}

func (n unluckyNode) closeDisk() { n.must(errors.Join(n.log.Close(), n.store.Close())) }

func (n unluckyNode) restartAfter(step func() error) {
	n.closeDisk()
	n.must(step())
	n.must(n.openLogAndStore(n.cfg))
}

func (n unluckyNode) hold(index uint64, ranges ...cell.RangeID) {
	for _, id := range ranges {
		state := store.State{Range: cell.NewRange(id, keyspace.Whole(keyspace.TableID(id)), []cell.NodeID{1}), Index: index}
		n.must(n.store.Apply([]store.Update{{State: state, Reshaped: true}}))
	}
	n.must(n.store.Flush())
}

// The file that cannot be read is in a subfolder, as retry files are.
const faultyFile = "/faulty/file"

// failToRead sets the store aside for a file that is missing until the fault passes.
func (n unluckyNode) failToRead() {
	n.restartAfter(func() error { return n.setStoreAside(&failedRead{Path: "/data/store" + faultyFile}) })
}

func (n unluckyNode) passFault(folder string, wanted ...keyspace.TableID) {
	u := n.loadUnreadable()
	for _, table := range wanted {
		u.Wanted = append(u.Wanted, keyspace.Whole(table))
	}
	n.must(n.fs.MkdirAll(n.fs.PathDir("/data/"+folder+faultyFile), 0o700))
	file, err := n.fs.Create("/data/"+folder+faultyFile, vfs.WriteCategoryUnspecified)
	n.must(err)
	n.restartAfter(func() error { return errors.Join(file.Close(), n.saveUnreadable(u)) })
}

func (n unluckyNode) expect(want string) {
	states, _, err := n.store.Replicas()
	n.must(err)
	var got []string
	for _, s := range states {
		got = append(got, fmt.Sprintf("%d@%d", s.Range.ID, s.Index))
	}
	if n.t.Helper(); fmt.Sprint(got) != want {
		n.t.Fatalf("the store has the ranges and indexes %v, not %s", got, want)
	}
}

func TestOnlyMissingAndWantedReplicasAreCopiedBack(t *testing.T) {
	n := newUnluckyNode(t)
	n.hold(10, 2, 3, 4)
	n.failToRead()
	n.hold(20, 2)
	n.passFault("store.damaged", 2, 3)
	n.expect("[2@20 3@10]")
}

func TestAnOlderStoreIsNotTakenBackInPlaceOfANewerOne(t *testing.T) {
	n := newUnluckyNode(t)
	n.hold(10, 2)
	n.failToRead()
	n.hold(20, 2)
	n.failToRead()
	n.passFault("store.damaged")
	n.expect("[]")
	n.passFault("store.damaged.2")
	n.expect("[2@20]")
}

func TestAStoreIsTakenBackPastAnEmptyOneThatFailedToo(t *testing.T) {
	n := newUnluckyNode(t)
	n.hold(10, 2)
	n.failToRead()
	n.failToRead()
	n.passFault("store.damaged")
	n.passFault("store.damaged.2")
	n.expect("[2@10]")
}

func TestNothingIsTakenBackOnceTheLogHasBeenTrimmed(t *testing.T) {
	n := newUnluckyNode(t)
	n.hold(10, 2, 3)
	n.failToRead()
	n.hold(20, 2)
	n.restartAfter(func() error { return n.fs.Rename("/data/log/0000000001.log", "/data/log/0000000009.log") })
	n.passFault("store.damaged", 3)
	n.expect("[2@20]")
}

// A file system may keep a later change to a folder and lose an earlier one. If the record of the stores and their folders
// came apart in that way, an older store could be taken back in place of a newer one.
func TestEachStepOfSettingAStoreAsideIsDurableBeforeTheNext(t *testing.T) {
	var mu sync.Mutex
	var steps []string
	step := regexp.MustCompile(`^(rename: .* -> |remove-all: )/data/(store[a-z.0-9]*|unreadable.json)$|^sync: /data$`)
	n := newUnluckyNodeOn(t, vfs.WithLogging(vfs.NewMem(), func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		if line := fmt.Sprintf(format, args...); step.MatchString(line) && line != "remove-all: /data/store" {
			steps = append(steps, line)
		}
	}))
	n.hold(10, 2)
	n.failToRead()
	n.failToRead()
	n.passFault("store.damaged")
	n.passFault("store.damaged.2")
	n.expect("[2@10]")

	mu.Lock()
	defer mu.Unlock()
	if !slices.Contains(steps, "rename: /data/store.damaged -> /data/store") {
		t.Fatalf("the test did not see the store being taken back: %q", steps)
	}
	const synced = "sync: /data"
	for i, line := range steps {
		if line != synced && (i+1 == len(steps) || steps[i+1] != synced) {
			t.Errorf("the folder was not synced after %q", line)
		}
	}
}
