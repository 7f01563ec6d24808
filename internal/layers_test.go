// Package internal_test keeps the architecture true: imports point down, the
// public client stays small, and the cores stay pure.
package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/cellstone/cellstone/"

// A layer is a set of packages, and the other layers that they may import. A
// package's subfolders are in its layer unless they are listed themselves.
type layer struct {
	name     string
	packages string // Under internal/, or under the root if they start with /.
	imports  string

	// Pure packages are given their time, randomness, messages and file system,
	// so that the same code can run in a seeded simulation.
	pure bool
}

// The layers, from the top down.
var layers = []layer{
	{name: "commands", packages: "/cmd", imports: "deployment certificates transfers tools wiring tasks faults listeners backups core client operations cell protocol values"},
	{name: "tools", packages: "lab/localfleet lab/testimage lab/workload/checkout lab/workload/carts lab/workload/overload lab/workload/callers lab/drill lab/check/history lab/check/feedcheck lab/check/momentcheck jobs/logs lab/workload/jobload/canary lab/check/jobhistory lab/workload/jobload", imports: "deployment builds certificates examples tasks faults backups client operations cell protocol values"},
	{name: "transfers", packages: "transfer", imports: "client values"},
	{name: "deployment", packages: "deploy", imports: "certificates files core operations cell protocol"},
	{name: "released data", packages: "lab/released", imports: "tools faults core client cell protocol values"},
	{name: "soak test", packages: "lab/soak"},
	{name: "benchmarks of streams", packages: "lab/streambench"},
	{name: "simulation", packages: "lab/sim", imports: "tools core operations cell protocol values"},
	{name: "models", packages: "lab/restoremodel lab/keepermodel lab/inventorymodel lab/statesearch"},
	{name: "simulation of inventories", packages: "lab/inventorysim"},
	{name: "test runner", packages: "lab/testrunner lab/testjob", imports: "builds tools tasks expectations"},
	{name: "planted bugs", packages: "lab/mutants", imports: "builds"},
	{name: "builds", packages: "lab/gocmd"},
	{name: "simulated time for tests", packages: "lab/bubble"},
	{name: "seeds of searches", packages: "lab/seedrange"},
	{name: "loads of known bugs", packages: "lab/knownbug/reproduce/load", imports: "client"},
	{name: "expectations", packages: "lab/knownbug"},
	{name: "pinned formats", packages: "lab/golden", imports: "values"},
	{name: "examples", packages: "/examples", imports: "client"},
	{name: "test cells", packages: "lab/testcell", imports: "wiring listeners operations"},
	{name: "wiring", packages: "server/node", imports: "certificates files tasks faults listeners backups core client operations cell protocol values"},
	{name: "tasks", packages: "platform/proc jobs/runner jobs/image", imports: "operations cell protocol"},
	{name: "faults", packages: "lab/fault", imports: "protocol"},
	{name: "listeners", packages: "server/console server/discovery server/routeserver platform/rangeclient auth/auditlog server/gateway server/forwarded platform/gossip server/monitoring/health control/membership server/monitoring/metrics server/adminserver server/redis server/clientconn replication/transport auth/credentials", imports: "backups certificates files core client operations cell protocol values"},
	{name: "certificates", packages: "auth/ca", imports: "files core protocol"},
	{name: "files", packages: "platform/atomicfile storage/reserve"},
	{name: "backups", packages: "multicell/backup", imports: "core operations values"},
	{name: "core", packages: "auth/access replication/admission replication/rounds platform/actor replication/consistency replication/celltime jobs/scheduler/engine jobs/scheduler jobs/nodeagent multicell/directory multicell/failoverpolicy multicell/mapsync multicell/shardkeeper multicell/spanmanager server/actorhost multicell/stream multicell/backfill storage/eval control/capacity replication/multiraft replication/liveness jobs/loan replication/message jobs/fence control/placement storage/raftlog storage/durable storage/checkpoint replication/rejoin replication/sickness replication/replica replication/snapshot control/controller control/reportdiff control/upgrade storage/store",
		imports: "operations cell protocol values", pure: true},
	{name: "client", packages: "/client /api", imports: "protocol values"},
	{name: "operations", packages: "platform/adminapi", imports: "cell protocol values"},
	{name: "cell", packages: "model/cell model/fleet model/job", imports: "values", pure: true},
	{name: "protocol", packages: "platform/fairshare platform/pacing platform/poller platform/routecache platform/wire", imports: "values"},
	{name: "values", packages: "model/bytesize model/changefeed model/codec model/inventory model/jsonyaml model/keyspace model/kv model/percell model/release model/sharedtable model/stats platform/pathdelay", pure: true},
}

// impure lists the packages and functions that a pure package may not use.
var impure = strings.Fields(`net net/http os os/exec os/signal crypto/rand math/rand
	time.Now time.Since time.Until time.Sleep time.After time.AfterFunc time.NewTimer time.NewTicker time.Tick`)

// shells are the files of pure packages that give their core a real clock.
var shells = []string{"internal/control/controller/runner.go", "internal/control/controller/descriptions.go"}

func layerOf(dir string) (layer, bool) {
	for ; dir != "."; dir = path.Dir(dir) {
		name, ok := strings.CutPrefix(dir, "internal/")
		if !ok {
			name = "/" + dir
		}
		for _, l := range layers {
			if slices.Contains(strings.Fields(l.packages), name) {
				return l, true
			}
		}
	}
	return layer{}, false
}

// violations returns what is wrong with one source file.
func violations(name string, source []byte) (found []string) {
	own, ok := layerOf(path.Dir(name))
	if !ok {
		return []string{"its package is in no layer; add it to internal/layers_test.go"}
	}
	file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
	if err != nil {
		return []string{err.Error()}
	}
	for _, used := range uses(file) {
		if dir, ours := strings.CutPrefix(used, module); ours {
			if other, _ := layerOf(dir); other.name != own.name && !slices.Contains(strings.Fields(own.imports), other.name) {
				found = append(found, "layer "+own.name+" may not import "+dir)
			}
		} else if own.pure && slices.Contains(impure, used) && !slices.Contains(shells, name) {
			found = append(found, "layer "+own.name+" is pure, and may not use "+used)
		}
	}
	return found
}

// uses lists a file's imports, and what it takes from package time.
func uses(file *ast.File) (used []string) {
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.ImportSpec:
			name, _ := strconv.Unquote(node.Path.Value)
			used = append(used, name)
		case *ast.SelectorExpr:
			if pkg, ok := node.X.(*ast.Ident); ok && pkg.Name == "time" {
				used = append(used, "time."+node.Sel.Name)
			}
		}
	}
	return used
}

func TestImportsPointDown(t *testing.T) {
	root := os.DirFS("..")
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && isForeign(root, name) {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, name)
		for _, violation := range violations(name, source) {
			t.Errorf("%s: %s", name, violation)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

// The race detector crashes only now and then in a test that calls synctest.Test itself, so that would go unnoticed.
func TestSimulatedTimeGoesThroughPackageBubble(t *testing.T) {
	root := os.DirFS("..")
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || path.Dir(name) == "internal/lab/bubble" {
			return err
		}
		source, err := fs.ReadFile(root, name)
		if regexp.MustCompile(`synctest\.Test\(`).Match(source) {
			t.Errorf("%s calls synctest.Test; call bubble.Test, from package internal/lab/bubble", name)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

// isForeign reports whether a folder is hidden, or a module of its own.
func isForeign(root fs.FS, dir string) bool {
	_, err := fs.Stat(root, dir+"/go.mod")
	return err == nil || strings.HasPrefix(dir, ".")
}

func TestViolationsAreCaught(t *testing.T) {
	for name, code := range map[string]string{
		"client/x.go":                       `import "` + module + `internal/storage/store"`,
		"internal/server/gateway/x.go":      `import "` + module + `internal/server/node"`,
		"internal/replication/replica/x.go": `import "os"`,
		"internal/control/placement/x.go":   `var now = time.Now()`,
		"internal/stranger/x.go":            ``,
	} {
		if len(violations(name, []byte("package x\n"+code))) != 1 {
			t.Errorf("%s got away with: %s", name, code)
		}
	}
}
