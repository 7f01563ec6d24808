package drill

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A goTest is a test function that scripts/test builds.
type goTest struct {
	dir         string
	skipsItself bool
}

// Each Go test that docs/promises cites must exist, must be built by scripts/test, and must not skip itself. A
// citation such as TestStories/failure names a file in the test's folder of testdata.
func TestThePromisesCiteTestsThatRun(t *testing.T) {
	tests := findGoTests(t, "../../..")
	citation := regexp.MustCompile("`(Test\\w+)(?:/([^`]+))?`")
	for _, cited := range citation.FindAllStringSubmatch(readPromises(t), -1) {
		name, subtest := cited[1], cited[2]
		runs := slices.ContainsFunc(tests[name], func(test goTest) bool {
			if subtest == "" {
				return !test.skipsItself
			}
			_, err := os.Stat(filepath.Join(test.dir, "testdata", subtest))
			return !test.skipsItself && err == nil
		})
		if !runs {
			t.Errorf("docs/promises cites %s, which does not exist, or which scripts/test may not run", cited[0])
		}
	}
}

// readPromises returns the text of all the promises' pages.
func readPromises(t *testing.T) string {
	pages, err := filepath.Glob("../../../docs/promises/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatalf("found no pages in docs/promises: %v", err)
	}
	var text strings.Builder
	for _, page := range pages {
		text.WriteString(read(t, page))
	}
	return text.String()
}

// findGoTests returns the tests under a folder by name. Several packages may have a test of the same name.
func findGoTests(t *testing.T, root string) map[string][]goTest {
	fullRun := build.Default
	fullRun.BuildTags = []string{"e2e", "race"}
	tests := map[string][]goTest{}
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		built, err := fullRun.MatchFile(filepath.Dir(path), entry.Name())
		if err != nil || !built {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, decl := range file.Decls {
			function, ok := decl.(*ast.FuncDecl)
			if ok && function.Recv == nil {
				name := function.Name.Name
				tests[name] = append(tests[name], goTest{dir: filepath.Dir(path), skipsItself: callsSkip(function)})
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return tests
}

func callsSkip(function *ast.FuncDecl) bool {
	for node := range ast.Preorder(function) {
		selector, ok := node.(*ast.SelectorExpr)
		if ok && slices.Contains([]string{"Skip", "Skipf", "SkipNow"}, selector.Sel.Name) {
			return true
		}
	}
	return false
}
