//go:build e2e

package streambench

import (
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var (
	nodes     = flag.Int("nodes", 6, "in each cell")
	roundTrip = flag.Duration("round-trip", 80*time.Millisecond, "between the cells")
	nodeFlags = flag.String("node-flags", "", "added to every node's, such as --backfill-rate=20MiB")
	syncDelay = flag.Duration("sync-delay", 0, "added to every sync, so that rounds are as slow as on separate machines")
	withTLS   = flag.Bool("tls", false, "give the fleet TLS")
	profiles  = flag.String("profiles", "", "a folder for a CPU profile of each node")
)

func TestMain(m *testing.M) { fleettest.Main(m) }

// A bench is a fleet, as it is seen from west-1.
type bench struct {
	*testing.B
	fleet *localfleet.Fleet
	admin adminapi.Client
	table *client.Table
}

func newBench(b *testing.B, cells int) *bench {
	shape := localfleet.Shape{Cells: cells, Nodes: *nodes, Domains: 3, TLS: *withTLS}
	spec := localfleet.Spec{Binary: fleettest.PlainBinary(b), Shape: shape, NodeFlags: strings.Fields(*nodeFlags)}
	f := &bench{B: b, fleet: fleettest.Up(b, spec)}
	if *syncDelay > 0 {
		f.must(f.fleet.SetDisk(fault.Disk{SyncDelay: *syncDelay}, "east-1", "west-1"))
	}
	west, err := f.fleet.Nodes("west-1")
	f.must(err)
	f.admin = adminapi.Client{Addr: west[0].Addr, Token: f.fleet.Token()}
	c, err := client.Dial(b.Context(), client.Config{Addrs: []string{west[0].Addr}, Token: f.fleet.Token(), Timeout: time.Minute})
	f.must(err)
	b.Cleanup(func() { c.Close() })
	f.table = c.Table("default")
	return f
}

func (b *bench) must(err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

func (b *bench) setDistance(one, other string) {
	_, err := b.fleet.SetLink(one, other, fault.Link{Delay: *roundTrip / 2})
	b.must(err)
}

// awaitSpan returns the first span of the table that passes a test, once there is one.
func (b *bench) awaitSpan(wanted func(adminapi.SpanStatus) bool) adminapi.SpanStatus {
	for deadline := time.Now().Add(2 * fleettest.Patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		spans, _ := b.admin.Spans(b.Context())
		for _, s := range spans {
			if s.Table == b.table.Name() && wanted(s) {
				return s
			}
		}
	}
	b.Fatal("no such span came to be")
	return adminapi.SpanStatus{}
}

// meterCores returns a function that gives the cores that the nodes have used since.
func (b *bench) meterCores() func() float64 {
	all, err := b.fleet.Nodes()
	b.must(err)
	used := func() (cpu time.Duration) {
		for _, node := range all {
			cpu += node.Process.Usage().CPU
		}
		return cpu
	}
	before, began := used(), time.Now()
	return func() float64 { return (used() - before).Seconds() / time.Since(began).Seconds() }
}

// profileIfAsked profiles the nodes of some cells for the next 5 s.
func (b *bench) profileIfAsked(cells ...string) (wait func()) {
	chosen, err := b.fleet.Nodes(cells...)
	if b.must(err); *profiles == "" {
		chosen = nil
	}
	var saves errgroup.Group
	for _, node := range chosen {
		saves.Go(func() error { return b.saveProfile(node) })
	}
	return func() { b.must(saves.Wait()) }
}

func (b *bench) saveProfile(node localfleet.Node) error {
	token := b.fleet.Token()
	request, err := http.NewRequest(http.MethodGet, adminapi.URL(node.Addr, token)+"/debug/pprof/profile?seconds=5", nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := adminapi.HTTPFor(token).Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	profile, err := io.ReadAll(reply.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profiles, node.Name+".pprof"), profile, 0o666)
}
