package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFewSyncsLengthenALogThatIsExtendedAhead(t *testing.T) {
	const writes = 1000
	r := open(t, vfs.NewMem(), 1<<30)
	lengths := map[int64]bool{}
	for range writes {
		r.log.begin(recordPadding)
		w := r.log.Take()
		w.ExtendAhead()
		r.must(w.Perform())
		r.log.Synced(w)
		info, err := r.fs.Stat(r.log.files.path(1))
		r.must(err)
		lengths[info.Size()] = true
	}
	if len(lengths) > writes/batchesAhead+1 {
		t.Errorf("%d of %d writes lengthened the file", len(lengths), writes)
	}
	end := r.log.head
	if r.restart(first); r.log.head != end {
		t.Errorf("the log ended at %v, and after a restart at %v", end, r.log.head)
	}
}
