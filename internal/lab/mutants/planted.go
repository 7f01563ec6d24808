// Package mutants builds Cellstone with a known bug in it, to show that a check
// can fail.
//
// A bug is a few substitutions in the source, which the go command applies with
// -overlay. Production code therefore has no hook for them, and no ordinary
// build can contain one.
package mutants

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
)

// A Bug is one mistake that the checks must catch.
type Bug struct {
	Name  string
	Story string // What goes wrong.
	Fleet bool   // It shows only between cells.
	Jobs  bool   // It shows only where tasks run.
	Large bool   // It shows only with requests at the size limits.
	Store bool   // It is for the randomized test of the store and the evaluator, and not for the simulation.

	Backfills bool // It shows only in a backfill of many pages.
	Carts     bool // It shows only in an inventory.
	Feeds     bool // It shows only in a change feed.
	Restores  bool // It shows only after disks have been put back.

	edits []edit
}

// An edit replaces text that occurs exactly once in a file of the module.
type edit struct{ file, old, new string }

// All returns the Bugs, the Recorded and Mixed bugs, the Unguarded builds, the one with all the MissingChecks, and the later releases.
func All() []Bug {
	return slices.Concat(Bugs, Recorded, bugsOf(Mixed), Unguarded, []Bug{AllMissingChecks(), NextRelease, UngatedRelease})
}

// Named finds one of All.
func Named(name string) (Bug, error) {
	i := slices.IndexFunc(All(), func(b Bug) bool { return b.Name == name })
	if i < 0 {
		return Bug{}, fmt.Errorf("no planted bug is named %q", name)
	}
	return All()[i], nil
}

// Build compiles a package of the module, such as ./cmd/cellstone, with the bug
// in it. It returns the path of the program, which is in dir.
func (b Bug) Build(ctx context.Context, dir, pkg string) (string, error) {
	return b.compile(ctx, dir, pkg, "build")
}

// BuildTest is Build for a package's tests.
func (b Bug) BuildTest(ctx context.Context, dir, pkg string) (string, error) {
	return b.compile(ctx, dir, pkg, "test", "-c", "-vet=off")
}

func (b Bug) compile(ctx context.Context, dir, pkg string, verb ...string) (string, error) {
	root, err := gocmd.Root()
	if err != nil {
		return "", err
	}
	overlay, err := b.Overlay(dir)
	if err != nil {
		return "", err
	}
	program := filepath.Join(filepath.Dir(overlay), filepath.Base(pkg)+"-"+b.Name)
	cmd := gocmd.Command(ctx, append(verb, gocmd.NoDebugInfo, "-overlay", overlay, "-o", program, pkg)...)
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building with the planted bug %s: %w\n%s", b.Name, err, output)
	}
	return program, nil
}

// Overlay writes the changed files in dir, and returns the argument for -overlay.
func (b Bug) Overlay(dir string) (string, error) {
	root, err := gocmd.Root()
	if err != nil {
		return "", err
	}
	sources, err := b.apply(root)
	if err != nil {
		return "", err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return "", err
	}
	replace := map[string]string{}
	for file, source := range sources {
		changed := filepath.Join(dir, b.Name+"-"+strings.ReplaceAll(file, "/", "-")+".txt")
		if err := os.WriteFile(changed, []byte(source), 0o600); err != nil {
			return "", err
		}
		replace[filepath.Join(root, file)] = changed
	}
	overlay := filepath.Join(dir, b.Name+".json")
	listing, _ := json.Marshal(struct{ Replace map[string]string }{replace}) // It is plain data.
	return overlay, os.WriteFile(overlay, listing, 0o600)
}

// apply returns the source of each file that the bug changes.
func (b Bug) apply(root string) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range b.edits {
		if _, read := sources[e.file]; !read {
			source, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, fmt.Errorf("the planted bug %s no longer fits the source: %w", b.Name, err)
			}
			sources[e.file] = string(source)
		}
		if n := strings.Count(sources[e.file], e.old); n != 1 {
			return nil, fmt.Errorf("the planted bug %s no longer fits the source: %q is in %s %d times, not once; update internal/lab/mutants/bugs.go", b.Name, e.old, e.file, n)
		}
		sources[e.file] = strings.Replace(sources[e.file], e.old, e.new, 1)
	}
	return sources, nil
}
