//go:build e2e

package callers

import (
	"flag"
	"runtime"
	"testing"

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
