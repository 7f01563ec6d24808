package backup

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/changefeed"
)

func TestAFullTemporaryFolderFailsARestore(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	var full atomic.Bool
	full.Store(true)
	o, err := newOverlay(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})))
	must(t, err)
	defer full.Store(false) // Pebble would go on trying beside the other tests.
	for i := 0; i < 400 && err == nil; i++ {
		err = o.apply(t.Context(), "t", []changefeed.Change{{Kind: changefeed.Written, Key: fmt.Append(nil, i), Value: make([]byte, 1<<20)}})
	}
	if err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("the changes gave %v", err)
	}
	must(t, o.close())
}
