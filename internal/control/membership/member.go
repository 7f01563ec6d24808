// Package membership makes a node a member of its cell.
//
// A Member keeps the node's identity and a copy of the cell's map in the data
// folder, joins or founds the cell, reports to the controller, runs the controller
// while the node leads the metadata range, and answers the admin protocol. It
// reaches the node's replicas only through a Plane, and no request for a key
// ever waits for it.
package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/storage/checkpoint"
)

// A Plane is a node's replicas. No other method but Withdraw is called before Start returns.
type Plane interface {
	// Start is called once, when the node knows who it is. If founder is set, m
	// is a cell.Founding map, and the plane creates the metadata range unless it has
	// it already: a crash can interrupt a founding, which is then done again.
	Start(self cell.NodeID, m *cell.Map, founder bool) error

	// Learn gives the node's copy of the map, which any peer may have passed on.
	// The plane takes from it addresses, and reasons to wait.
	Learn(m *cell.Map)

	// Confirm gives a map that is the controller's, and no older than this process.
	// The plane creates the ranges placed on it that have not started (never the
	// metadata range), and drops replicas that are gone.
	Confirm(m *cell.Map)

	// Order is carried out if this node leads that range at that generation.
	// It never blocks.
	Order(cell.Order)

	// StatusReport returns when the plane has answered, or has stopped.
	StatusReport(ctx context.Context) (cell.StatusReport, error)

	// Group returns the metadata range's leader as the local replica sees it, or
	// zeros. It is cheap.
	Group() (leader cell.NodeID, term uint64)

	// Changed fires when leadership, bounds or replicas have changed here.
	Changed() <-chan struct{}

	// Exec runs a command on a range that this node leads, or answers kv.Moved.
	Exec(ctx context.Context, cmd kv.Command) kv.Result

	// Trust tells waiting replicas to trust their disk, and the learners of some ranges to offer their copies.
	Trust(adopt []cell.RangeID)

	// VouchForDisk says that the node has the disk that its last process had. It returns false if the plane knows better.
	VouchForDisk(ctx context.Context) (bool, error)

	// WordWitnesses returns the addresses to ask for the time now. HearWordWitnesses takes the answers.
	WordWitnesses(ctx context.Context) ([]string, error)
	HearWordWitnesses(times []time.Time)

	// Withdraw is called before Start, if at all. The replicas then take no part in their ranges.
	Withdraw()

	// SaveAndStop ends the plane's part in its ranges, and saves a checkpoint of each copy. It fails unless all have one.
	SaveAndStop(ctx context.Context) error

	// ForgetCheckpoint says that the file of a checkpoint has been deleted.
	ForgetCheckpoint(id string)

	// Vouch lets this node lead a metadata range of which it is the only voter.
	Vouch()

	// CellTime returns the node's cell time, and whether that is agreed. It is cheap. See package celltime.
	CellTime() (now time.Time, agreed bool)

	// AcceptTime says that the cell's wall clocks are right. It returns false if the node has no say in the cell time.
	AcceptTime(ctx context.Context) (bool, error)

	// FollowCellTime gives an agreed cell time that the cell controller read between sent and now. It never blocks.
	FollowCellTime(cellTime kv.Timestamp, sent time.Time)
}

// Config says who a node is and how it finds its cell.
type Config struct {
	Name, Cell, Region, Domain, Pool string

	Machine string // See cell.Node.

	Addr      string   // Where other nodes reach this one.
	Join      []string // Addresses of nodes that are, or will be, in the cell.
	Directory []string // Addresses of the directory's nodes, if the cell is in a fleet.
	Token     string   // The nodes' secret, if they have no certificates.

	Checkpoints checkpoint.Folder // The plane saves them there.

	// CheckRemoval, if set, may refuse an operator's request to remove a node.
	CheckRemoval func(ctx context.Context, name string) error

	// Removed, if set, is called once the map shows a removal that an operator has asked this node for.
	Removed func(context.Context)

	Dir  string        // The data folder, which the caller has locked.
	FS   vfs.FS        // Nil for the real one.
	Dial wire.DialFunc // Nil for TCP.

	// ClientsAreReturning, if set, reports whether the node's clients have yet to connect again after its start.
	ClientsAreReturning func() bool

	// Transport carries its calls, and may be shared. Nil for an adminapi.NodeTransport of Dial.
	Transport http.RoundTripper

	Logger *slog.Logger // Nil for none.
	Policy placement.Policy

	Now func() time.Time // The machine's wall clock. Nil for the real one.

	// Stolen, if set, returns the time of adminapi.Usage.StolenSeconds.
	Stolen func() time.Duration
}

// ErrMisconfigured is wrapped by every error that only a person can put right,
// by changing a flag or the data folder. These are its kinds.
var (
	ErrMisconfigured = errors.New("this node cannot take part")

	ErrForeignFolder = fmt.Errorf("%w: its data folder is not its own", ErrMisconfigured)
	ErrNameInUse     = fmt.Errorf("%w: its name is in use", ErrMisconfigured)
	ErrReplaced      = fmt.Errorf("%w: another data folder has taken its place", ErrNameInUse)
	ErrRemoved       = fmt.Errorf("%w: it was removed from the cell", ErrMisconfigured)
)

// ErrSuperseded ends a process that has learned of a later one, which does not answer. A new start may well succeed.
var ErrSuperseded = errors.New("a later process has run as this node")

// A Member is one node's part in its cell.
type Member struct {
	cfg      Config
	plane    Plane
	log      *slog.Logger
	folder   folder
	peers    *peers
	instance uint64 // Random, so that a process knows itself under any address.
	opened   time.Time

	inits    chan chan error // From Init to Run.
	founding atomic.Bool     // Init is looking for a cell that exists already.
	sought   atomic.Bool     // A node with an empty disk has come looking for the cell.
	returned bool            // The data folder named a cell when the process began.
	joined   chan struct{}   // Closed once the plane has started.
	self     cell.NodeID     // Set before joined is closed.
	boot     atomic.Int64
	leaving  atomic.Bool
	unheard  atomic.Bool // See IsOutOfTouch.

	folderCellID string // The cell that the data folder named when the process began.
	processes    processTable
	fleet        fleetBinding
	trusts       trustWatch
	givenUp      *givenUp // The folder's mark when the process began, or nil.
	stage        stageKeeper

	learning sync.Mutex // Keeps the maps that the plane is given in order.
	identity identity   // Belongs to Run until joined, and then to learning.
	current  atomic.Pointer[cell.Map]
	unsaved  signal
	saving   sync.Mutex // Keeps the maps that are written to disk in order.

	confirmed      *cell.Map // The last that the plane was given as such. It belongs to learning.
	confirmedStamp cell.Stamp
	unconfirmed    signal // Asks for the map to be confirmed.

	fleetMap        atomic.Pointer[fleet.Map] // The last that SaveFleetMap was given.
	fleetMapUnsaved signal

	cellController atomic.Pointer[controller.Runner] // Nil unless it runs here.
	finder         finder
	guessing       singleflight.Group
	statusPoller   statusPoller
	farewell       signal // The controller knows that this node is leaving.
	report         signal // Asks for an early report.
	recheck        signal // Asks whether the controller should run here.
}

// Open reads the data folder, and upgrades it if need be. It calls nobody, and not the plane either.
func Open(cfg Config, plane Plane) (*Member, error) {
	if err := cfg.Policy.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMisconfigured, err)
	}
	cfg = cfg.withDefaults()
	m := &Member{
		cfg: cfg, plane: plane, log: cfg.Logger,
		folder:       folder{fs: cfg.FS, dir: cfg.Dir},
		peers:        newPeers(cfg),
		instance:     rand.Uint64(),
		opened:       time.Now(),
		inits:        make(chan chan error),
		joined:       make(chan struct{}),
		statusPoller: newStatusPoller(plane),
		unsaved:      newSignal(), report: newSignal(), recheck: newSignal(), farewell: newSignal(),

		fleetMapUnsaved: newSignal(),
		unconfirmed:     newSignal(),
		stage:           stageKeeper{callers: map[*caller]bool{}, isMapped: newSignal()},
		trusts:          trustWatch{doubt: newSignal(), verdict: make(chan error, 1)},
	}
	m.processes.init()
	id, format, err := m.folder.identity()
	if err != nil {
		return nil, err
	}
	m.identity = id
	if err := m.identity.check(cfg); err != nil {
		return nil, err
	}
	if err := m.loadStage(); err != nil {
		return nil, err
	}
	if m.givenUp, err = m.folder.givenUpMark(); err != nil {
		return nil, err
	}
	if m.givenUp != nil && m.givenUp.Saved {
		return nil, m.adviseEmptying(*m.givenUp)
	}
	if err := m.upgradeFolder(format); err != nil {
		return nil, err
	}
	m.returned = m.identity.Node != 0
	m.folderCellID = m.identity.CellID
	m.boot.Store(int64(cell.NewBoot(m.identity.Disk, cfg.Now())))
	if m.returned {
		m.loadProcesses()
	}
	m.loadFleetID()
	return m, nil
}

// HasIdentity reports whether the data folder said which node it belongs to, when
// it was opened.
func (m *Member) HasIdentity() bool { return m.returned }

func (cfg Config) withDefaults() Config {
	cfg.Policy = cfg.Policy.WithDefaults()
	if cfg.Pool == "" {
		cfg.Pool = cell.PoolCheckout
	}
	if cfg.FS == nil {
		cfg.FS = vfs.Default
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.Dial == nil {
		cfg.Dial = wire.DialTCP
	}
	if cfg.Transport == nil {
		cfg.Transport = adminapi.NodeTransport(cfg.Dial)
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	return cfg
}

// Run joins the cell, starts the plane, and takes part until ctx ends, when it
// returns nil. The Handler must be serving already.
func (m *Member) Run(ctx context.Context) error {
	defer m.peers.close()
	err := m.enter(ctx)
	if err == nil {
		err = m.takePart(ctx)
	} else if errors.Is(err, errLostHistory) {
		err = m.startOnlyToSave(ctx, err)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (m *Member) takePart(life context.Context) error {
	group, ctx := errgroup.WithContext(life)
	group.Go(func() error { return m.keepReporting(ctx) })
	group.Go(func() error { return m.keepController(ctx) })
	group.Go(func() error { return m.keepMapSaved(ctx) })
	group.Go(func() error { return m.keepMapConfirmed(ctx) })
	group.Go(func() error { return m.keepFleetMapSaved(ctx) })
	group.Go(func() error { return m.followFleetProtocol(ctx) })
	group.Go(func() error { return m.keepProcessesSaved(ctx) })
	group.Go(func() error { return m.watchForTrusts(ctx) })
	group.Go(func() error { return m.settleFleet(ctx) })
	group.Go(func() error { return m.settleClockSecret(ctx) })
	group.Go(func() error { return m.checkDirectory(ctx) })
	group.Go(func() error { return m.askWordWitnesses(ctx) })
	group.Go(func() error { return m.resumeFounding(ctx) })
	defer group.Wait() // Its error is the cause below. The replicas must fall silent without waiting for the rest.
	<-ctx.Done()
	return m.saveIfGivenUp(life, context.Cause(ctx))
}

// Map returns this node's copy of the map, or nil until the plane has started.
func (m *Member) Map() *cell.Map { return m.current.Load() }

// Refresh returns a map that has every change committed before the call.
func (m *Member) Refresh(ctx context.Context) (*cell.Map, error) {
	if m.Map() == nil {
		return nil, m.errNotJoined()
	}
	var d *cell.Delta
	if err := m.askController(ctx, briefly, "map", m.Map().Version, &d); err != nil {
		return nil, err
	}
	m.learn(d)
	return m.Map(), nil
}

// Suggest gives the address of a cell's member that has dialed this node. It is
// one more way in, and proof that there is no cell to found.
func (m *Member) Suggest(addr string) { m.peers.suggest(addr) }

// IsLeaving reports whether Leaving has been called.
func (m *Member) IsLeaving() bool { return m.leaving.Load() }

// Leaving tells the controller, if it can, to move no leader here any more.
func (m *Member) Leaving(ctx context.Context) {
	m.leaving.Store(true)
	if m.Map() != nil {
		ctx, cancel := context.WithTimeout(ctx, greetTimeout)
		defer cancel()
		m.report.raise()
		m.farewell.wait(ctx)
	}
}

func (m *Member) learn(d *cell.Delta) {
	if d != nil {
		m.update(func(old *cell.Map) *cell.Map { return old.Apply(d) })
	}
}

func (m *Member) update(change func(*cell.Map) *cell.Map) {
	m.learning.Lock()
	defer m.learning.Unlock()
	old := m.Map()
	if next := change(old); next != old {
		m.processes.noteMap(next)
		m.current.Store(next)
		m.plane.Learn(next)
		m.unsaved.raise()
	}
}

// saveMap writes the node's copy of the map to disk, and returns it.
func (m *Member) saveMap() (*cell.Map, error) {
	m.saving.Lock()
	defer m.saving.Unlock()
	latest := m.Map()
	return latest, m.folder.saveMap(latest)
}

// keepMapSaved copies the map to disk, at leisure. An old copy is enough to
// find the cell again, and this one is never trusted for more.
func (m *Member) keepMapSaved(ctx context.Context) error {
	saved, failing := m.Map(), false
	save := func() {
		if m.Map() != saved {
			latest, err := m.saveMap()
			if err == nil {
				saved = latest
			} else if !failing {
				m.log.Warn("cannot save the cell's map", "error", err)
			}
			failing = err != nil
		}
	}
	defer save()
	for m.unsaved.wait(ctx) {
		save()
		sleep(ctx, m.cfg.Policy.ReportInterval*time.Duration(1+len(saved.Ranges)/1000))
	}
	return nil
}
