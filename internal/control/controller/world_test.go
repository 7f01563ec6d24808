package controller_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/cell/celltest"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const tick = 100 * time.Millisecond

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// A world drives Cores against a model of a cell, on one goroutine. Whichever
// node leads the model's metadata range is the controller, and reads the map afresh.
type world struct {
	fatalf func(string, ...any)
	policy placement.Policy
	now    time.Time
	model  celltest.Cell
	nodes  []*node // In order of ID.
	log    strings.Builder

	processes int // Of each machine, if that is more than one.

	core            *controller.Core // Nil between controllers.
	cellController  cell.NodeID
	term            uint64
	stepDue         time.Time
	cellControllers int

	// Neither a generation nor a map ever changes, so each is checked once.
	checked    map[cell.RangeID]cell.Generation
	checkedMap *cell.Map
}

type node struct {
	cell.Node
	m        *cell.Map
	due      time.Time
	abridger controller.Abridger
	cut      bool // From the controller alone.
	leaving  bool
}

func newWorld(fatalf func(string, ...any), policy placement.Policy) *world {
	w := &world{fatalf: fatalf, policy: policy.WithDefaults(), now: epoch, checked: map[cell.RangeID]cell.Generation{}}
	w.model.CopyTime = 2 * time.Second
	return w
}

func (w *world) must(err error) {
	if err != nil {
		w.fatalf("%v", err)
	}
}

func (w *world) exec(_ context.Context, cmd kv.Command) kv.Result {
	return w.model.Exec(w.cellController, cmd)
}

// join adds a node. The first founds the cell.
func (w *world) join(domain, pool string) error {
	id := cell.NodeID(len(w.nodes) + 1)
	n := &node{Node: cell.Node{ID: id, Name: fmt.Sprint("n", id), Addr: fmt.Sprint("host", id), Domain: domain, Pool: pool, Boot: 1}}
	n.Machine = w.machineFor(domain)
	if id == 1 {
		w.model.Node(id).Up = true
		n.m, w.cellController = cell.Founding("cell-id", "east-1", "east", n.Node), 1
		w.model.Found(n.m)
		w.must(controller.Save(context.Background(), w.exec, new(cell.Map), n.m.Since(0)))
		w.appoint()
	} else if err := w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Admit(n.Node) }); err != nil {
		return err
	}
	n.m, w.nodes = w.core.Map(), append(w.nodes, n)
	n.ID = n.m.Ledger.LastNode
	w.model.Node(n.ID).Up = true
	return nil
}

// machineFor returns the machine of a domain's next node, or "" if it is the first of a new one.
func (w *world) machineFor(domain string) string {
	peers := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.Domain != domain })
	if w.processes < 2 || len(peers)%w.processes == 0 {
		return ""
	}
	return peers[len(peers)-1].MachineName()
}

func (w *world) node(id cell.NodeID) *node {
	return w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.ID == id })]
}

// request has the controller decide on a change, and writes it.
func (w *world) request(decide func(*controller.Core) (*cell.Delta, error)) error {
	if w.appoint(); w.core == nil {
		return errors.New("there is no controller")
	}
	d, err := decide(w.core)
	if d != nil {
		w.must(controller.Save(context.Background(), w.exec, w.core.Map(), d))
		w.core.Commit(w.now, d)
		w.stepDue = w.now
	}
	return err
}

func (w *world) appoint() {
	group := w.model.Range(cell.GroupRange)
	if !w.up(group.Leader) || !group.HasQuorum(w.up) {
		w.core = nil
	} else if w.core == nil || group.Term != w.term {
		w.cellController, w.term = group.Leader, group.Term
		m, err := controller.Load(context.Background(), w.exec)
		w.must(err)
		w.core, w.cellControllers = controller.NewCore(w.now, m, w.policy, w.logger()), w.cellControllers+1
		fmt.Fprintf(&w.log, "%v n%d is the controller\n", w.now.Sub(epoch), w.cellController)
	}
}

func (w *world) logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(&w.log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		switch a.Key {
		case slog.TimeKey:
			return slog.Duration("at", w.now.Sub(epoch))
		case slog.LevelKey:
			return slog.Attr{}
		}
		return a
	}}))
}

func (w *world) up(id cell.NodeID) bool { return w.model.Node(id).Up }

// restart begins a new run of a node's process.
func (w *world) restart(n *node) {
	n.Boot++
	n.leaving, n.due, n.abridger = false, w.now, controller.Abridger{}
	*w.model.Node(n.ID) = celltest.Node{Up: true, DiskFull: w.model.Node(n.ID).DiskFull}
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); {
		w.now = w.now.Add(tick)
		w.model.Advance(tick)
		if w.appoint(); w.core == nil {
			continue
		}
		for _, n := range w.nodes {
			if w.up(n.ID) && (!n.cut || n.ID == w.cellController) && !w.now.Before(n.due) {
				w.report(n)
			}
		}
		if !w.now.Before(w.stepDue) {
			w.stepDue = w.now.Add(w.policy.ReportInterval)
			w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil })
		}
		w.checkInvariants()
	}
}

func (w *world) report(n *node) {
	r := controller.Report{Node: n.ID, Boot: n.Boot, Addr: n.Addr, Version: n.m.Version, Leaving: n.leaving, StatusReport: w.model.StatusReport(n.ID)}
	if w.model.Node(n.ID).Stuck {
		r.Stuck, r.StatusReport = "its disk hangs", cell.StatusReport{}
	}
	abridged := n.abridger.Abridge(r)
	reply, news := w.core.Report(w.now, abridged)
	if reply.Next == 0 && abridged.Base != abridged.Serial { // A change does not wait a tick for a new controller.
		n.abridger.Acknowledge(0)
		reply, news = w.core.Report(w.now, n.abridger.Abridge(r))
	}
	n.abridger.Acknowledge(reply.Has)
	if news {
		w.stepDue = w.now
	}
	n.m, n.due = n.m.Apply(reply.Delta), w.now.Add(reply.Next)
	w.model.Learn(n.ID, n.m)
	for _, order := range reply.Orders {
		w.model.Order(n.ID, order)
	}
}

func (w *world) status() adminapi.Status {
	if w.appoint(); w.core == nil {
		return adminapi.Status{}
	}
	status := w.core.Status(w.now, true)
	if thorough := w.core.StatusOfEveryRange(w.now); !reflect.DeepEqual(status, thorough) {
		w.fatalf("status is %+v, but an examination of every range gives %+v", status, thorough)
	}
	return status
}

// settle runs until the cell is settled, and reports whether that came in time.
func (w *world) settle(limit time.Duration) bool {
	for end := w.now.Add(limit); w.now.Before(end); {
		if w.run(time.Second); w.status().Settled {
			return true
		}
	}
	return false
}

// checkInvariants checks what must hold at every moment.
func (w *world) checkInvariants() {
	for _, r := range w.model.Ranges {
		if w.checked[r.ID] != r.Generation {
			w.checked[r.ID] = r.Generation
			for _, voters := range r.Electorates() {
				w.checkVoters(r, voters)
			}
		}
	}
	if w.core == nil || w.core.Map() == w.checkedMap {
		return
	}
	w.checkedMap = w.core.Map()
	ranges := w.checkedMap.Ranges
	for i := 1; i < len(ranges); i++ {
		if ranges[i-1].Bounds.Overlaps(ranges[i].Bounds) {
			w.fatalf("in the map, %v overlaps %v", ranges[i-1], ranges[i])
		}
	}
}

func (w *world) checkVoters(r *celltest.Range, voters []cell.ReplicaID) {
	if r.ID == cell.GroupRange && len(voters) == 1 {
		return // The founder.
	}
	if len(voters) != 3 && len(voters) != 5 {
		w.fatalf("range %d has %d voters: %v", r.ID, len(voters), r.Replicas)
	}
	for _, id := range voters {
		n, together := w.node(id.Node()), 0
		for _, other := range voters {
			if w.node(other.Node()).Domain == n.Domain {
				together++
			}
			if other != id && n.SharesMachineWith(&w.node(other.Node()).Node) {
				w.fatalf("range %d has two voters on the machine of %s: %v", r.ID, n.Name, r.Replicas)
			}
		}
		if together*2 > len(voters) || n.Pool != cell.PoolCheckout && n.ID != 1 {
			w.fatalf("range %d must not be on %s: %v", r.ID, n.Name, r.Replicas)
		}
	}
}

// copying counts the ranges of tables that have a replica on its way.
func (w *world) copying() (n int) {
	for _, r := range w.model.Ranges[1:] {
		if slices.ContainsFunc(r.Replicas, func(replica cell.Replica) bool {
			return replica.Role == cell.Learner && replica.ID.Added() == r.Generation
		}) {
			n++
		}
	}
	return n
}
