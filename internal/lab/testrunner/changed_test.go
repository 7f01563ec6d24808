package main

import (
	"strings"
	"testing"
)

func TestAChangeAffectsItsPackagesAndTheirImporters(t *testing.T) {
	var packages []*pkg
	add := func(dir, deps, testImports string) {
		packages = append(packages, &pkg{Dir: dir, ImportPath: dir, Deps: strings.Fields(deps), TestImports: strings.Fields(testImports)})
	}
	add("kv", "", "")
	add("internal/multicell/stream", "kv", "")
	add("cmd/cellstone", "kv internal/multicell/stream", "")
	add("client", "", "cmd/cellstone")
	add("bench", "", "")
	dirs := func(packages []*pkg) string {
		var dirs []string
		for _, p := range packages {
			dirs = append(dirs, p.Dir)
		}
		return strings.Join(dirs, " ")
	}
	const importers = "internal/multicell/stream cmd/cellstone client"
	for file, want := range map[string]struct{ edited, affected, smoke string }{
		"README.md":                      {},
		"kv/kv_test.go":                  {"kv", "kv", ""},
		"kv/testdata/story":              {"kv", "kv", ""},
		"kv/kv.go":                       {"kv", "kv " + importers, smokeTests[2].test},
		"internal/multicell/stream/a.go": {"internal/multicell/stream", importers, smokeTests[0].test},
		"bench/go.mod":                   {"", "bench", ""},
		"go.sum":                         {"", "kv " + importers + " bench", smokeTests[0].test},
	} {
		c := changeOf([]string{file}, packages)
		if dirs(c.edited) != want.edited || dirs(c.affected) != want.affected || c.smoke != want.smoke {
			t.Errorf("%s: edited %q, affected %q, smoke test %q; want %+v", file, dirs(c.edited), dirs(c.affected), c.smoke, want)
		}
	}
}
