package gocmd

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

const testThatBuildsTheServer = `package drill

import (
	"testing"

	"` + module + `/gocmd"
)

func TestServer(t *testing.T) {
	if output, err := gocmd.Command(t.Context(), "run", "` + module + `/server").CombinedOutput(); err != nil {
		t.Fatalf("%s", output)
	}
}
`

// This runs the real `go test` on a small copy of our layout: a server, and tests that build it but do not import it.
func TestNoResultIsReusedAfterTheServerHasChanged(t *testing.T) {
	own, err := os.ReadFile("gocmd.go")
	if err != nil {
		t.Fatal(err)
	}
	for _, folder := range []string{"drill", "bench"} {
		t.Run(folder, func(t *testing.T) {
			top := t.TempDir()
			write := func(name, text string) {
				name = filepath.Join(top, name)
				old := time.Now().Add(-time.Hour) // `go test` keeps no result that rests on a new file.
				os.MkdirAll(filepath.Dir(name), 0o700)
				if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
				os.Chtimes(name, old, old)
			}
			goTest := func(want string) {
				t.Helper()
				output, _ := Command(t.Context(), "test", "-C", filepath.Join(top, folder), ".").CombinedOutput()
				if !regexp.MustCompile(want).Match(output) {
					t.Fatalf("want %s, got:\n%s", want, output)
				}
			}
			write("go.mod", "module "+module+"\ngo 1.26\n")
			write("bench/go.mod", "module "+module+"/bench\ngo 1.26\nrequire "+module+" v0.0.0\nreplace "+module+" => ../\n")
			write("gocmd/gocmd.go", string(own))
			write("server/main.go", "package main\nfunc main() {}\n")
			write(folder+"/server_test.go", testThatBuildsTheServer)
			goTest(`^ok .*\ds\n`)
			goTest(`^ok .*\(cached\)`)
			write("server/main.go", "package main\nfunc main() { panic(`broken`) }\n")
			goTest(`panic: broken`)
		})
	}
}

func TestNoTestRunsTheGoCommandInAnotherWay(t *testing.T) {
	direct := regexp.MustCompile(`exec\.Command(Context)?\(([\w.()]+, )?"go"`)
	source := os.DirFS("../../..")
	err := fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		helpsTests := strings.HasPrefix(name, "internal/lab/") && path.Ext(name) == ".go" && name != "internal/lab/gocmd/gocmd.go"
		if err != nil || !helpsTests && !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(source, name)
		if direct.Match(text) {
			t.Errorf("%s runs the go command itself, so `go test` may reuse a stale result; call gocmd.Command", name)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}
