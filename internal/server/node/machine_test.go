package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/bytesize"
)

func machineConfig(dir string) Config {
	c := Config{Name: "a1", Domain: "rack-1", DataDir: dir, Listen: "0.0.0.0:7400", Advertise: "a1.example:8400", DNSListen: ":53"}
	c.Access.Insecure = true
	return c
}

func TestAMachineRunsAsManyNodesAsItsCoresAndMemoryAllow(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct {
		wanted       int
		memory       bytesize.Size // As chosen.
		pool, folder string
		has          Hardware

		count int // Zero for an error.
		total bytesize.Size
	}{
		"one, as ever":             {wanted: 1, has: Hardware{32, 128 * gib}, count: 1, total: 2 * gib},
		"by cores":                 {has: Hardware{32, 128 * gib}, count: 10, total: 20 * gib},
		"by half the memory":       {has: Hardware{32, 16 * gib}, count: 4, total: 8 * gib},
		"by the memory chosen":     {memory: 7 * gib, has: Hardware{32, 128 * gib}, count: 3, total: 7 * gib},
		"a small machine":          {has: Hardware{1, gib}, count: 1, total: 2 * gib},
		"a batch machine":          {pool: "batch", has: Hardware{32, 128 * gib}, count: 1, total: 2 * gib},
		"several for batch":        {wanted: 2, pool: "batch"},
		"a machine that shrank":    {folder: "process-3", has: Hardware{2, 4 * gib}, count: 3, total: 6 * gib},
		"fewer than have data":     {wanted: 2, folder: "process-3"},
		"too little memory to own": {wanted: 5, memory: gib},
		"too many":                 {wanted: 65},
	} {
		cfg := machineConfig(t.TempDir())
		cfg.Memory, cfg.Pool = c.memory, c.pool
		if err := os.MkdirAll(filepath.Join(cfg.DataDir, c.folder), 0o700); err != nil {
			t.Fatal(err)
		}
		count, total, err := cfg.PlanProcesses(c.wanted, c.memory != 0, c.has)
		if count != c.count || total != c.total || errors.Is(err, ErrBadConfig) != (c.count == 0) {
			t.Errorf("%s: got %d processes, %d bytes and %v", name, count, total, err)
		}
	}
}

func TestTheNodesOfAMachineShareItsMemoryAndDisk(t *testing.T) {
	whole := machineConfig("/data")
	whole.Memory = 8 << 30
	first, _ := whole.ForProcess(1, 4)
	if first.Name != "a1" || first.machine != "" || first.DataDir != "/data" || first.Listen != whole.Listen || first.Memory != 2<<30 {
		t.Errorf("the first is %+v", first)
	}
	third, err := whole.ForProcess(3, 4)
	got := []string{third.Name, third.machine, third.DataDir, third.Listen, third.Advertise, third.DNSListen, third.Join[0]}
	if want := []string{"a1.3", "a1", "/data/process-3", "0.0.0.0:7402", "a1.example:8402", "", "a1.example:8400"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("the third is %q, with %v", got, err)
	}
	if third.Memory != 2<<30 || third.shareOf(100) != 25 || !third.Tasks.NoCgroups {
		t.Errorf("the third is %+v", third)
	}
	whole.Listen = "127.0.0.1:0"
	if _, err := whole.ForProcess(2, 4); err == nil {
		t.Error("a port that the kernel picks has a next one")
	}
}
