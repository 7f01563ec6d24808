package loan

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A site is a cell whose scheduler keeps one task on every node. A task that gets
// notice takes all its grace, and on a silent node all its lease.
type site struct {
	nodes   []engine.NodeStatus
	clearAt map[string]time.Duration
	members *cell.Map
}

func (s *site) Nodes(t *actor.Task, _ struct{}) ([]engine.NodeStatus, error) {
	for i := range s.nodes {
		if n := &s.nodes[i]; t.Now() >= s.clearAt[n.Name] {
			if n.Leaving, n.Tasks = 0, 1; n.Pool == n.OwnPool {
				n.Loan = ""
			}
		}
	}
	return slices.Clone(s.nodes), nil
}

func (s *site) Lend(t *actor.Task, o scheduler.Lend) ([]engine.NodeStatus, error) {
	for _, name := range o.Nodes {
		n := s.node(name)
		if n.Loan != o.Loan && (o.Return || n.Loan != "") {
			panic(fmt.Sprintf("%+v was ordered of %+v", o, *n))
		}
		n.Loan, n.Pool, n.Leaving, n.Tasks = o.Loan, cmp.Or(o.Pool, n.OwnPool), 1, 0
		if s.clearAt[name] = t.Now() + o.Grace; !n.Live {
			s.clearAt[name] = t.Now() + 14*time.Second
		}
	}
	return s.nodes, nil
}

func (s *site) node(name string) *engine.NodeStatus {
	return &s.nodes[slices.IndexFunc(s.nodes, func(n engine.NodeStatus) bool { return n.Name == name })]
}

// A rig is a broker and some cells' lenders.
type rig struct {
	*actortest.World
	cells   []fleet.Cell
	sites   map[string]*site
	leaders map[string]*actor.Task
	random  *rand.Rand
}

func newRig(t *testing.T) *rig {
	r := &rig{World: actortest.New(), sites: map[string]*site{}, leaders: map[string]*actor.Task{}, random: rand.New(rand.NewPCG(1, 2))}
	t.Cleanup(r.Close)
	r.Cells[fleet.DirectoryCell] = new(actortest.Cell)
	r.elect(fleet.DirectoryCell)
	return r
}

// addCell adds a cell with one checkout node, and batch nodes in three domains.
func (r *rig) addCell(name string, batch int) {
	s := &site{clearAt: map[string]time.Duration{}, members: cell.Founding("", name, "", cell.Node{Name: name + "0"})}
	for i := range batch + 1 {
		pool := map[bool]string{true: cell.PoolCheckout, false: cell.PoolBatch}[i == 0]
		s.nodes = append(s.nodes, engine.NodeStatus{Name: fmt.Sprint(name, i), Domain: fmt.Sprint("rack", (i-1)*3/batch), OwnPool: pool, Pool: pool, Live: true})
	}
	r.cells, r.sites[name], r.Cells[name] = append(r.cells, fleet.Cell{Name: name, Duty: fleet.Active}), s, new(actortest.Cell)
	r.elect(name)
}

type leader interface {
	actor.Agent
	Methods() actor.Methods
}

// elect replaces a cell's agent.
func (r *rig) elect(name string) {
	if old := r.leaders[name]; old != nil {
		old.Stop()
	}
	logger := slog.New(slog.DiscardHandler)
	r.leaders[name] = r.Root.Go(func(t *actor.Task) {
		actor.Keep(t, logger, func(t *actor.Task) (a leader, err error) {
			if s := r.sites[name]; s != nil {
				a, err = OpenLender(t, LenderConfig{Cell: name, Map: func() *cell.Map { return s.members }, Scheduler: s, Rand: r.random, Logger: logger})
			} else {
				a, err = OpenBroker(t, BrokerConfig{Home: name, Cells: func() []fleet.Cell { return r.cells }, Rand: r.random, Logger: logger})
			}
			if err == nil {
				r.Cells[name].Methods = a.Methods()
			}
			return a, err
		})
		t.Sleep(actor.Forever)
	})
	r.Pass(10 * time.Millisecond)
}

func call[Reply any](r *rig, method string, body any) (reply Reply, err error) {
	r.Do(func(t *actor.Task) {
		reply, err = actor.Call[Reply](t, actor.CellLeader(fleet.DirectoryCell), method, body, Patience)
	})
	return reply, err
}

// lent lists the nodes that their schedulers have in checkout for a loan.
func (r *rig) lent() (names []string) {
	for _, c := range r.cells {
		for _, n := range r.sites[c.Name].nodes {
			if n.Pool != n.OwnPool {
				names = append(names, n.Name)
			}
		}
	}
	return names
}

func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		r := newRig(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out []string
			for line := range strings.Lines(d.Input) {
				if words := strings.Fields(line); len(words) > 0 {
					out = append(out, r.tell(t, words[0], words[1:]))
				}
			}
			return strings.Join(slices.DeleteFunc(out, func(s string) bool { return s == "" }), "\n")
		})
	})
}

func (r *rig) tell(t *testing.T, verb string, args []string) string {
	switch verb {
	case "cell":
		batch, _ := strconv.Atoi(args[1])
		r.addCell(args[0], batch)
	case "create":
		req := adminapi.LoanRequest{Name: args[0], From: cell.PoolBatch, To: cell.PoolCheckout, For: adminapi.MillisOf(duration(t, args[2])), Grace: 10_000}
		req.Nodes, _ = strconv.Atoi(args[1])
		req.ID = strings.Join(args[3:], "")
		return describe(call[adminapi.Loan](r, MethodCreate, req))
	case "return":
		return describe(call[adminapi.Loan](r, MethodReturn, adminapi.LoanName{Name: args[0]}))
	case "status":
		return describe(call[adminapi.Loan](r, MethodShow, adminapi.LoanName{Name: args[0]}))
	case "lent":
		return fmt.Sprint("lent: ", r.lent())
	case "wait":
		r.Pass(duration(t, args[0]))
	case "elect":
		r.elect(args[0])
	case "wipe":
		r.Cells[args[0]].Wipe()
		r.elect(args[0])
	case "cut", "heal":
		r.Cells[args[0]].Aloof = verb == "cut"
	case "down", "up":
		r.Cells[args[0]].Down = verb == "down"
	case "fail-over":
		r.cells[slices.IndexFunc(r.cells, func(c fleet.Cell) bool { return c.Name == args[0] })].Duty = fleet.Failed
	case "silence", "revive":
		r.sites[args[0][:1]].node(args[0]).Live = verb == "revive"
	case "maintain":
		r.sites[args[0]].members.Ledger.Maintenance = cell.Maintenance{Domain: args[1], Until: time.Unix(1<<32, 0)}
	case "founder":
		r.sites[args[0][:1]].members = cell.Founding("", "", "", cell.Node{Name: args[0]})
	default:
		t.Fatalf("unknown verb %q", verb)
	}
	return ""
}

func duration(t *testing.T, text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func describe(l adminapi.Loan, err error) string {
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		return fmt.Sprintf("%s: %v", failure.Kind, failure)
	}
	return fmt.Sprintf("%s is %s, with %d of %d", l.Name, l.State, l.Lent, l.Nodes) + when(l.WaitsFor != "", "; waits for %s", l.WaitsFor)
}

func TestBadRequestsAreRefusedWithoutAFleet(t *testing.T) {
	for want, spoil := range map[string]func(*adminapi.LoanRequest){
		`no pool "gpu"`:       func(r *adminapi.LoanRequest) { r.To = "gpu" },
		"to itself":           func(r *adminapi.LoanRequest) { r.To = r.From },
		"only batch can lend": func(r *adminapi.LoanRequest) { r.From, r.To = r.To, r.From },
		"a loan's name":       func(r *adminapi.LoanRequest) { r.Name = "a b" },
		"1 node or more":      func(r *adminapi.LoanRequest) { r.Nodes = 0 },
		"more than no time":   func(r *adminapi.LoanRequest) { r.For = 0 },
		"at most 366 days":    func(r *adminapi.LoanRequest) { r.For = 1 << 62 },
		"grace period":        func(r *adminapi.LoanRequest) { r.Grace = -1 },
	} {
		req := adminapi.LoanRequest{Name: "sale", From: cell.PoolBatch, To: cell.PoolCheckout, Nodes: 1, For: 1}
		if spoil(&req); !strings.Contains(fmt.Sprint(Check(req)), want) {
			t.Errorf("got %v, want %q", Check(req), want)
		}
	}
}

// After any faults, and time to settle, exactly the open loans' nodes are lent. The
// sites panic if a node is ordered into a second loan on the way.
func TestLoansSettleAfterRandomFaults(t *testing.T) {
	for seed := range uint64(100) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		for _, name := range []string{"a", "b", "c"} {
			r.addCell(name, 9)
		}
		for range 40 {
			place, loan := []string{"a", "b", "c", fleet.DirectoryCell}[random.IntN(4)], fmt.Sprint("loan", random.IntN(3))
			node := fmt.Sprintf("%c%d", 'a'+random.IntN(3), 1+random.IntN(9))
			steps := [][]string{
				{"create", loan, fmt.Sprint(1 + random.IntN(8)), []string{"20s", "9h"}[random.IntN(2)]}, {"return", loan},
				{"wait", "1s"}, {"wait", "25s"}, {"elect", place}, {"wipe", fleet.DirectoryCell},
				{"down", place}, {"up", place}, {"cut", place}, {"heal", place}, {"silence", node}, {"revive", node},
			}
			step := steps[random.IntN(len(steps))]
			r.tell(t, step[0], step[1:])
		}
		r.healAll()
		loans, err := call[[]adminapi.Loan](r, MethodList, nil)
		want := 0
		for _, l := range loans {
			if l.State == adminapi.Active {
				want += l.Nodes
			} else if l.State != adminapi.Returned {
				t.Errorf("seed %d: %s", seed, describe(l, nil))
			}
		}
		if err != nil || len(r.lent()) != want {
			t.Errorf("seed %d: the loans have %d nodes, and these are lent: %v (%v)", seed, want, r.lent(), err)
		}
	}
}

func (r *rig) healAll() {
	for _, c := range r.Cells {
		c.Down, c.Aloof = false, false
	}
	for _, s := range r.sites {
		for i := range s.nodes {
			s.nodes[i].Live = true
		}
	}
	r.Pass(2 * time.Minute)
}

func TestOnlyTheLatestReturnedLoansAreKept(t *testing.T) {
	loans := list{{ID: "open"}, {ID: "long", Stage: returned, Closed: 1 << 40}}
	for i := range 2 * keptReturned {
		loans = loans.merge(loan{ID: fmt.Sprint(i), Stage: returned, Began: loans[len(loans)-1].Began + 1, Closed: loans[len(loans)-1].Began + 2})
	}
	_, open := loans.find("open")
	_, long := loans.find("long")
	if len(loans) != keptReturned+1 || !open || !long {
		t.Errorf("%d loans are kept; the open one: %v; the last to end: %v", len(loans), open, long)
	}
}

func TestALateReturnDoesNotEndANewerLoan(t *testing.T) {
	r := newRig(t)
	r.addCell("a", 2)
	r.tell(t, "create", []string{"sale", "1", "1h"})
	loans, _ := call[[]adminapi.Loan](r, MethodList, nil)
	recall := RecallOf(adminapi.LoanName{Name: "sale"}, loans)
	for want := range 2 {
		call[adminapi.Loan](r, MethodReturn, recall)
		if r.Pass(30 * time.Second); len(r.lent()) != want {
			t.Fatalf("%v are lent, and %d should be", r.lent(), want)
		}
		r.tell(t, "create", []string{"sale", "1", "6h"})
	}
}
