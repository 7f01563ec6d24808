package store

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
)

// Pebble starts the compactions that are due as it opens, and the blob files are counted just after that. If the opening
// goroutine is held up, a compaction may be recording its new blob files by then. A store that is called corrupt is
// set aside, so that must not look like a missing file.
func TestACompactionThatAddsBlobFilesDoesNotMakeASoundStoreLookCorrupt(t *testing.T) {
	bug := knownbug.Bug{ID: "storage-5", Symptom: `the check says: the store is corrupt`, ByChance: true}
	if knownbug.Expect(t, bug) {
		return
	}
	var compacting atomic.Bool
	recording, noteRecording := make(chan struct{}), atomic.Bool{}
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		isManifestSync := strings.Contains(op.Path, "MANIFEST") && op.Kind == errorfs.OpFileSync
		if isManifestSync && compacting.Load() && noteRecording.CompareAndSwap(false, true) {
			close(recording)
			time.Sleep(500 * time.Millisecond)
		}
		return nil
	}))

	// The tables hold their large values themselves, as those of a snapshot do, until a compaction makes a blob file.
	o := pebbleOptions(options(fs))
	o.DisableAutomaticCompactions = true
	policy := o.Experimental.ValueSeparationPolicy()
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		now := policy
		now.Enabled = compacting.Load()
		return now
	}
	db, err := pebble.Open("store", o)
	r := rig{t: t}
	r.must(err)
	defer db.Close()
	key := dataKey(nil, sectionRows, 1, 1, []byte("k"))
	for range 2 {
		r.must(db.Set(key, bytes.Repeat([]byte("v"), 1000), pebble.NoSync))
		r.must(db.Flush())
	}
	names, err := fs.List("store")
	r.must(err)

	compacting.Store(true)
	compacted := make(chan error, 1)
	go func() { compacted <- db.Compact(t.Context(), []byte{0}, []byte{0xff}, false) }()
	<-recording
	if err := checkBlobCount(db, names); err != nil {
		t.Errorf("no file is missing, and the check says: %v", err)
	}
	r.must(<-compacted)
}
