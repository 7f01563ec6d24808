package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

const maxLoadProcesses = 256

// loadProcesses divides a run's rate among several processes on this machine, each of which is one of its copies.
type loadProcesses struct {
	count    int
	flags    *pflag.FlagSet // Those that were given are passed on.
	token    string
	progress io.Writer // It gets the first copy's.
}

// run returns the files of the copies' results, which it leaves in a folder.
func (p loadProcesses) run(ctx context.Context, cfg checkout.Config, folder string) ([]string, error) {
	if p.count < 1 || p.count > maxLoadProcesses {
		return nil, badUsage("--processes is between 1 and %d", maxLoadProcesses)
	}
	cfg.Run, cfg.Copies, cfg.Rate = cmp.Or(cfg.Run, strings.ToLower(rand.Text()[:10])), p.count, cfg.Rate/float64(p.count)
	program, err := os.Executable()
	if err := cmp.Or(cfg.Validate(), err); err != nil {
		return nil, err
	}
	files := make([]string, p.count)
	copies, ctx := errgroup.WithContext(ctx)
	for i := range files {
		cfg.Copy, files[i] = i+1, filepath.Join(folder, fmt.Sprint(i+1))
		cmd := exec.CommandContext(ctx, program, p.arguments(cfg, files[i])...)
		cmd.Env = append(os.Environ(), "CELLSTONE_TOKEN="+p.token)
		if i == 0 {
			cmd.Stderr = p.progress
		}
		copies.Go(func() error { return runCopy(cmd, files[i]) })
	}
	return files, copies.Wait()
}

func (p loadProcesses) arguments(cfg checkout.Config, file string) []string {
	args := []string{"bench", "checkout"}
	p.flags.Visit(func(f *pflag.Flag) {
		if list, ok := f.Value.(pflag.SliceValue); ok {
			args = append(args, "--"+f.Name+"="+strings.Join(list.GetSlice(), ","))
		} else if f.Name != "processes" && f.Name != "token" {
			args = append(args, "--"+f.Name+"="+f.Value.String())
		}
	})
	// Of two values for a flag, the later counts.
	return append(args, "--json", "--out="+file, "--run="+cfg.Run,
		fmt.Sprint("--rate=", cfg.Rate), fmt.Sprint("--copy=", cfg.Copy), fmt.Sprint("--copies=", cfg.Copies))
}

// runCopy fails only if the copy left no result. One that found a wrong answer says so in its result.
func runCopy(cmd *exec.Cmd, file string) error {
	var stdout bytes.Buffer
	cmd.Stdout = &stdout
	err := cmd.Run()
	if _, missing := os.Stat(file); missing == nil {
		return nil
	}
	var said struct {
		Error struct{ Code, Message string }
	}
	if json.Unmarshal(stdout.Bytes(), &said) != nil {
		return fmt.Errorf("one of its processes left no result: %w", err)
	}
	_, detail, _ := strings.Cut(said.Error.Message, ": ") // What comes before that names the action.
	return fail(cmd.ProcessState.ExitCode(), said.Error.Code, "%s", detail)
}
