package internal_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// The manual is the pages under docs. Words are counted as wc counts them.
const (
	maxManualWords = 65_000
	maxReadmeWords = 1_000 // Without its list of known issues.
)

var (
	repository = os.DirFS("..")

	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	link        = regexp.MustCompile(`\[([^]]*)\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	htmlAnchor  = regexp.MustCompile(`<a id="([^"]+)"`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN_ -]`)
	testName    = regexp.MustCompile(`\b(Test|Benchmark)[A-Z]\w+`)
	bugHeading  = regexp.MustCompile(`(?m)^### (.+)$`)
)

func TestTheManualIsShort(t *testing.T) {
	pages := readPages(t)
	words := 0
	for name, text := range pages {
		if strings.HasPrefix(name, "docs/") {
			words += len(strings.Fields(text))
		}
	}
	if words > maxManualWords {
		t.Errorf("the manual has %d words, and may have %d; move internals to their packages", words, maxManualWords)
	}
	readme, _, _ := strings.Cut(pages["README.md"], "\n## Known issues\n")
	if words := len(strings.Fields(readme)); words > maxReadmeWords {
		t.Errorf("README.md has %d words, and may have %d", words, maxReadmeWords)
	}
}

func TestTheManualNamesTestsAndBugsOnlyAmongPromisesAndKnownIssues(t *testing.T) {
	const knownIssues = "docs/known-issues.md"
	pages := readPages(t)
	bugs := bugHeading.FindAllStringSubmatch(pages[knownIssues], -1)
	for name, text := range pages {
		if !strings.HasPrefix(name, "docs/") || strings.HasPrefix(name, "docs/promises/") || name == knownIssues {
			continue
		}
		shown := link.ReplaceAllString(text, "$1")
		for _, test := range testName.FindAllString(shown, -1) {
			t.Errorf("%s names the test %s", name, test)
		}
		for _, bug := range bugs {
			if strings.Contains(shown, bug[1]) {
				t.Errorf("%s names the bug %s; describe it, and link to it", name, bug[1])
			}
		}
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	pages := readPages(t)
	for name, text := range pages {
		for _, match := range link.FindAllStringSubmatch(codeBlock.ReplaceAllString(text, ""), -1) {
			url := match[2]
			if strings.Contains(url, "://") {
				continue
			}
			file, anchor, _ := strings.Cut(url, "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", name, url, err)
			} else if page, ok := pages[target]; ok && anchor != "" && !anchorsOf(page)[anchor] {
				t.Errorf("%s links to %s, which has no such heading", name, url)
			}
		}
	}
}

// anchorsOf returns the names by which a link can lead into a page.
func anchorsOf(page string) map[string]bool {
	page = codeBlock.ReplaceAllString(page, "")
	anchors := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		title := strings.ToLower(link.ReplaceAllString(match[1], "$1"))
		anchors[strings.ReplaceAll(notInAnchor.ReplaceAllString(title, ""), " ", "-")] = true
	}
	for _, match := range htmlAnchor.FindAllStringSubmatch(page, -1) {
		anchors[match[1]] = true
	}
	return anchors
}

// readPages returns the text of the project's documents, by path. It looks only where they are kept, since tools leave
// other people's in a checkout.
func readPages(t *testing.T) map[string]string {
	pages := map[string]string{}
	for _, pattern := range []string{
		"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/bugs/*.md",
		"internal/*/*/*.md", "examples/*/README.md", "bench/README.md", "checker/*.md",
	} {
		names, err := fs.Glob(repository, pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		for _, name := range names {
			text, err := fs.ReadFile(repository, name)
			if err != nil {
				t.Fatal(err)
			}
			pages[name] = string(text)
		}
	}
	return pages
}
