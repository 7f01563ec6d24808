// Package drill makes a fleet of real processes fail under load, and checks
// what its clients saw. internal/lab/drill/README.md describes each drill.
//
// A drill is a list of scenes. Each scene begins with a whole, steady cell,
// strikes it, and says what must be true meanwhile. Then every fault is lifted,
// and the cell must become whole again unaided. Checkout load and recorded
// clients run from the first scene to the last.
//
// Whether a drill passed depends only on safety and on progress within its
// patience, and in a stampede on the share of their traffic that the neighbors
// keep. Stalls and latencies are reported beside their targets, and
// Report.MissedTargets lists the misses for a caller who wants to enforce them.
package drill

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/model/bytesize"
)

// ErrBadOptions marks an error that is the caller's to fix.
var ErrBadOptions = errors.New("bad drill")

// All lists the drills.
var All = []Drill{
	crash, powerCycle, partition, rackLoss, slowNodes, sickNode, oldDisk, badDisk, wrongClock,
	repair, reshape, chaos, churn, failover, calm,
	backlog, reseed, lagLimit, splitBrain, directoryDown, metadataDown, regionLoss, cutLink,
	cellDrain, rollingRestart, cellChaos, cartsDrill, keepersDrill,
	taskFailover, zombieTask, cellJobs, loan, elastic, festival,
	overloadDrill, blockingOverload, midnight, stampede,
}

// A Drill is a rehearsal of one kind of failure.
type Drill struct {
	Name     string  `json:"name"`
	Summary  string  `json:"summary"`
	Scenes   []Scene `json:"scenes"`
	Defaults Options `json:"-"`

	// hurried nodes report, trust and audit sooner than real ones, which fits
	// more faults into a minute. No timing of a failover is changed.
	hurried bool

	// breaksDisks excuses the errors that nodes log.
	breaksDisks bool

	// Probe jobs run throughout, on the nodes of the batch pool.
	jobs bool

	containers bool // Some of those jobs run in an image, unless Options.PlainTasks is set.

	oneStory bool // The jobs last through all the scenes of a round, and not through one.

	carts bool // Callers in every cell use an inventory throughout.

	tills bool // They check out with a durable inventory.

	standingOrder bool // One may fail a cell over.

	// A crowd offers the load that matters, and each cell has cores of its own.
	crowd bool

	// The crowd is one application server, which makes blocking calls on one client.
	blockingCrowd bool

	once bool // A scene takes a cell away for good.

	lagLimit time.Duration // Of the table under load.
}

// A Scene is one schedule of faults.
type Scene struct {
	Name string `json:"name"`

	// play strikes the cell, and may return with faults still in force.
	play func(*stage)

	// The targets for speed. Zero means that there is none.
	target       time.Duration // For the longest stall while the fault is in force.
	returnTarget time.Duration // For the longest stall while the nodes come back.
	calmTarget   time.Duration // From the fault until p99 is normal again.
	errorFree    bool          // No checkout call may return an error.

	needs func(Options) bool // Nil if any fleet will do.
}

// Options size a drill. A zero field stands for the drill's default.
type Options struct {
	Seed   uint64 // Decides the load and the faults, but not how processes interleave.
	Only   []string
	Rounds int // Of each scene.

	Cells, Nodes, Domains, Replicas int // Nodes are in each cell.

	SharedTable bool // The table under load is a shared one, if there are many cells.
	Feed        bool // It has a change feed, whose consumers are checked.

	Batch int // More nodes in each cell, for a drill with jobs.

	Link *fault.Link // Between regions, if there are many cells.

	Rate       float64       // Checkout writes a second.
	RecordRate float64       // Recorded requests a second.
	Duration   time.Duration // For which a fault is held, or a run of them goes on.
	Data       bytesize.Size // On each node, before the load begins.

	// LightRecord leaves the backups and the requests at the size limits out of the recorded load. It is for
	// measurements, which those would disturb.
	LightRecord bool

	// PlainTasks keeps containers out of a drill with jobs. Their image takes twice the program's size on each node's disk.
	PlainTasks bool

	// Cores confines each cell to so many cores, and the load to the rest. If it is zero, a drill with a
	// crowd shares out the cores that there are, and other drills confine nothing. Negative confines nothing.
	Cores int

	Capacity  float64 // Of a cell, in writes a second, for a drill with a crowd. Zero to measure it.
	cellCores []localfleet.Cores
	ownCores  localfleet.Cores

	// NoOverload says that Capacity is far below the true one, and that the machine may be busy with other work. A stampede
	// then reports the shares of traffic that were served, and does not fail for them.
	NoOverload bool

	// SharedMachine says that other work may starve the drill. It changes nothing unless that work fills the
	// machine and the drill's own process falls behind. The checkout load then holds its retries back, and the delay
	// counts as a fault: it may cost a write its clean refusal, and a long one may cost a task its lease.
	SharedMachine bool

	// Patience bounds each wait for something that the cell must do unaided.
	Patience time.Duration

	Dir        string // For the fleet and the results. It must be new or empty.
	Binary     string // The cellstone program; the default is the running one.
	NextBinary string // The program that the drill Upgrade upgrades to.
	TLS        bool
	NodeFlags  []string // They come after the drill's own.
	Progress   func(string)
}

// usual suits a machine with two cores.
var usual = Options{
	Rounds: 1, Cells: 1, Nodes: 6, Domains: 3, Replicas: 3, Rate: 2000, RecordRate: history.DefaultRate,
	Duration: 2 * time.Second, Patience: 2 * time.Minute, Progress: func(string) {},
	NodeFlags: []string{localfleet.EveryNodeLeads},
}

func (o Options) or(other Options) Options {
	o.Rounds, o.Replicas = cmp.Or(o.Rounds, other.Rounds), cmp.Or(o.Replicas, other.Replicas)
	o.Cells, o.Link = cmp.Or(o.Cells, other.Cells), cmp.Or(o.Link, other.Link)
	o.Nodes, o.Domains = cmp.Or(o.Nodes, other.Nodes), cmp.Or(o.Domains, other.Domains)
	o.Batch = cmp.Or(o.Batch, other.Batch)
	o.Rate, o.RecordRate = cmp.Or(o.Rate, other.Rate), cmp.Or(o.RecordRate, other.RecordRate)
	o.Duration, o.Patience = cmp.Or(o.Duration, other.Duration), cmp.Or(o.Patience, other.Patience)
	o.Data, o.NodeFlags = cmp.Or(o.Data, other.Data), slices.Concat(other.NodeFlags, o.NodeFlags)
	o.SharedTable = o.SharedTable || other.SharedTable
	o.LightRecord = o.LightRecord || other.LightRecord
	if o.Progress == nil {
		o.Progress = other.Progress
	}
	return o
}

// Named finds one of All.
func Named(name string) (Drill, error) {
	var names []string
	for _, d := range All {
		if names = append(names, d.Name); d.Name == name {
			return d, nil
		}
	}
	return Drill{}, fmt.Errorf("%w: %q is not one of: %s", ErrBadOptions, name, strings.Join(names, ", "))
}

// SceneNames lists the drill's scenes, in the order in which they are played.
func (d Drill) SceneNames() (names []string) {
	for _, scene := range d.Scenes {
		names = append(names, scene.Name)
	}
	return names
}

// plan fills in the options, and picks the scenes that they allow.
func (d Drill) plan(o Options) (_ Options, scenes []Scene, err error) {
	o = o.or(d.Defaults).or(usual)
	o.Seed = cmp.Or(o.Seed, 1+rand.Uint64N(1<<32))
	if o.Cells > 1 && d.crowd {
		o.Link = cmp.Or(o.Link, &UsualLink)
	}
	if d.hurried {
		o.NodeFlags = slices.Concat(hurriedFlags, o.NodeFlags)
	}
	if d.jobs {
		o.NodeFlags = slices.Concat(jobFlags, o.NodeFlags)
	}
	if err := o.validate(d); err != nil {
		return o, nil, fmt.Errorf("%w: %w", ErrBadOptions, err)
	}
	for _, scene := range d.Scenes {
		fits, asked := scene.needs == nil || scene.needs(o), slices.Contains(o.Only, scene.Name)
		if asked && !fits {
			return o, nil, fmt.Errorf("%w: the scene %s does not fit %d nodes in %d domains", ErrBadOptions, scene.Name, o.Nodes, o.Domains)
		}
		if fits && (asked || o.Only == nil) {
			scenes = append(scenes, scene)
		}
	}
	if scenes == nil {
		return o, nil, fmt.Errorf("%w: no scene of %s fits %d nodes in %d domains", ErrBadOptions, d.Name, o.Nodes, o.Domains)
	}
	return o, scenes, nil
}

func (o Options) validate(d Drill) error {
	for _, name := range o.Only {
		if !slices.Contains(d.SceneNames(), name) {
			return fmt.Errorf("%s has no scene %q, only: %s", d.Name, name, strings.Join(d.SceneNames(), ", "))
		}
	}
	switch {
	case !d.crowd && o.Capacity != 0:
		return fmt.Errorf("%s has no crowd, so it takes no capacity", d.Name)
	case d.Defaults.Cells == 0 && !d.crowd && (o.Cells != 1 || o.Link != nil):
		return fmt.Errorf("%s is a drill of one cell, with no links", d.Name)
	case o.Cells < d.leastCells():
		return fmt.Errorf("%s needs at least %d cells", d.Name, d.leastCells())
	case d.once && o.Rounds > 1:
		return fmt.Errorf("%s has only one round", d.Name)
	case d.jobs && o.Batch < 2, !d.jobs && o.Batch != 0:
		return errors.New("a drill with jobs has at least 2 batch nodes in each cell, and any other has none")
	case o.Replicas != 3 && o.Replicas != 5:
		return fmt.Errorf("a table has 3 or 5 replicas, not %d", o.Replicas)
	case o.Domains < 3 || o.Nodes < max(o.Domains, o.Replicas):
		return errors.New("a fleet has at least 3 domains, and a node for each domain and each replica")
	case o.Rounds < 0 || o.Duration < 0 || o.Patience < 0 || !(o.Rate >= 1) || !(o.RecordRate >= 1) || !(o.Capacity >= 0):
		return errors.New("rounds, rates and times are above zero")
	}
	return nil
}

// leastCells is enough for a region to hold two, or else the drill's default.
func (d Drill) leastCells() int { return min(max(d.Defaults.Cells, 1), len(regions)+1) }

// hasSpares reports whether any one node's replicas could move elsewhere.
func hasSpares(o Options) bool { return o.Nodes >= 2*o.Replicas && o.Nodes >= 2*o.Domains }
