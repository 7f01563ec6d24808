//go:build e2e

package callers

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var program = flag.String("program", "", "the cellstone program that the nodes run (default: this version's)")

func TestMain(m *testing.M) { fleettest.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func dial(b *testing.B, cell adminapi.Finder) *client.Client {
	c := must(client.Dial(b.Context(), client.Config{Addrs: cell.Addrs, Token: cell.Token}))
	b.Cleanup(func() { c.Close() })
	return c
}

// mustRun runs a command of the program, which must succeed unless ctx ends first.
func mustRun(ctx context.Context, b *testing.B, cell adminapi.Finder, args ...string) []byte {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, *program, args...)
	cmd.Env = append(os.Environ(), "CELLSTONE_ADDR="+strings.Join(cell.Addrs, ","), "CELLSTONE_TOKEN="+cell.Token)
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil && ctx.Err() == nil {
		b.Errorf("%v: %v: %s", args, err, &complaint)
	}
	return output
}

// startCell starts a cell on half of the cores, and keeps this process to the others until the benchmark ends.
func startCell(b *testing.B, nodes int, tls bool, flags ...string) adminapi.Finder {
	cores := must(localfleet.OwnCores())
	forNodes, forCallers := cores[len(cores)/2:], cores[:max(1, len(cores)/2)]
	if *program == "" {
		*program = fleettest.PlainBinary(b)
	}
	fleet := must(localfleet.Up(b.Context(), fleettest.Dir(b), localfleet.Spec{
		Shape:  localfleet.Shape{Cells: 1, Nodes: nodes, Domains: 3, TLS: tls},
		Binary: *program, Cores: []localfleet.Cores{forNodes}, NodeFlags: flags, Tethered: true,
	}))
	if err := forCallers.Confine(); err != nil {
		b.Fatal(err)
	}
	processors := runtime.GOMAXPROCS(len(forCallers))
	b.Cleanup(func() {
		cores.Confine()
		runtime.GOMAXPROCS(processors)
	})
	return must(fleet.Finder())
}
