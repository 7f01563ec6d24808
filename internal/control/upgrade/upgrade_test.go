package upgrade

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const older, newer release.Protocol = 12, 13

// A world is a fleet in the middle of an upgrade.
type world struct {
	nodes [3]node
	sent  release.Stage // The furthest that a finalization has asked for. It may arrive at any time.
}

type node struct {
	release.Protocols
	down      bool
	storesNew bool // Its folder has the new formats.
}

func (w world) survey() adminapi.Upgrade {
	var nodes []adminapi.NodeStatus
	for i, n := range w.nodes {
		status := adminapi.NodeStatus{Name: fmt.Sprint("n", i), State: adminapi.Live, Protocols: n.Protocols}
		if n.down {
			status.State = adminapi.Suspect
		}
		nodes = append(nodes, status)
	}
	return Survey(nodes, nil)
}

// successors returns each world that one event leads to.
func (w world) successors(next func(adminapi.Upgrade) (release.Stage, error)) (all []world) {
	if stage, err := next(w.survey()); err == nil {
		all = append(all, world{w.nodes, w.sent.Merge(stage)})
	}
	for i, n := range w.nodes {
		become := func(n node) {
			changed := w
			changed.nodes[i] = n
			all = append(all, changed)
		}
		for build := n.Fenced; build <= newer; build++ { // A restart with any build that opens the folder.
			become(node{Protocols: release.Protocols{Newest: build, Stage: n.Stage}, storesNew: n.storesNew})
		}
		if n.down {
			continue
		}
		become(node{n.Protocols, true, n.storesNew})
		become(node{n.Advanced(w.sent), false, n.storesNew})
		for _, peer := range w.nodes {
			if !peer.down && peer.CanTalkTo(n.Protocols) {
				become(node{n.Advanced(peer.Stage), false, n.storesNew})
				become(node{n.Protocols, false, n.storesNew || peer.Active == newer}) // On a connection that was open before.
			}
		}
	}
	return all
}

// explore reports whether an older build can ever open a folder that has the new formats, and whether an upgrade can end.
func explore(next func(adminapi.Upgrade) (release.Stage, error)) (unsafe, ends bool) {
	first := node{Protocols: release.Protocols{Newest: older, Stage: release.Stage{Fenced: older, Active: older}}}
	queue, seen := []world{{nodes: [3]node{first, first, first}}}, map[world]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		if seen[w] {
			continue
		}
		seen[w] = true
		u := w.survey()
		ends = ends || u.State == adminapi.UpgradeDone && u.Active == newer && u.Unheard == nil
		unsafe = unsafe || slices.ContainsFunc(w.nodes[:], func(n node) bool { return n.storesNew && n.Newest < newer })
		queue = append(queue, w.successors(next)...)
	}
	return unsafe, ends
}

func TestNoOrderOfRestartsShowsNewFormatsToAnOlderBuild(t *testing.T) {
	if unsafe, ends := explore(Next); unsafe || !ends {
		t.Errorf("unsafe: %v; the upgrade can end: %v", unsafe, ends)
	}
}

func TestEachWaitIsNeeded(t *testing.T) {
	for name, hurry := range map[string]func(*adminapi.Upgrade){
		"for every fence":  func(u *adminapi.Upgrade) { u.State = adminapi.UpgradeActivating },
		"for silent nodes": func(u *adminapi.Upgrade) { u.Unheard = nil },
	} {
		if unsafe, _ := explore(func(u adminapi.Upgrade) (release.Stage, error) { hurry(&u); return Next(u) }); !unsafe {
			t.Errorf("nothing went wrong without the wait %s", name)
		}
	}
}

func TestFinalizingIsRefusedWithItsReason(t *testing.T) {
	running := func(name string, build release.Protocol) adminapi.NodeStatus {
		return adminapi.NodeStatus{Name: name, State: adminapi.Live,
			Protocols: release.Protocols{Newest: build, Stage: release.Stage{Fenced: older, Active: older}}}
	}
	for want, u := range map[string]adminapi.Upgrade{
		"the build on a2 does not know protocol 13": Survey([]adminapi.NodeStatus{running("a1", newer), running("a2", older)}, nil),
		"there is no report from west":              Survey([]adminapi.NodeStatus{running("a1", newer)}, []string{"west"}),
		"there is no report from a3":                Survey([]adminapi.NodeStatus{running("a1", newer), {Name: "a3", State: adminapi.Live}}, nil),
	} {
		_, err := Next(u)
		if refusal, ok := errors.AsType[*adminapi.Error](err); !ok || refusal.Message != want {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
