// Package gocmd runs the go command for tests that build Cellstone's source.
//
// `go test` reuses a result until the test's imports, or the files that it opened itself, have changed. It does not see
// what a child process reads. So a test that builds the server, and does not import it, would still answer "ok (cached)"
// after the server was broken. This package makes all the source an input of the test that calls it.
package gocmd

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

const module = "github.com/cellstone/cellstone"

// NoDebugInfo is a build flag that shortens linking, as `go test` does. Stack traces keep their names and lines.
const NoDebugInfo = "-ldflags=-s -w"

// Command is exec.CommandContext for the go command. It also calls DependOnSource.
func Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "go", args...)
	if err := DependOnSource(); err != nil {
		cmd.Err = err
	}
	return cmd
}

// Root returns the folder of Cellstone's main module.
func Root() (string, error) { return root() }

var root = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	if err != nil {
		return "", fmt.Errorf("this needs the go command, run within Cellstone's source: %w", err)
	}
	return strings.TrimSpace(string(output)), nil
})

// DependOnSource makes `go test` run the calling package's tests again after any file of Cellstone has changed. Call it
// from a test, and not from TestMain, where `go test` does not yet record what is opened.
func DependOnSource() error { return openEveryFolder() }

// For each folder that a test opens, `go test` records the name, size and time of every file in it.
var openEveryFolder = sync.OnceValue(func() error {
	top, err := Root()
	if err != nil {
		return err
	}
	here, err := os.Getwd()
	if err != nil {
		return err
	}
	up, err := filepath.Rel(here, top)
	if err != nil {
		return err
	}
	// `go test` ignores paths that do not begin with the folder of the test's own module, and bench is a module of its
	// own. So the path begins here, and keeps its "..".
	return fs.WalkDir(os.DirFS(here+"/"+up), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		return nil // A folder that is gone or private, such as a running drill's, holds no source.
	})
})
