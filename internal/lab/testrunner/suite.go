package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
)

const (
	drills        = "internal/lab/drill"
	simulation    = "internal/lab/sim"
	stockModel    = "internal/lab/inventorymodel"
	reproductions = "internal/lab/knownbug/reproduce"
	fleetHelpers  = "github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

// A pkg is a package of one of our modules, as `go list` describes it with the tags of a full run.
type pkg struct {
	ImportPath                string
	Dir                       string // Relative to the root.
	Module                    struct{ Dir string }
	Deps                      []string
	TestImports, XTestImports []string
	TestGoFiles, XTestGoFiles []string
}

func (p *pkg) hasTests() bool        { return len(p.TestGoFiles)+len(p.XTestGoFiles) > 0 }
func (p *pkg) testImports() []string { return slices.Concat(p.TestImports, p.XTestImports) }

// listPackages returns the packages of every module. The working directory is the root.
func listPackages(ctx context.Context) (packages []*pkg, err error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	modules, err := output(exec.CommandContext(ctx, "scripts/modules"))
	if err != nil {
		return nil, err
	}
	for module := range strings.FieldsSeq(string(modules)) {
		const fields = "-json=ImportPath,Dir,Module,Deps,TestImports,XTestImports,TestGoFiles,XTestGoFiles"
		listing, err := output(gocmd.Command(ctx, "-C", module, "list", "-tags=e2e,race", fields, "./..."))
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(bytes.NewReader(listing)); decoder.More(); {
			p := new(pkg)
			if err := decoder.Decode(p); err != nil {
				return nil, err
			}
			if p.Dir, err = filepath.Rel(root, p.Dir); err != nil {
				return nil, err
			}
			packages = append(packages, p)
		}
	}
	return packages, nil
}

// output is cmd.Output, with the command and what it said in the error.
func output(cmd *exec.Cmd) ([]byte, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s%s", strings.Join(cmd.Args[:min(len(cmd.Args), 8)], " "), err, out, &stderr)
	}
	return out, nil
}

// A suite is the tests of one package, built in one way.
type suite struct {
	*pkg
	race, e2e bool
	short     bool
	raceNodes bool // Its fleets have the race detector, though it has not.
	simulated bool
	fleets    bool // It starts real processes.

	program string   // The test program, once it is built.
	tests   []string // What the program lists.
}

func (s *suite) name() string { return s.Dir + " " + s.kind() }

func (s *suite) kind() string {
	switch {
	case s.short:
		return "short"
	case s.race && s.e2e:
		return "race,e2e"
	case s.race:
		return "race"
	}
	return "e2e"
}

// fullSuites returns the ways in which a full run tests a package.
func fullSuites(p *pkg) []*suite {
	s := &suite{pkg: p, race: true, e2e: true}
	s.simulated = slices.Contains(simulated, p.Dir)
	s.fleets = slices.Contains(p.testImports(), fleetHelpers)
	switch p.Dir {
	case drills:
		// With the race detector, the process that drives a fleet cannot keep up with it. So only the nodes have that.
		s.race, s.raceNodes = false, true
		return []*suite{s, {pkg: p, race: true}}
	case simulation: // Its TestMain would only build it again without the race detector.
		s.race = false
	case stockModel: // Its searches share nothing, and the race detector would only slow them.
		s.race = false
	case reproductions: // Its tests only start scripts.
		s.race = false
	}
	return []*suite{s}
}

// expectedCost returns what a job should cost, and whether that rests on a record.
func (s *suite) expectedCost(key jobKey, recorded times) (expected cost, known bool) {
	if s.short {
		return shortCost(s.pkg, key.test, recorded)
	}
	if expected, known = recorded[key]; known {
		return expected, true
	}
	switch {
	case s.simulated:
		return unknownSimulation, false
	case s.fleets:
		return unknownFleet, false
	}
	return unknownTest, false
}
