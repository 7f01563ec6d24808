//go:build e2e

package reproduce

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Most scripts run only in the soak test, so nothing else would notice that a fix removed only the mark, or only the script.
func TestEachMarkHasItsScriptAndEachScriptItsTest(t *testing.T) {
	for _, s := range scripts {
		if info, err := os.Stat(filepath.Join("testdata", strings.Fields(s.command)[0])); err != nil || info.Mode()&0o100 == 0 {
			t.Errorf("the script of %s is missing, or cannot be run: %v", s.bug.ID, err)
		}
	}

	var sources []string
	for _, name := range glob(t, "*_test.go") {
		source, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		sources = append(sources, string(source))
	}
	for _, name := range glob(t, "testdata/*-*") {
		names := func(source string) bool { return strings.Contains(source, `"`+filepath.Base(name)) }
		if !slices.ContainsFunc(sources, names) {
			t.Errorf("no test runs %s", name)
		}
	}
}

func glob(t *testing.T, pattern string) []string {
	names, err := filepath.Glob(pattern)
	if err != nil || len(names) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	return names
}
