package mutants

import (
	"path"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
)

// This is the quick part of the next test, for `scripts/test changed`.
func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, bug := range All() {
		if _, err := bug.Overlay(t.TempDir()); err != nil {
			t.Error(err)
		}
	}
}

func TestEveryBugStillCompiles(t *testing.T) {
	for _, bug := range All() {
		overlay, err := bug.Overlay(t.TempDir())
		if err != nil {
			t.Error(err)
			continue
		}
		args := []string{"build", "-overlay", overlay}
		for _, e := range bug.edits {
			args = append(args, "../../../"+path.Dir(e.file))
		}
		if output, err := gocmd.Command(t.Context(), args...).CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", bug.Name, err, output)
		}
	}
}

func TestAnEditMustMatchExactlyOnce(t *testing.T) {
	for _, e := range []edit{
		{file: "internal/lab/mutants/planted.go", old: "text that is not there"},
		{file: "internal/lab/mutants/planted.go", old: "func "},
		{file: "internal/lab/mutants/gone.go", old: "func "},
	} {
		_, err := Bug{Name: "stale", edits: []edit{e}}.Overlay(t.TempDir())
		if err == nil || !strings.Contains(err.Error(), "no longer fits") {
			t.Errorf("%+v: got %v", e, err)
		}
	}
}

func TestTheShippedBinaryPlantsNothing(t *testing.T) {
	deps, err := gocmd.Command(t.Context(), "list", "-deps", "../../../cmd/cellstone").Output()
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(string(deps), "internal/lab/mutants") {
		t.Error("cmd/cellstone imports this package")
	}
}
