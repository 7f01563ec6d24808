package redis_test

import (
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/cellstone/cellstone/internal/server/redis"
)

// TestStories runs the scripts in testdata/stories. A directive names a connection, and
// its lines are one pipeline. Each @ stands for a name that is new in every run.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		r, name, callers := newRig(t, patience), unique(), map[string]*caller{}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			if callers[d.Cmd] == nil && d.Cmd == "stranger" {
				callers[d.Cmd] = connect(t, "tcp", r.addr)
			} else if callers[d.Cmd] == nil {
				callers[d.Cmd] = r.connect(t)
			}
			replies := callers[d.Cmd].pipeline(strings.Split(strings.ReplaceAll(d.Input, "@", name), "\n")...)
			return strings.ReplaceAll(strings.Join(replies, "\n"), name, "@")
		})
	})
}

func TestEveryCommandIsDocumented(t *testing.T) {
	doc, err := os.ReadFile("../../../docs/applications/redis.md")
	must(t, err)
	for _, name := range redis.Commands() {
		if !strings.Contains(string(doc), "`"+name+"`") {
			t.Errorf("docs/applications/redis.md does not list %s", name)
		}
	}
}
