//go:build e2e

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestMain(m *testing.M) { fleettest.Main(m) }

func TestTheJobFileRunsAShop(t *testing.T) {
	fleet := fleettest.Up(t, localfleet.Spec{Shape: localfleet.Shape{Cells: 1, Nodes: 3, Domains: 3}})
	ctx, cancel := context.WithTimeout(t.Context(), fleettest.Patience)
	defer cancel()
	run := func(program string, args ...string) string {
		t.Helper()
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "CELLSTONE_DIR="+fleet.Dir()), t.Output()
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%v: %v", args, err)
		}
		return string(out)
	}
	cellstone := fleettest.Binary(t)
	dir := filepath.Dir(cellstone) // Tasks can reach it, whoever they run as.
	run("go", "build", "-o", dir, ".")
	spec, _ := os.ReadFile("job.yaml")
	file := filepath.Join(dir, "job.yaml")
	if err := os.WriteFile(file, []byte(strings.NewReplacer("/usr/local/bin", dir, "count: 6", "count: 2").Replace(string(spec))), 0o600); err != nil {
		t.Fatal(err)
	}
	run(cellstone, "inventory", "create", "default", "--timeout=5m")
	run(cellstone, "stock", "add", "mug", "--by=3", "--timeout=5m")
	id := strings.TrimSpace(run(cellstone, "cart", "new", "--customer=east-1:ann", "--timeout=5m"))
	run(cellstone, "job", "run", file, "--wait", "--timeout=5m")

	err := adminapi.Retry(ctx, func(string) {}, func(context.Context) error {
		addr, _, _ := strings.Cut(run(cellstone, "job", "lookup", "checkout", "--timeout=5m"), "\n")
		return orderTwoMugs(ctx, addr, id)
	})
	if left := run(cellstone, "stock", "get", "mug", "--timeout=5m"); err != nil || strings.TrimSpace(left) != "1" {
		t.Errorf("%q mugs are left: %v", left, err)
	}
}

func orderTwoMugs(ctx context.Context, addr, id string) error {
	const order = `{"lines":[{"item":"mug","quantity":2}],"payment":"auth-9"}`
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+addr+"/orders/"+id, strings.NewReader(order))
	if err != nil {
		return err
	}
	req.Header.Set("Customer", "east-1:ann")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if answer, _ := io.ReadAll(resp.Body); !strings.Contains(string(answer), `"placed"`) {
		return fmt.Errorf("%s: %s", resp.Status, answer)
	}
	return nil
}
