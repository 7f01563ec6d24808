package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	markPattern  = regexp.MustCompile(`knownbug\.Bug\{\s*(?:ID:\s*"([^"]+)")?`)
	entryPattern = regexp.MustCompile(`^- \*\*([^*]+)\.\*\* \S`)
)

func TestTheReadmeListsExactlyTheMarkedBugs(t *testing.T) {
	root := os.DirFS("../../..")
	marked := markedBugs(t, root)
	listed := listedBugs(t, root)
	for id, file := range marked {
		if !listed[id] {
			t.Errorf("%s marks bug %s, which has no line under \"Known issues\" in README.md", file, id)
		}
	}
	for id := range listed {
		if marked[id] == "" {
			t.Errorf("README.md lists bug %s under \"Known issues\", but no test is marked with it", id)
		}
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

// listedBugs returns the ids in the README's section "Known issues".
func listedBugs(t *testing.T, root fs.FS) map[string]bool {
	readme, err := fs.ReadFile(root, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, found := strings.Cut(string(readme), "\n## Known issues\n")
	if !found {
		t.Fatal("README.md has no section \"Known issues\"")
	}
	section, _, _ = strings.Cut(section, "\n## ")

	listed := map[string]bool{}
	for line := range strings.Lines(section) {
		if !strings.HasPrefix(line, "- ") {
			continue
		}
		entry := entryPattern.FindStringSubmatch(line)
		if entry == nil {
			t.Errorf("a known issue must begin with its ids, as in \"- **jobs-4, aging-3.** Text\": %s", line)
			continue
		}
		for id := range strings.SplitSeq(entry[1], ", ") {
			if listed[id] {
				t.Errorf("README.md lists bug %s twice", id)
			}
			listed[id] = true
		}
	}
	return listed
}
