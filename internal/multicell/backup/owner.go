package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A chain belongs to one fleet, which its manifests name. A chain or a node of a70e083e names none, so other evidence must do.

func errOtherFleet(format string, root Store) error {
	return adminapi.Errorf(adminapi.Refused, CodeOtherFleet, format, root).Advise("Give each fleet a path of its own, also one that was restored from this path.")
}

// checkOwner fails unless the chain names the backup's fleet, or that fleet has a feed's cursor or a row from its last backup.
func (n *nextLink) checkOwner(ctx context.Context, m *Manifest, feeds *follower) error {
	named := func(link *Manifest) bool { return link.Fleet != "" && link.Fleet == m.Fleet }
	previous := n.previous()
	if previous == nil || slices.ContainsFunc(n.earlier, named) || feeds.knewACursor() {
		return nil
	}
	if rows, _ := previous.Totals(); rows == 0 && len(previous.Feeds) == 0 {
		m.Fleet = "" // It hides nothing, and must not shut the owner out.
		return nil
	}
	if shared, err := sharesARow(ctx, previous, m); err != nil || shared {
		return err
	}
	return errOtherFleet("the backups in %s seem to be of another fleet, since this one has no key as the last of them had it, and no feed that knows where it ended", n.root)
}

// A rowMark tells a row from any of another fleet, since even a restore gives new versions.
type rowMark struct {
	key     string
	version kv.Version
}

// marksCompared is more than one, because a range whose clock is behind can date a later write before a cut.
const marksCompared = 1000

// sharesARow reports whether the earlier of two backups has one of the later one's rows that are old enough for that.
func sharesARow(ctx context.Context, earlier, later *Manifest) (bool, error) {
	old := map[rowMark]bool{}
	_, err := later.findRow(ctx, func(row rowMark) bool {
		if row.version <= earlier.Cut {
			old[row] = true
		}
		return len(old) == marksCompared
	})
	if err != nil || len(old) == 0 {
		return false, err
	}
	return earlier.findRow(ctx, func(row rowMark) bool { return old[row] })
}

// findRow reads the backup's rows until one matches.
func (m *Manifest) findRow(ctx context.Context, matches func(rowMark) bool) (bool, error) {
	errFound := errors.New("found")
	for _, file := range m.Files {
		err := file.read(ctx, m.store, func(b block) error {
			for _, row := range b.rows {
				if !row.IsOwnID() && matches(rowMark{string(row.Key), row.Version}) {
					return errFound
				}
			}
			return context.Cause(ctx)
		})
		if errors.Is(err, errFound) {
			return true, nil
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}
