//go:build e2e

package main

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	workload "github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

func TestABenchmarkInSeveralProcesses(t *testing.T) {
	fleet := fleettest.Up(t, localfleet.Spec{Shape: localfleet.Shape{Cells: 1, Nodes: 3, Domains: 3}})
	nodes, err := fleet.Nodes("east-1")
	if err != nil {
		t.Fatal(err)
	}
	bench := func(more string) ([]byte, error) {
		args := strings.Fields("bench checkout --json --processes=2 --rate=200 --duration=1s --items=100 " + more)
		args = append(args, "--addr="+nodes[0].Addr+","+nodes[1].Addr, "--token="+fleet.Token())
		return exec.CommandContext(t.Context(), fleettest.Binary(t), args...).Output()
	}
	out, err := bench("--ids=own")
	var r workload.Report
	if err != nil || json.Unmarshal(out, &r) != nil || !r.Correct || r.Copies != 2 || r.OfferedPerS != 200 || r.IDs != workload.OwnIDs || r.LoadCores <= 0 {
		t.Errorf("%v: %s", err, out)
	}
	if out, err = bench("--table=missing"); err == nil || !strings.Contains(string(out), `"bad_usage"`) || !strings.Contains(string(out), "no table") {
		t.Errorf("with a missing table, %v: %s", err, out)
	}
}
