package localfleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// These tests are about processes and folders, so the test program stands in
// for a node. The tests of cmd/cellstone run real ones.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		fmt.Println(serveAsNode())
		os.Exit(1)
	}
	m.Run()
}

// serveAsNode says that all is well once any node has founded the cell, and notes on its disk what it was asked.
func serveAsNode() error {
	flags := pflag.NewFlagSet("node", pflag.ExitOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	listen, dir, refuse := flags.String("listen", "", ""), flags.String("data-dir", "", ""), flags.String("refuse", "", "")
	flags.Parse(os.Args)
	if *refuse == filepath.Base(*dir) {
		return errors.New("will not start today")
	}
	var nodes []adminapi.NodeStatus
	for i := range 20 {
		nodes = append(nodes, adminapi.NodeStatus{Name: fmt.Sprintf("east-1-%c%d", "nb"[i%2], 1+i/2), State: adminapi.Live})
	}
	founded := filepath.Join(*dir, "..", "founded")
	return http.ListenAndServe(*listen, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if method := strings.TrimPrefix(r.URL.Path, adminapi.PathPrefix); method != "status" {
			os.WriteFile(filepath.Join(*dir, method), nil, 0o600)
			os.WriteFile(founded, nil, 0o600)
		}
		if !exists(founded) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		json.NewEncoder(w).Encode(adminapi.Status{Settled: true, Cells: []adminapi.CellStatus{{Quorum: true}}, Nodes: nodes})
	}))
}

var small = Spec{Shape: Shape{Cells: 1, Nodes: 4, Batch: 1, Domains: 3}, Tethered: true}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func up(t *testing.T, dir string) *Fleet {
	t.Helper()
	f, err := Up(t.Context(), dir, small)
	must(t, err)
	t.Cleanup(func() { f.Down() })
	return f
}

func nodesOf(t *testing.T, f *Fleet, targets ...string) []Node {
	t.Helper()
	nodes, err := f.Nodes(targets...)
	must(t, err)
	return nodes
}

// expectStates takes the first letter of each process's state.
func expectStates(t *testing.T, f *Fleet, want string) {
	t.Helper()
	got := ""
	for _, node := range nodesOf(t, f) {
		got += string(node.Process.State()[0])
	}
	if got != want {
		t.Fatalf("the processes are %s, want %s", got, want)
	}
}

func exists(path ...string) bool {
	_, err := os.Stat(filepath.Join(path...))
	return err == nil
}

func TestTargets(t *testing.T) {
	f := up(t, t.TempDir())
	for targets, want := range map[string]string{
		"east-1-n2":               "n2",
		"east-1/rack-1":           "n1 n4 b1",
		"east-1/rack-3 east-1-n3": "n3",
		"east-1":                  "n1 n2 n3 n4 b1",
		"east":                    "n1 n2 n3 n4 b1",
	} {
		got := strings.Join(Names(nodesOf(t, f, strings.Fields(targets)...)), " ")
		if got = strings.ReplaceAll(got, "east-1-", ""); got != want {
			t.Errorf("%s names %s, want %s", targets, got, want)
		}
	}
	for _, targets := range [][]string{nil, {""}, {"rack-1"}, {"east-1-n1", "east-1-n9"}} {
		if err := f.Kill(targets...); !errors.Is(err, ErrInvalid) {
			t.Errorf("killing %q: %v", targets, err)
		}
	}
	expectStates(t, f, "rrrrr")
}

func TestSignals(t *testing.T) {
	f := up(t, t.TempDir())
	must(t, f.Pause("east-1/rack-1"))
	must(t, f.Kill("east-1-n2"))
	expectStates(t, f, "perpp")
	must(t, f.Stop("east-1-n4"))
	must(t, f.Resume("east-1-n1"))
	expectStates(t, f, "rerep")

	before := nodesOf(t, f)
	must(t, f.Restart("east-1-n2", "east-1-n3"))
	expectStates(t, f, "rrrep")
	if after := nodesOf(t, f)[2]; after.Process == before[2].Process || after.Addr != before[2].Addr {
		t.Fatalf("a restart turned %+v into %+v", before[2], after)
	}
	must(t, f.Down())
	expectStates(t, f, "eeeee")
}

func TestAReusedProcessIDIsLeftAlone(t *testing.T) {
	f := up(t, t.TempDir())
	earlier := nodesOf(t, f, "east-1-n1")
	earlier[0].Process.Started += "0"
	must(t, kill(earlier))
	if !earlier[0].listens() {
		t.Fatal("a process that started at another time was killed")
	}
}

func TestACellIsFoundedOnce(t *testing.T) {
	f := up(t, t.TempDir())
	first := nodesOf(t, f)[0]
	if !exists(first.DataDir, "init") {
		t.Fatal("the first node was not asked to found the cell")
	}
	must(t, f.Down())
	must(t, f.Wipe(first.Name))
	expectStates(t, f, "eeeee")
	for _, node := range nodesOf(t, up(t, f.Dir())) {
		if exists(node.DataDir, "init") {
			t.Fatalf("%s was asked to found a second cell", node.Name)
		}
	}
}

func TestOldDisks(t *testing.T) {
	f := up(t, t.TempDir())
	node := nodesOf(t, f)[1]
	must(t, os.WriteFile(filepath.Join(node.DataDir, "early"), nil, 0o600))
	must(t, f.SaveDisk("monday", node.Name))
	must(t, os.WriteFile(filepath.Join(node.DataDir, "late"), nil, 0o600))
	if err := f.RestoreDisk("sunday", node.Name); !errors.Is(err, ErrInvalid) || !exists(node.DataDir, "late") {
		t.Fatalf("restoring a copy that was never made: %v", err)
	}
	must(t, f.RestoreDisk("monday", node.Name))
	if !exists(node.DataDir, "early") || exists(node.DataDir, "late") {
		t.Fatal("the disk is not the one that was saved")
	}
	expectStates(t, f, "rrrrr")
}

func TestCutsAddUpAndFollowNewNodes(t *testing.T) {
	f := up(t, t.TempDir())
	must(t, f.Cut(fault.Cut{Nodes: []string{"east-1/rack-1"}}))
	must(t, f.Cut(fault.Cut{Nodes: []string{"east-1-n2"}, From: []string{"east-1/rack-3"}}))
	_, err := f.Add(1, cell.PoolCheckout, "rack-9")
	must(t, err)
	expectReach := func(from, want string) {
		t.Helper()
		dial, err := f.DialFrom(t.Context(), from)
		must(t, err)
		for _, node := range nodesOf(t, f) {
			reachable, patience := strings.Contains(want, node.Name[len("east-1-"):]), 20*time.Millisecond
			if reachable {
				patience = time.Minute
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			if _, err := dial(ctx, node.Addr); (err == nil) != reachable {
				t.Errorf("dialing %s from %s: %v", node.Name, from, err)
			}
			cancel()
		}
	}
	expectReach("east-1-n1", "n1 n4 b1")
	expectReach("east-1-n2", "n2 n5")
	must(t, f.Heal())
	expectReach("east-1-n1", "n1 n2 n3 n4 n5 b1")
}

func TestARetiredNameIsNotUsedAgain(t *testing.T) {
	f := up(t, t.TempDir())
	must(t, f.Retire("east-1-n4"))
	added, err := f.Add(1, cell.PoolCheckout, "")
	must(t, err)
	if got := Names(nodesOf(t, f)); added[0].Name != "east-1-n5" || slices.Contains(got, "east-1-n4") {
		t.Fatalf("the fleet has %v", got)
	}
}

func TestAFailedStartSaysWhyAndLeavesNothing(t *testing.T) {
	dir, spec := t.TempDir(), small
	spec.NodeFlags = []string{"--refuse=east-1-n3"}
	if _, err := Up(t.Context(), dir, spec); err == nil || !strings.Contains(err.Error(), "will not start today") {
		t.Fatalf("got %v, want the end of the node's log", err)
	}
	f, err := Open(dir)
	must(t, err)
	expectStates(t, f, "eeeee")
}

func TestPortsOfAFleetThatIsDownStayReserved(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	seen := map[string]bool{}
	for range 8 { // Enough that ports picked blindly would collide.
		f, err := OpenOrCreate(t.TempDir(), Shape{Cells: 1, Nodes: 1500, Domains: 3})
		must(t, err)
		for _, node := range nodesOf(t, f) {
			if host, _, _ := net.SplitHostPort(node.Addr); seen[node.Addr] || host != "127.0.0.1" {
				t.Fatalf("%s was given %s", node.Name, node.Addr)
			}
			seen[node.Addr] = true
		}
	}
}

func TestDestroySparesOtherFiles(t *testing.T) {
	f := up(t, t.TempDir())
	must(t, os.WriteFile(filepath.Join(f.Dir(), "notes"), nil, 0o600))
	must(t, f.Destroy())
	if left, _ := os.ReadDir(f.Dir()); len(left) != 1 {
		t.Fatalf("left behind: %v", left)
	}
}
