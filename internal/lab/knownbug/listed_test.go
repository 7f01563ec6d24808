package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markPattern    = regexp.MustCompile(`knownbug\.Bug\{\s*(?:ID:\s*"([^"]+)")?`)
	linkPattern    = regexp.MustCompile(`known-issues\.md#([\w-]+)`)
	headingPattern = regexp.MustCompile(`(?m)^### (.+)$`)
)

func TestTheKnownIssuesAreExactlyTheMarkedBugs(t *testing.T) {
	root := os.DirFS("../../..")
	marked := markedBugs(t, root)
	listed := listedBugs(t, root)
	for id, file := range marked {
		if !listed[id] {
			t.Errorf("%s marks bug %s, which has no section in docs/known-issues.md", file, id)
		}
	}
	for id := range listed {
		if marked[id] == "" {
			t.Errorf("docs/known-issues.md lists bug %s, but no test is marked with it", id)
		}
	}
}

func TestTheReadmeLinksToEachKnownIssue(t *testing.T) {
	root := os.DirFS("../../..")
	readme, err := fs.ReadFile(root, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	linked := map[string]bool{}
	for _, link := range linkPattern.FindAllStringSubmatch(string(readme), -1) {
		linked[link[1]] = true
	}
	if listed := listedBugs(t, root); !maps.Equal(linked, listed) {
		t.Errorf("README.md links to %v, but docs/known-issues.md has %v", slices.Sorted(maps.Keys(linked)), slices.Sorted(maps.Keys(listed)))
	}
}

// markedBugs maps the id of each marked bug to a file that marks it.
func markedBugs(t *testing.T, root fs.FS) map[string]string {
	marked := map[string]string{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, name)
		for _, mark := range markPattern.FindAllStringSubmatch(string(source), -1) {
			if mark[1] == "" {
				t.Errorf("%s has a mark that does not begin with ID and a string literal", name)
				continue
			}
			for id := range strings.SplitSeq(mark[1], ", ") {
				marked[id] = name
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return marked
}

// listedBugs returns the ids that have a section in docs/known-issues.md.
func listedBugs(t *testing.T, root fs.FS) map[string]bool {
	page, err := fs.ReadFile(root, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, heading := range headingPattern.FindAllStringSubmatch(string(page), -1) {
		if listed[heading[1]] {
			t.Errorf("docs/known-issues.md lists bug %s twice", heading[1])
		}
		listed[heading[1]] = true
	}
	return listed
}
