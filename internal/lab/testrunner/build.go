package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

// build puts each suite's test program in dir, with the cellstone programs that they share, and lists their tests.
func build(ctx context.Context, dir string, suites []*suite) error {
	if err := compile(ctx, suites); err != nil {
		return err
	}
	links, ctx := errgroup.WithContext(ctx)
	links.SetLimit(runtime.GOMAXPROCS(0))
	if slices.ContainsFunc(suites, func(s *suite) bool { return s.fleets }) {
		links.Go(func() error { return fleettest.Build(ctx, dir, false) })
	}
	if slices.ContainsFunc(suites, func(s *suite) bool { return s.fleets && (s.race || s.raceNodes) }) {
		links.Go(func() error { return fleettest.Build(ctx, dir, true) })
	}
	for i, s := range suites {
		links.Go(func() error { return s.link(ctx, filepath.Join(dir, fmt.Sprint(i), filepath.Base(s.Dir)+".test")) })
	}
	return links.Wait()
}

// compile fills the build cache with one command for each set of flags. With one for each package, an empty cache would
// have many of them compile the same libraries at once.
func compile(ctx context.Context, suites []*suite) error {
	type flags struct {
		module    string
		race, e2e bool
	}
	groups := map[flags][]*suite{}
	for _, s := range suites {
		key := flags{s.Module.Dir, s.race, s.e2e}
		groups[key] = append(groups[key], s)
	}
	// The groups with the race detector share most of their libraries, and so do the others. So each half takes turns.
	halves, ctx := errgroup.WithContext(ctx)
	for _, race := range []bool{true, false} {
		halves.Go(func() error {
			for _, group := range slices.SortedFunc(maps.Values(groups), func(a, b []*suite) int { return len(b) - len(a) }) {
				if group[0].race != race {
					continue
				}
				cmd := group[0].goCommand(ctx, "list", "-export", "-test", "-f={{/* nothing */}}")
				for _, s := range group {
					cmd.Args = append(cmd.Args, s.ImportPath)
				}
				if _, err := output(cmd); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return halves.Wait()
}

func (s *suite) goCommand(ctx context.Context, verb string, args ...string) *exec.Cmd {
	tags := "-tags="
	if s.e2e {
		tags += "e2e"
	}
	return gocmd.Command(ctx, append([]string{"-C", s.Module.Dir, verb, fmt.Sprint("-race=", s.race), tags}, args...)...)
}

func (s *suite) link(ctx context.Context, program string) error {
	// scripts/lint runs all of vet, of which `go test` would repeat a part.
	if _, err := output(s.goCommand(ctx, "test", "-c", "-vet=off", gocmd.NoDebugInfo, "-o", program, s.ImportPath)); err != nil {
		return err
	}
	if _, err := os.Stat(program); os.IsNotExist(err) && !s.e2e {
		return nil // All of its tests need the tag.
	}
	s.program = program
	list := exec.CommandContext(ctx, program, "-test.list=^(Test|Fuzz|Example)", "-test.run=^$")
	list.Dir = s.Dir
	listing, err := output(list)
	for line := range strings.Lines(string(listing)) {
		if name := strings.TrimSpace(line); isTestName(name) {
			s.tests = append(s.tests, name)
		}
	}
	return err
}

// isTestName tells the listing from what else a TestMain prints.
func isTestName(line string) bool {
	return strings.HasPrefix(line, "Test") || strings.HasPrefix(line, "Fuzz") || strings.HasPrefix(line, "Example")
}
