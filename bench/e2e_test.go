//go:build e2e

package main

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cellstone/cellstone/bench/internal/etcd"
	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/checkout"
)

func TestMain(m *testing.M) {
	etcd.BecomeMember()
	os.Exit(m.Run())
}

func testSite(t *testing.T) rig.Site {
	cores, err := rig.Available()
	if err != nil {
		t.Fatal(err)
	}
	return rig.Site{Dir: t.TempDir(), Cores: cores}
}

func testWorkload(t *testing.T) *options {
	o, err := parse([]string{"--rate=500", "--duration=2s", "--items=300", "--flash-share=0.2", "--duplicates=0.2"})
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func mustHaveTraded(t *testing.T, r *checkout.Report, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if c := r.Counts; !r.Correct || r.Books.Orders == 0 || c.SoldOut == 0 || c.Releases == 0 || c.Duplicates == 0 || r.ServerCores == 0 {
		t.Fatalf("got:\n%v", r)
	}
}

func TestEverySystemTrades(t *testing.T) {
	o, program := testWorkload(t), filepath.Join(t.TempDir(), "cellstone")
	if err := compile(t.Context(), program); err != nil {
		t.Fatal(err)
	}
	ours := &build{program: program, workloadFlags: o.workloadFlags, load: testSite(t).Cores}
	for _, s := range []system{{"cellstone", true, ours.measure}, etcdSystem(nil), redisSystem()} {
		t.Run(s.name, func(t *testing.T) {
			r, err := s.measure(t.Context(), testSite(t), o.workload, "")
			mustHaveTraded(t, r, err)
		})
		if !s.failsOver {
			continue
		}
		t.Run(s.name+" with its leader paused", func(t *testing.T) {
			cfg := o.workload
			cfg.Duration = faultRunTime
			r, err := s.measure(t.Context(), testSite(t), cfg, "pause")
			mustHaveTraded(t, r, err)
			if r.LongestStallMs < 25 {
				t.Errorf("no election is this quick, so the pause missed:\n%v", r)
			}
		})
	}
}

// The leader dies with writes in flight, whose retries must not apply again.
func TestEtcdClientIsSafeToRetry(t *testing.T) {
	cluster, err := etcd.Start(t.Context(), testSite(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	cfg := testWorkload(t).workload
	cfg.Rate, cfg.Duration = 2000, faultRunTime
	r, err := runLoad(t.Context(), cluster, cfg, &fuse{do: func() error { return cluster.SignalLeader(syscall.SIGKILL) }})
	mustHaveTraded(t, r, err)
	if r.Counts.Unknown == 0 {
		t.Errorf("no write was left in doubt:\n%v", r)
	}
}

func TestServersStayOnTheirCores(t *testing.T) {
	last := slices.Max(testSite(t).Cores)
	out, err := output(rig.Cores{last}.Command(t.Context(), "sh", "-c", "grep Cpus_allowed_list /proc/self/status | cut -f2"))
	if want := (rig.Cores{last}).String() + "\n"; err != nil || string(out) != want {
		t.Errorf("a child may use cores %q (%v), want %q", out, err, want)
	}
}
