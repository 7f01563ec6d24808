package record

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/checker/internal/history"
)

// run returns a command's output and exit code.
func run(name string, args ...string) ([]byte, int) {
	return runWithin(time.Minute, nil, name, args...)
}

// runWithin kills a command that takes longer, so that none can hang a scene. Its exit code is then -1.
func runWithin(limit time.Duration, stderr io.Writer, name string, args ...string) ([]byte, int) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stderr, cmd.WaitDelay = stderr, time.Second
	out, _ := cmd.Output()
	return out, cmd.ProcessState.ExitCode()
}

// NoteMain runs a command, adds it to the record, and exits as the command did.
func NoteMain(args []string) error {
	if len(args) < 2 {
		return errors.New("no command was given")
	}
	prefix := ""
	if args[1] == "-must" { // The check fails unless the command succeeds.
		prefix, args = "must ", slices.Delete(args, 1, 2)
	}
	n := history.Note{Begin: history.Now(), Command: prefix + strings.Join(append([]string{filepath.Base(args[1])}, args[2:]...), " ")}
	out, exit := runWithin(6*time.Minute, os.Stderr, args[1], args[2:]...)
	n.End, n.Exit, n.Output = history.Now(), exit, string(out)
	fmt.Printf("%v %s: exit %d after %.1fs: %.600s\n", n.Begin, n.Command, exit, (n.End - n.Begin).Seconds(), bytes.TrimSpace(out))
	if err := history.AddNote(args[0], n); err != nil {
		return err
	}
	os.Exit(exit)
	return nil
}
