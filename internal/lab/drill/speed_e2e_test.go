//go:build e2e

package drill_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testjob"
	"github.com/cellstone/cellstone/internal/lab/workload/overload"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file holds real processes to the promises that are about speed: P16, P13 and P17. Its nodes have no race detector.

// The drill stampede fills the cells' cores, so it needs a large and quiet machine. Here slow disks set the capacity,
// which is then small and the same on any machine.
type floodPlan struct {
	cells    int
	diskRate uint64  // Bytes a second.
	ownPeak  float64 // Writes a second for each cell, with as many reads.
	flood    float64 // The same for the lost cell, from the fault on.

	memoryMiB int // If it is set, each node has so much memory, and first stores more than that.

	lingers time.Duration // How long the flood is watched once every span has a standby.
}

var (
	oneNewHome = floodPlan{cells: 2, diskRate: 256 << 10, ownPeak: 400, flood: 4000}

	// Each of two new homes also seeds a new standby in the other. A seed never goes slower than 32 KiB for each round
	// trip, so these need faster disks, and more load to fill them.
	twoNewHomes = floodPlan{cells: 3, diskRate: 2 << 20, ownPeak: 1000, flood: 16_000}

	largeStores = floodPlan{cells: 3, diskRate: 2 << 20, ownPeak: 1000, flood: 8000, memoryMiB: 256}

	lastingFlood = floodPlan{cells: 3, diskRate: 2 << 20, ownPeak: 1000, flood: 16_000, lingers: 4 * watchFor}
)

const (
	promisedShare = 0.9
	watchFor      = 10 * time.Second
)

func skipUnlessSoaking(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("this test is too slow for CI; set CELLSTONE_SOAK=1")
	}
}

// P16. It is not parallel, because other fleets on its cores would be a second limit.
func TestANeighborKeepsItsTrafficUnderALostCellsFlood(t *testing.T) {
	testjob.Alone(t)
	oneNewHome.expectKept(t)
}

func TestNeighborsKeepTheirTrafficWhileTheySeedNewStandbys(t *testing.T) {
	skipUnlessSoaking(t)
	twoNewHomes.expectKept(t)
}

// Backfills keep both new homes busy, and so hold back the flood. Without them, one new home could take so much of it that its stream
// starved the other.
func TestNeighborsKeepTheirTrafficBesideEachOthersStreams(t *testing.T) {
	skipUnlessSoaking(t)
	lastingFlood.expectKept(t)
}

// The disks' rate, and not the machine, keeps these backfills from ending in time.
func TestNeighborsKeepTheirTrafficOnStoresLargerThanMemory(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-1500", Symptom: `a neighbor kept only|a span still had no standby`, Soak: true}) {
		return
	}
	largeStores.expectKept(t)
}

func TestAStarvedNeighborIsCaught(t *testing.T) {
	skipUnlessSoaking(t)
	if kept, _ := oneNewHome.play(t, plant(t, "no-admission")); kept >= promisedShare {
		t.Errorf("the planted bug was not caught: the neighbor kept %.1f%% of its own traffic", 100*kept)
	}
}

func (p floodPlan) expectKept(t *testing.T) {
	kept, adopted := p.play(t, fleettest.PlainBinary(t))
	if kept < promisedShare {
		t.Errorf("a neighbor kept only %.1f%% of its own traffic", 100*kept)
	}
	if adopted == 0 || adopted > 0.75 {
		t.Errorf("%.1f%% of the flood was served; want some of it, and too much to serve in full", 100*adopted)
	}
}

// play waits until the cells serve their own peak in full, and then loses one and fails it over. It watches from the
// promotion until every span that can have a standby has one again. It returns the least share of its own traffic that a
// neighbor was served, and the share of the flood that was.
func (p floodPlan) play(t *testing.T, binary string) (kept, adopted float64) {
	const lost = "east-1"
	shape := localfleet.Shape{Cells: p.cells, Nodes: 3, Domains: 3}
	defer fleettest.Room(t, (shape.Cells+1)*shape.Nodes)()
	flags := []string{"--ranges-per-node=1", "--silence=1s"}
	if p.memoryMiB > 0 {
		flags = append(flags, fmt.Sprintf("--memory=%dMiB", p.memoryMiB))
	}
	fleet := fleettest.Up(t, localfleet.Spec{Binary: binary, Shape: shape, NodeFlags: flags})
	ctx, cancel := context.WithTimeout(t.Context(), fleettest.Patience)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	west, err := fleet.Nodes("west-1")
	must(err)
	listener := adminapi.Client{Addr: west[0].Addr, Token: fleet.Token()}
	spans := func() (all []adminapi.SpanStatus) {
		must(adminapi.Retry(ctx, func(string) {}, func(ctx context.Context) (err error) {
			all, err = listener.Spans(ctx)
			return err
		}))
		return slices.DeleteFunc(all, func(span adminapi.SpanStatus) bool { return span.Table != cell.DefaultTable })
	}

	addrs, err := fleet.Addrs()
	must(err)
	place := client.Config{Addrs: addrs, Token: fleet.Token()}
	if p.memoryMiB > 0 {
		must(storeMiB(ctx, place, p.memoryMiB*p.cells*2/3)) // With the standbys' copies, a third more than its memory on each node.
		finder, err := fleet.Finder()
		must(err)
		_, err = finder.Await(ctx, streamsCaughtUp, func(string) {})
		must(err)
	}
	crowd, err := overload.New(overload.Config{Client: place, Servers: 2, Seed: 1})
	must(err)
	defer crowd.Close()
	first := spans()
	for _, span := range first {
		if !slices.Contains(crowd.Groups().Names(), span.Home) {
			must(fleet.SetDisk(fault.Disk{WriteRate: p.diskRate}, span.Home))
			crowd.Add(overload.Kind{Name: span.Home, Table: cell.DefaultTable, Where: keysAt(span.Home, first)})
		}
	}
	neighbors := slices.DeleteFunc(crowd.Groups().Names(), func(name string) bool { return name == lost })
	leastServed := func(when string, from time.Time, homes ...string) float64 {
		least := math.Inf(1)
		for _, home := range homes {
			tally := crowd.Groups().Named(home).Between(from, time.Now())
			t.Logf("%s, %s was served %.1f%% of %d writes in %.0f s, with p99 %.0f ms", when, home, 100*tally.Served(), tally.Offered, tally.Seconds, tally.Answers.P99Ms())
			least = min(least, tally.Served())
		}
		return least
	}

	for _, g := range crowd.Groups() {
		g.Offer(p.ownPeak)
	}
	for fits := false; !fits; {
		if ctx.Err() != nil {
			t.Fatal("the cells never served their own peak in full, which P16 assumes")
		}
		from := time.Now()
		time.Sleep(watchFor / 2)
		fits = leastServed("before the fault", from, crowd.Groups().Names()...) >= overload.InFull
	}

	must(fleet.Kill(lost))
	crowd.Groups().Named(lost)[0].Offer(p.flood)
	for {
		if _, err = listener.Failover(ctx, adminapi.FailoverRequest{Cell: lost, MaxLoss: time.Hour}); err == nil {
			break
		}
		must(ctx.Err())
		t.Log(err)
		time.Sleep(time.Second)
	}
	promoted := time.Now()
	time.Sleep(watchFor)
	lacksStandby := func(span adminapi.SpanStatus) bool { return !slices.Contains(neighbors, span.Standby) }
	for len(neighbors) > 1 && slices.ContainsFunc(spans(), lacksStandby) {
		time.Sleep(watchFor)
		if leastServed("while backfilling", promoted, neighbors...) < promisedShare && time.Since(promoted) > 4*watchFor {
			break // The seeds would take many minutes more.
		}
		if ctx.Err() != nil {
			t.Errorf("a span still had no standby %.0f s after the promotion", time.Since(promoted).Seconds())
			break
		}
	}
	time.Sleep(p.lingers)
	return leastServed("after the promotion", promoted, neighbors...), leastServed("after the promotion", promoted, lost)
}

// storeMiB writes values that do not compress.
func storeMiB(ctx context.Context, place client.Config, mib int) error {
	c, err := client.New(place)
	if err != nil {
		return err
	}
	defer c.Close()
	const size = 16 << 10
	dice, value := rand.NewChaCha8([32]byte{}), make([]byte, size)
	for i := range mib << 20 / size {
		_, _ = dice.Read(value) // It never fails.
		err := adminapi.Retry(ctx, func(string) {}, func(ctx context.Context) error {
			_, err := c.Table(cell.DefaultTable).Put(ctx, fmt.Sprint("ballast-", i), value)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func streamsCaughtUp(status adminapi.Status) (waitsFor string) {
	for _, stream := range status.Streams {
		if stream.State != adminapi.StreamFlowing || stream.Lag == nil || stream.Lag.Duration() > time.Second {
			return "waiting for " + stream.Standby + " to catch up with " + stream.Home
		}
	}
	return ""
}

// keysAt returns a test for the keys that a cell is home to.
func keysAt(home string, spans []adminapi.SpanStatus) func(key string) bool {
	return func(key string) bool {
		position := uint64(keyspace.PositionOf([]byte(key)))
		return slices.ContainsFunc(spans, func(span adminapi.SpanStatus) bool {
			first, _ := strconv.ParseUint(span.First, 16, 64)
			last, _ := strconv.ParseUint(span.Last, 16, 64)
			return span.Home == home && first <= position && position <= last
		})
	}
}

// P13. The wait is a lease's, which is half of the 30 s, so a busy machine has the other half.
func TestALostTaskRunsAgainWithin30Seconds(t *testing.T) {
	t.Parallel()
	if rerun := timeARerun(t, fleettest.PlainBinary(t)); rerun.Value > 30 {
		t.Errorf("%s: %.1f", rerun.Name, rerun.Value)
	}
}

func TestALateRerunIsCaught(t *testing.T) {
	skipUnlessSoaking(t)
	if rerun := timeARerun(t, plant(t, "late-rerun")); rerun.Value <= 30 {
		t.Errorf("the planted bug was not caught: %s: %.1f", rerun.Name, rerun.Value)
	}
}

// timeARerun destroys a machine that runs tasks, while the others are paused in turn.
func timeARerun(t *testing.T, binary string) drill.Figure {
	report := pass(t, "task-failover", withJobs(binary, "rolling"))
	i := slices.IndexFunc(report.Figures, func(f drill.Figure) bool {
		return f.Name == "rolling: seconds from the fault until its last task ran again"
	})
	if i < 0 || report.Jobs.Reruns == 0 {
		t.Fatalf("no rerun was timed: %v", report.Jobs)
	}
	return report.Figures[i]
}

// promisedStallMs has the limits of P17, by scene.
var promisedStallMs = map[string]float64{"kill": 150, "dark-domain": 300}

const stallRounds = 3

// P17. It holds only while there are cores to spare, so this test is not parallel.
func TestAFailureStallsNoRangeForLongerThanPromised(t *testing.T) {
	testjob.Alone(t)
	for scene := range promisedStallMs {
		t.Run(scene, func(t *testing.T) {
			if late, broken := judgeStalls(t, fleettest.PlainBinary(t), scene); broken {
				t.Errorf("a range stalled for over %.0f ms in %d of %d rounds", promisedStallMs[scene], late, stallRounds)
			}
		})
	}
}

func TestALateElectionIsCaught(t *testing.T) {
	skipUnlessSoaking(t)
	if late, broken := judgeStalls(t, plant(t, "late-election"), "dark-domain"); !broken {
		t.Errorf("the planted bug was not caught: only %d of %d rounds were late", late, stallRounds)
	}
}

// judgeStalls counts the rounds in which a range stalled for longer than promised. A bug stalls it in every round,
// and a hiccup of the machine in one. Such a hiccup also stalls the ranges that the fault did not touch, so their longest
// stall is not charged to the fault. But a bug may stall those ranges too, so nothing is excused if every round is late.
func judgeStalls(t *testing.T, binary, scene string) (late int, broken bool) {
	report := pass(t, "failover", drill.Options{
		Binary: binary, Patience: fleettest.Patience, Only: []string{scene}, Rounds: stallRounds, Duration: time.Second,
		Rate: 1000, RecordRate: 100, LightRecord: true, NodeFlags: []string{"--steady-after=1s"},
	})
	unexcused := 0
	for _, round := range report.Scenes[0].Rounds {
		t.Logf("a stall of %.0f ms, and of %.0f ms among the bystanders", round.StallMs, round.BystanderStallMs)
		if round.StallMs > promisedStallMs[scene] {
			late++
		}
		if round.StallMs-round.BystanderStallMs > promisedStallMs[scene] {
			unexcused++
		}
	}
	return late, unexcused > stallRounds/2 || late == stallRounds
}
