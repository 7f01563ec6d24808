package backup

import (
	"context"
	"slices"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A chain belongs to one fleet, which its manifests name. A chain or a node of a70e083e names none, so other evidence must do.

func errOtherFleet(format string, root Store) error {
	return adminapi.Errorf(adminapi.Refused, CodeOtherFleet, format, root).Advise("Give each fleet a path of its own, also one that was restored from this path.")
}

// checkOwner fails unless the chain names the backup's fleet, or a feed or the event log of that fleet knows the last backup.
func (n *nextLink) checkOwner(ctx context.Context, m *Manifest, feeds *follower) error {
	named := func(link *Manifest) bool { return link.Fleet != "" && link.Fleet == m.Fleet }
	previous := n.previous()
	if previous == nil || slices.ContainsFunc(n.earlier, named) || feeds.knewACursor() {
		return nil
	}
	log, err := call(ctx, feeds.fleet, adminapi.MethodEvents, adminapi.EventsRequest{})
	made := func(e adminapi.Event) bool {
		return e.Subject == previous.ID && (e.Action == actionBegan || e.Action == actionEnded)
	}
	if err != nil || slices.ContainsFunc(log.Events, made) {
		return err
	}
	return errOtherFleet("the backups in %s seem to be of another fleet, since this one's events and feeds know nothing of the last", n.root)
}
