package sim

import (
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// These happen only if settings.ownIDs is set.
const (
	ownIDsMerged     Happening = "runs of own ids merged"
	retryFileRefused Happening = "retry file refused for lack of space"
	retryFileUnread  Happening = "retry file unreadable"
)

// storeFS has faults only in retry files, since Pebble uses its own from goroutines that the simulation does not schedule.
func (m *machine) storeFS() vfs.FS {
	if !m.site.settings.ownIDs {
		return m.drive.store
	}
	const refuseEvery = 13 // Space can also run out between a look at it and a write.
	writes := 0
	return errorfs.Wrap(m.drive.store, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !strings.HasPrefix(op.Path, "store/retries/"):
		case op.Kind == errorfs.OpFileReadAt && m.hasBadRetryFiles:
			m.site.tally[retryFileUnread]++
			return syscall.EIO
		case op.Kind == errorfs.OpFileWrite:
			if writes++; m.space != multiraft.Roomy || writes%refuseEvery == 0 {
				m.site.tally[retryFileRefused]++
				return syscall.ENOSPC
			}
		}
		return nil
	}))
}
