package controller_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// holdJobs gives the cell so many copies of the table of jobs.
func (w *world) holdJobs(copies int) {
	var holdings []fleet.Holding
	for i := range keyspace.TableID(copies) {
		holdings = append(holdings, fleet.Holding{Bounds: keyspace.Whole(fleet.FirstSystemCopy + i), Name: fleet.JobsTable, Replicas: 3})
	}
	for range copies {
		w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Hold(w.now, 1, holdings) }))
	}
	w.run(3 * time.Second)
}

func votingNodes(r cell.Range) (nodes []cell.NodeID) {
	for _, id := range r.Voters() {
		nodes = append(nodes, id.Node())
	}
	slices.Sort(nodes)
	return nodes
}

func (w *world) metadataVoters() []cell.NodeID {
	return votingNodes(w.model.Range(cell.GroupRange).Range)
}

// strayJobRanges returns the voters of each range of jobs that does not have the metadata range's.
func (w *world) strayJobRanges() (strays [][]cell.NodeID) {
	for _, r := range w.model.Ranges {
		if voters := votingNodes(r.Range); fleet.IsSystem(r.Bounds.Table) && !slices.Equal(voters, w.metadataVoters()) {
			strays = append(strays, voters)
		}
	}
	return strays
}

func (w *world) checkJobsAreWithTheMetadata() {
	if strays := w.strayJobRanges(); len(strays) > 0 {
		w.fatalf("the metadata range is on %v, and ranges of jobs are on %v", w.metadataVoters(), strays)
	}
}

func TestRangesOfJobsEndOnTheMetadataVotersAfterAnyHistory(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w, domain := drawWorld(t, hasty)
		w.holdJobs(rapid.IntRange(1, 4).Draw(t, "copies"))
		w.checkJobsAreWithTheMetadata()
		for range rapid.IntRange(1, 25).Draw(t, "events") {
			w.misfortune(t, domain)
			w.run(time.Duration(rapid.IntRange(0, 150).Draw(t, "ticks")) * tick)
		}
		w.heal()
		w.mustSettle()
		w.checkJobsAreWithTheMetadata()
		w.log.Reset()
		if w.run(30 * time.Second); w.log.Len() > 0 {
			t.Fatalf("a settled cell stirred:\n%s", w.log.String())
		}
	})
}

// The budget is one move at a time, and other ranges are waiting for it.
func TestRangesOfJobsMoveAtTheSameTimeAsTheMetadataRange(t *testing.T) {
	for name, lose := range map[string]func(*world, cell.NodeID){
		"a death": func(w *world, id cell.NodeID) { w.model.Node(id).Up = false },
		"a drain": func(w *world, id cell.NodeID) {
			request := adminapi.DrainRequest{Node: w.node(id).Name}
			w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Drain(request) }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t, 15, 5, placement.Policy{RangesPerNode: 2, MovesPerCell: 1})
			w.holdJobs(4)
			w.mustSettle()
			w.model.CopyTime = 10 * time.Second
			lost := w.metadataVoters()[2]
			lose(w, lost)
			var apart time.Duration
			for range 5 * time.Minute / tick {
				w.run(tick)
				if len(w.strayJobRanges()) > 0 {
					apart += tick
				}
			}
			if slices.Contains(w.metadataVoters(), lost) {
				t.Fatalf("the metadata range is still on n%d", lost)
			}
			if apart > 2*time.Second {
				t.Errorf("the ranges of jobs had other voters than the metadata range for %v:\n%s", apart, w.log.String())
			}
		})
	}
}

func TestANewRangeOfJobsUsesAMetadataVoterWhoseDiskIsLow(t *testing.T) {
	w := settledWorld(t, 10, 5, placement.Policy{RangesPerNode: 2})
	w.model.Node(w.metadataVoters()[1]).DiskFull = true
	w.run(3 * time.Second)
	w.holdJobs(2)
	w.checkJobsAreWithTheMetadata()
}

// worldWithStrayJobs lays ranges of jobs out while a voter of the metadata range is down, and returns that voter too.
func worldWithStrayJobs(t *testing.T) (*world, cell.NodeID) {
	w := settledWorld(t, 10, 5, placement.Policy{RangesPerNode: 2})
	voters := slices.DeleteFunc(w.metadataVoters(), func(id cell.NodeID) bool { return id == w.cellController })
	w.model.Node(voters[0]).Up = false
	w.run(10 * time.Second)
	w.holdJobs(2)
	return w, voters[0]
}

func TestRangesOfJobsJoinAMetadataVoterWhoseDiskIsLow(t *testing.T) {
	w, absent := worldWithStrayJobs(t)
	w.model.Node(absent).DiskFull = true
	w.restart(w.node(absent))
	w.run(10 * time.Minute)
	w.checkJobsAreWithTheMetadata()
}

func TestRangesOfJobsJoinAMetadataVoterThatIsUnderMaintenance(t *testing.T) {
	w, absent := worldWithStrayJobs(t)
	request := adminapi.MaintenanceRequest{Domain: w.node(absent).Domain, For: time.Hour}
	w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Maintain(w.now, request) }))
	w.restart(w.node(absent))
	w.run(10 * time.Minute)
	w.checkJobsAreWithTheMetadata()
}

func TestANewRangeOfJobsHasTheMetadataVotersWhileOneIsDown(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-1780", Symptom: `the metadata range is on .*, and ranges of jobs are on`}) {
		return
	}
	w, _ := worldWithStrayJobs(t)
	w.checkJobsAreWithTheMetadata()
}
