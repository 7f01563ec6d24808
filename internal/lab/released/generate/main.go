// Generate makes the fixtures of package released. It builds the old programs from this repository's history, and has
// them do all the writing. It stops unless each state that a fixture is meant to hold is on its disks, and unless the old
// program itself passes the fixture's checks. Each release takes about ten minutes. From the repository's root:
//
//	go run ./internal/lab/released/generate [COMMIT/SCENARIO...]
package main

import (
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

const (
	firstRelease    = "4cc6361b"
	firstWithOwnIDs = "8defe093" // It also began to store gaps and marks.
	lastRelease     = "a70e083e"
	testdata        = "internal/lab/released/testdata"
)

// A scenario's name begins with the commit whose program plays it.
var scenarios = map[string]struct {
	subnet int // Its nodes listen in 127.46.SUBNET.0/24.
	run    func(*recorder)
}{
	"9fe74d7/pre-release": {4, preReleaseCell},

	"4cc6361b/cell":      {1, loneCell},
	"4cc6361b/fleet":     {2, busyFleet},
	"4cc6361b/restored":  {3, restoredCell},
	"4cc6361b/lost-cell": {5, lostCell},

	"8ccf7e51/cell":        {11, loneCell},
	"8ccf7e51/fleet":       {12, busyFleet},
	"8ccf7e51/restored":    {13, strayCell},
	"8ccf7e51/lost-cell":   {14, lostCell},
	"8ccf7e51/checkpoints": {15, trustedCell},
	"8ccf7e51/adopted":     {16, adoptedCell},
	"8ccf7e51/unchecked":   {17, uncheckedStandby},
	"8ccf7e51/given-up":    {18, forgottenCell},
	"8ccf7e51/successor":   {19, restoredSuccessor},

	"8defe093/cell":        {21, loneCell},
	"8defe093/fleet":       {22, busyFleet},
	"8defe093/checkpoints": {23, trustedCell},
	"8defe093/adopted":     {24, adoptedCell},
	"8defe093/given-up":    {25, forgottenCell},
	"8defe093/below-mark":  {26, markedCell},
	"8defe093/overflowed":  {27, overflowedCell},
	"8defe093/fallback":    {28, loneHome},
	"8defe093/unplaced":    {29, returnedCell},
	"8defe093/restoring":   {30, halfRestoredFleet},

	"a70e083e/cell":      {31, loneCell},
	"a70e083e/fleet":     {32, busyFleet},
	"a70e083e/restoring": {33, halfRestoredFleet},
}

func main() {
	names := os.Args[1:]
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(scenarios))
	}
	for _, name := range names {
		if scenarios[name].run == nil {
			log.Fatalf("the scenarios are %v, and not %q", slices.Sorted(maps.Keys(scenarios)), name)
		}
		generate(name)
	}
}

// generate leaves its folder, with the nodes' logs, if it fails.
func generate(name string) {
	scenario, work := scenarios[name], must(os.MkdirTemp("", "released-"))
	log.Printf("%s: working in %s", name, work)
	commit := filepath.Dir(name)
	r := &recorder{commit: commit, work: work, out: filepath.Join(testdata, commit), subnet: scenario.subnet}
	r.Program, r.Dir = filepath.Join(work, "cellstone"), filepath.Join(work, "fleet")
	check(os.Symlink(build(commit, "./cmd/cellstone"), r.Program)) // The fleet's folder records this path.
	check(os.MkdirAll(r.out, 0o755))
	defer r.takeDown()
	scenario.run(r)
	r.takeDown()
	check(os.RemoveAll(work))
}

// build compiles a package with the source of a commit. If that has no such package, it is given today's. The program is
// kept in bin for the next run.
func build(commit, pkg string) string {
	program := must(filepath.Abs(filepath.Join("bin", filepath.Base(pkg)+"-"+commit)))
	if _, err := os.Stat(program); err == nil {
		return program
	}
	source := must(os.MkdirTemp("", "released-source-"))
	defer os.RemoveAll(source)
	run("sh", "-c", `git archive "$1" | tar -x -C "$2"`, "sh", commit, source)
	if _, err := os.Stat(filepath.Join(source, pkg)); err != nil {
		check(os.CopyFS(filepath.Join(source, pkg), os.DirFS(pkg)))
	}
	run("go", "-C", source, "build", "-o", program, pkg)
	return program
}

func run(program string, args ...string) (stdout []byte) {
	cmd := exec.Command(program, args...)
	cmd.Stderr = os.Stderr
	return must(cmd.Output())
}

// check panics, so that deferred calls take the fleets down.
func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
