// Package upgrade decides when a fleet may begin to write the formats of a new release.
//
// It keeps no state. Each step follows from what the nodes report, so a finalization that was interrupted is simply
// asked for again. First every node is fenced, which shuts older builds out of its folder and its connections. Only then is
// any node activated. So no older build ever meets a new format. See journal/4200.
package upgrade

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Survey sums up the nodes of the cells that have answered. It is also given the names of those that have not.
func Survey(nodes []adminapi.NodeStatus, silentCells []string) adminapi.Upgrade {
	u := adminapi.Upgrade{Unheard: slices.Clone(silentCells), Builds: []adminapi.BuildStatus{}}
	var heard []release.Protocols
	for _, n := range nodes {
		if n.State != adminapi.Live || n.Protocols.Newest == 0 {
			u.Unheard = append(u.Unheard, n.Name)
			continue
		}
		heard = append(heard, n.Protocols)
		u.Builds = addToBuilds(u.Builds, n)
		u.Target = max(u.Target, n.Protocols.Newest)
		u.Active = min(cmp.Or(u.Active, n.Protocols.Active), n.Protocols.Active)
	}
	slices.SortFunc(u.Builds, func(a, b adminapi.BuildStatus) int {
		return cmp.Or(cmp.Compare(a.Protocol, b.Protocol), cmp.Compare(a.Version, b.Version))
	})
	u.State = stateOf(heard, u.Target)
	return u
}

func addToBuilds(builds []adminapi.BuildStatus, n adminapi.NodeStatus) []adminapi.BuildStatus {
	for i, b := range builds {
		if b.Version == n.Version && b.Protocol == n.Protocols.Newest {
			builds[i].Nodes = append(b.Nodes, n.Name)
			return builds
		}
	}
	return append(builds, adminapi.BuildStatus{Version: n.Version, Protocol: n.Protocols.Newest, Nodes: []string{n.Name}})
}

func stateOf(nodes []release.Protocols, target release.Protocol) adminapi.UpgradeState {
	some := func(is func(release.Protocols) bool) bool { return slices.ContainsFunc(nodes, is) }
	switch {
	case !some(func(p release.Protocols) bool { return p.Active < target }):
		return adminapi.UpgradeDone
	case !some(func(p release.Protocols) bool { return p.Fenced < target }):
		return adminapi.UpgradeActivating
	case some(func(p release.Protocols) bool { return p.Fenced == target }):
		return adminapi.UpgradeFencing
	case some(func(p release.Protocols) bool { return p.Newest < target }):
		return adminapi.UpgradeRolling
	}
	return adminapi.UpgradeReady
}

// Next returns the stage to which every node may now advance, or else an *adminapi.Error.
func Next(u adminapi.Upgrade) (release.Stage, error) {
	var behind []string
	for _, b := range u.Builds {
		if b.Protocol < u.Target {
			behind = append(behind, b.Nodes...)
		}
	}
	switch {
	case len(behind) > 0:
		return release.Stage{}, adminapi.Errorf(adminapi.Refused, "mixed_versions", "the build on %s does not know protocol %d", Summary(behind), u.Target).
			Advise("Restart every node with the new program first. `cellstone upgrade status` lists them.")
	case len(u.Unheard) > 0:
		return release.Stage{}, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "there is no report from %s", Summary(u.Unheard)).
			Advise("Every node must take part. If one is gone for good, remove it; if a cell is, fail it over and forget it.")
	case u.State == adminapi.UpgradeReady || u.State == adminapi.UpgradeFencing:
		return release.Stage{Fenced: u.Target}, nil
	}
	return release.Stage{Fenced: u.Target, Active: u.Target}, nil
}

// Summary lists the first few of some names.
func Summary(names []string) string {
	const most = 5
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
