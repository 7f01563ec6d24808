package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/checkout"
)

const rootModule = "github.com/cellstone/cellstone"

// A build is one cellstone program. It is driven only through its command line,
// and offers its own load, so that an old one needs nothing from today's client.
type build struct {
	program       string
	nodeFlags     []string
	workloadFlags *pflag.FlagSet
	load          rig.Cores
}

func (c *comparison) cellstoneBuilds(ctx context.Context) (systems []system, err error) {
	binaries := c.binaries
	if len(binaries) == 0 {
		program := filepath.Join(c.scratch, "cellstone")
		if err := compile(ctx, program); err != nil {
			return nil, err
		}
		binaries = []string{program}
	}
	for _, binary := range binaries {
		name, program, named := strings.Cut(binary, "=")
		if !named {
			name, program = filepath.Base(binary), binary
		}
		if program, err = exec.LookPath(program); err != nil {
			return nil, fmt.Errorf("%w: %w", checkout.ErrBadConfig, err)
		}
		if slices.ContainsFunc(systems, func(s system) bool { return s.name == name }) {
			return nil, fmt.Errorf("%w: two programs are called %s; write --binary NAME=PROGRAM", checkout.ErrBadConfig, name)
		}
		b := &build{program, c.nodeFlags, c.workloadFlags, c.load}
		systems = append(systems, system{name: name, failsOver: true, measure: b.measure})
	}
	return systems, nil
}

// compile builds in the root module, whose libraries' versions differ from ours.
func compile(ctx context.Context, program string) error {
	root, err := output(exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", rootModule))
	if err == nil {
		_, err = output(exec.CommandContext(ctx, "go", "build", "-C", string(bytes.TrimSpace(root)), "-o", program, "./cmd/cellstone"))
	}
	return err
}

func output(cmd *exec.Cmd) ([]byte, error) {
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%v: %w\n%s", cmd, err, exit.Stderr)
	}
	return out, err
}

// command reaches the fleet at a site, whatever fleet the environment names.
func (b *build) command(ctx context.Context, site rig.Site, cores rig.Cores, args ...string) *exec.Cmd {
	cmd := cores.Command(ctx, b.program, args...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "CELLSTONE_") })
	cmd.Env = append(cmd.Env, "CELLSTONE_DIR="+site.Dir)
	return cmd
}

func (b *build) measure(ctx context.Context, site rig.Site, cfg checkout.Config, f fault) (report *checkout.Report, err error) {
	defer func() {
		_, downErr := output(b.command(context.WithoutCancel(ctx), site, b.load, "dev", "down"))
		err = cmp.Or(err, downErr)
	}()
	up := []string{"dev", "up", "--cells", "1", "--nodes", "3", "--batch", "0", "--detach"}
	for _, flag := range b.nodeFlags {
		up = append(up, "--node-flag="+flag)
	}
	if _, err := output(b.command(ctx, site, site.Cores, up...)); err != nil {
		return nil, err
	}
	var trouble fuse
	if f != "" {
		trouble.do = func() error { return b.hitLeader(ctx, site, f) }
	}
	report, err = runCheckout(b.command(ctx, site, b.load, b.checkoutArgs(cfg)...), &trouble)
	return report, cmp.Or(err, trouble.result())
}

func (b *build) checkoutArgs(cfg checkout.Config) []string {
	args := []string{"bench", "checkout", "--json"}
	b.workloadFlags.VisitAll(func(f *pflag.Flag) {
		if f.Changed && f.Name != "duration" {
			args = append(args, "--"+f.Name+"="+f.Value.String())
		}
	})
	args = append(args, "--duration="+cfg.Duration.String())
	if cfg.FindMax {
		return append(args, "--find-max", fmt.Sprintf("--start-rate=%g", cfg.Rate))
	}
	return append(args, fmt.Sprintf("--rate=%g", cfg.Rate))
}

// runCheckout returns the report even of a run that was not correct.
func runCheckout(cmd *exec.Cmd, trouble *fuse) (*checkout.Report, error) {
	var stdout bytes.Buffer
	cmd.Stdout = &stdout
	stderr, err := cmd.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if progress("%s", lines.Text()); strings.HasPrefix(lines.Text(), string(checkout.Selling)) {
			trouble.light()
		}
	}
	err = cmd.Wait()
	report := new(checkout.Report)
	if json.Unmarshal(stdout.Bytes(), report) != nil || report.Run == "" {
		return nil, fmt.Errorf("bench checkout gave no report: %v %s", err, &stdout)
	}
	return report, nil
}

// hitLeader does a fault to the node that leads the most ranges.
func (b *build) hitLeader(ctx context.Context, site rig.Site, f fault) error {
	text, err := output(b.command(ctx, site, b.load, "status", "--json"))
	if err != nil {
		return err
	}
	var status admin.Status
	if err := json.Unmarshal(text, &status); err != nil || len(status.Nodes) == 0 {
		return fmt.Errorf("the status has no nodes: %s", text)
	}
	busiest := slices.MaxFunc(status.Nodes, func(a, b admin.NodeStatus) int { return a.Leaders - b.Leaders })
	_, err = output(b.command(ctx, site, b.load, "dev", string(f), busiest.Name))
	return err
}
