//go:build e2e

package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/bench/internal/etcd"
	"github.com/cellstone/cellstone/bench/internal/rig"
	"github.com/cellstone/cellstone/internal/lab/gocmd"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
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

func testTrial() trial {
	cfg := checkout.DefaultConfig()
	cfg.Rate, cfg.Duration, cfg.Items, cfg.FlashShare, cfg.Duplicates = 500, 2*time.Second, 300, 0.2, 0.2
	return trial{Config: cfg}
}

func mustHaveTraded(t *testing.T, m *measurement, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if c := m.Counts; !m.Correct || m.Books.Orders == 0 || c.SoldOut == 0 || c.Releases == 0 || c.Duplicates == 0 || m.ServerCores == 0 {
		t.Fatalf("got:\n%v", m.Report)
	}
}

func TestEverySystemTrades(t *testing.T) {
	if err := gocmd.DependOnSource(); err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(t.TempDir(), "cellstone")
	if err := compile(t.Context(), program); err != nil {
		t.Fatal(err)
	}
	ours := &build{program: program, load: testSite(t).Cores, mode: checkout.Blocking}
	cellstone := system{name: "cellstone", kind: "cellstone", failsOver: true, measure: ours.measure}
	if !hasModes(t.Context(), program) {
		t.Error("this build was taken for one from before the blocking mode")
	}
	for _, s := range []system{cellstone, etcdSystem(nil), tunedEtcdSystem(nil), redisSystem()} {
		t.Run(s.name, func(t *testing.T) {
			m, err := s.measure(t.Context(), testSite(t), testTrial())
			mustHaveTraded(t, m, err)
		})
		if !s.failsOver {
			continue
		}
		t.Run(s.name+" with its leader paused", func(t *testing.T) {
			tr := testTrial()
			tr.Duration, tr.fault = faultRunTime, "pause"
			m, err := s.measure(t.Context(), testSite(t), tr)
			mustHaveTraded(t, m, err)
			if m.LongestStallMs < 25 {
				t.Errorf("no election is this quick, so the pause missed:\n%v", m.Report)
			}
		})
		t.Run(s.name+" with separate clients", func(t *testing.T) {
			tr := testTrial()
			tr.Clients, tr.Probe, tr.FlashStock = 8, time.Second, 3
			if m, err := s.measure(t.Context(), testSite(t), tr); err != nil || !m.Correct || m.Clients != 8 || m.Books.Orders == 0 {
				t.Errorf("%v with:\n%v", err, m)
			}
		})
	}
}

// The leader dies with writes in flight, whose retries must not apply again.
func TestEtcdClientIsSafeToRetry(t *testing.T) {
	tr := testTrial()
	tr.Rate, tr.Duration, tr.fault = 2000, faultRunTime, "kill"
	m, err := etcdSystem(nil).measure(t.Context(), testSite(t), tr)
	mustHaveTraded(t, m, err)
	if m.Counts.Unknown == 0 {
		t.Errorf("no write was left in doubt:\n%v", m.Report)
	}
}

func TestServersStayOnTheirCores(t *testing.T) {
	last := slices.Max(testSite(t).Cores)
	out, err := output(rig.Cores{last}.Command(t.Context(), "sh", "-c", "grep Cpus_allowed_list /proc/self/status | cut -f2"))
	if want := (rig.Cores{last}).String() + "\n"; err != nil || string(out) != want {
		t.Errorf("a child may use cores %q (%v), want %q", out, err, want)
	}
}
