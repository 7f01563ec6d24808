package loan

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const (
	bookKey = "{loans}book"

	// lookEvery bounds how late a cell acts by itself: on an end date, or a lost node.
	lookEvery = time.Second

	// lostAfter is about when a silent node's tasks are run elsewhere. Until then
	// there is no work for a replacement.
	lostAfter = 12 * time.Second

	// rollCall is how long a new leader gives the nodes to report.
	rollCall = 2 * time.Second
)

// The methods of a Lender.
const (
	methodExchange = "loan-exchange"

	// MethodPools takes nothing, and returns a Posting by name for each node in a loan.
	MethodPools = "loan-pools"
)

// A Posting is the pool that a node works for now, and the loan that it is in.
type Posting struct {
	Pool string `json:"pool"`
	Loan string `json:"loan"`
}

// A Scheduler is the cell's own. It stores which loan each node is in.
type Scheduler interface {
	Nodes(*actor.Task, struct{}) ([]engine.NodeStatus, error)
	Lend(*actor.Task, scheduler.Lend) ([]engine.NodeStatus, error)
}

// LenderConfig is what a Lender needs.
type LenderConfig struct {
	Cell      string
	Map       func() *cell.Map // It must not wait.
	Scheduler Scheduler

	Rand   *rand.Rand
	Logger *slog.Logger
}

// A Lender is one leader's term at keeping a cell's shares.
type Lender struct {
	cfg     LenderConfig
	record  *actor.Record[ledger]
	working actor.Turnstile
	opened  time.Duration

	idle       bool                     // At the last look, no node was in a loan and no loan was open.
	unfitSince map[string]time.Duration // By node.
}

// OpenLender takes a cell's list of loans over.
func OpenLender(t *actor.Task, cfg LenderConfig) (*Lender, error) {
	record, err := claim(t, cfg.Cell, bookKey, cfg.Rand)
	return &Lender{cfg: cfg, record: record, opened: t.Now()}, err
}

// Methods returns what the lender serves.
func (l *Lender) Methods() actor.Methods {
	return actor.Methods{methodExchange: actor.Typed(l.exchange), MethodPools: actor.Typed(l.postings)}
}

// Run keeps the cell to its list until the lender is deposed.
func (l *Lender) Run(t *actor.Task) error {
	for !l.record.Lost() {
		if _, err := l.settle(t, nil); err != nil {
			l.cfg.Logger.Debug("cannot see to the loans", "error", err)
		}
		t.Sleep(lookEvery)
		t.Until(actor.Forever, func() bool { return !l.idle || l.record.Lost() })
	}
	return actor.ErrDeposed
}

func (l *Lender) loans() list { return l.record.Value.Loans }

// settle stores any news, and then lends and returns nodes as the list calls for.
func (l *Lender) settle(t *actor.Task, news list) (machines, error) {
	defer l.working.Enter(t)()
	if merged := l.loans().join(news); !merged.equal(l.loans()) {
		l.idle = false
		if err := l.record.Save(t, ledger{Loans: merged}); err != nil {
			return nil, err
		}
	}
	ms, err := l.look(t)
	if err != nil {
		return nil, err
	}
	orders := ms.orders(l.loans(), l.cfg.Cell, t.Wall())
	if len(orders) > 0 {
		return l.give(t, orders)
	}
	l.idle = len(l.loans().open()) == 0 && !slices.ContainsFunc(ms, func(m machine) bool { return m.Loan != "" })
	return ms, nil
}

func (l *Lender) give(t *actor.Task, orders []scheduler.Lend) (machines, error) {
	for _, o := range orders {
		if _, err := l.cfg.Scheduler.Lend(t, o); err != nil {
			return nil, err
		}
		terms, _ := l.loans().find(o.Loan)
		l.cfg.Logger.Info("nodes change pools", "loan", terms.Name, "nodes", o.Nodes, "returning", o.Return)
	}
	return l.look(t)
}

// look returns the cell's batch nodes.
func (l *Lender) look(t *actor.Task) (ms machines, err error) {
	nodes, err := l.cfg.Scheduler.Nodes(t, struct{}{})
	if err != nil {
		return nil, err
	}
	members, wall := l.cfg.Map(), time.UnixMicro(int64(t.Wall()))
	stores, unfitSince := replicaHolders(members), map[string]time.Duration{}
	for _, n := range nodes {
		m := machine{NodeStatus: n, stores: stores[n.Name], away: members.Ledger.Maintenance.Covers(cell.Node{Domain: n.Domain}, wall)}
		if since, was := l.unfitSince[n.Name]; m.lent() && !m.fit() {
			if !was {
				since = t.Now()
			}
			unfitSince[n.Name], m.lost = since, t.Now()-since >= lostAfter
		}
		if n.OwnPool == cell.PoolBatch {
			ms = append(ms, m)
		}
	}
	l.unfitSince = unfitSince
	return ms, nil
}

// replicaHolders may include a batch node: the one that founded its cell.
func replicaHolders(m *cell.Map) map[string]bool {
	holders := map[string]bool{}
	for _, r := range m.Ranges {
		for _, replica := range r.Replicas {
			n, _ := m.Node(replica.ID.Node())
			holders[n.Name] = true
		}
	}
	return holders
}

// An exchange goes from the broker to a lender, and comes back with a poll. It
// has the sender's list only if the other's may differ.
type exchange struct {
	Digest uint64 `json:"digest"`
	Loans  list   `json:"loans,omitempty"`
	Poll   poll   `json:"survey,omitzero"`
}

func (l *Lender) exchange(t *actor.Task, in exchange) (out exchange, err error) {
	ms, err := l.settle(t, in.Loans)
	for err == nil && t.Now() < l.opened+rollCall && slices.ContainsFunc(ms, func(m machine) bool { return !m.Live }) {
		t.Sleep(rollCall / 10)
		ms, err = l.settle(t, nil)
	}
	if out = (exchange{Digest: l.loans().digest(), Poll: ms.poll(l.cfg.Cell)}); out.Digest != in.Digest {
		out.Loans = l.loans()
	}
	return out, err
}

func (l *Lender) postings(t *actor.Task, _ struct{}) (map[string]Posting, error) {
	postings := map[string]Posting{}
	if len(l.loans()) == 0 || l.idle {
		return postings, nil
	}
	ms, err := l.look(t)
	for _, m := range ms.poll(l.cfg.Cell).Members {
		terms, _ := l.loans().find(m.Loan)
		postings[m.Node] = Posting{Pool: m.Pool, Loan: terms.Name}
	}
	return postings, err
}
