package loan

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	ledgerKey = "{loans}ledger"

	// While a loan is open, each cell is asked this often. News goes at once.
	askEvery = 500 * time.Millisecond

	// darkAfter is when a silent cell's share is made up elsewhere. That displaces
	// more batch work, so it waits out a pause, an election or a restart.
	darkAfter = 20 * time.Second

	// Patience is the longest that any method of a Broker takes.
	Patience = 3 * actor.Timeout
)

// The methods of a Broker, which take and return what adminapi.Client's do, but for a Recall.
const (
	MethodCreate = "create-loan"
	MethodReturn = "return-loan"
	MethodShow   = "loan"
	MethodList   = "loans"
)

// BrokerConfig is what a Broker needs.
type BrokerConfig struct {
	Home  string              // The cell that keeps its record: the directory, or one that stands alone.
	Cells func() []fleet.Cell // In order of name. It must not wait.

	Rand   *rand.Rand
	Logger *slog.Logger
}

// A Broker is one leader's term at keeping the fleet's loans.
type Broker struct {
	cfg     BrokerConfig
	record  *actor.Record[ledger]
	writing actor.Turnstile
	digest  uint64 // Of the stored loans.
	lines   map[string]*line
}

// OpenBroker takes the fleet's loans over.
func OpenBroker(t *actor.Task, cfg BrokerConfig) (*Broker, error) {
	record, err := claim(t, cfg.Home, ledgerKey, cfg.Rand)
	if err != nil {
		return nil, err
	}
	return &Broker{cfg: cfg, record: record, digest: record.Value.Loans.digest(), lines: map[string]*line{}}, nil
}

// Methods returns what the broker serves.
func (b *Broker) Methods() actor.Methods {
	return actor.Methods{
		MethodCreate: actor.Typed(b.create), MethodReturn: actor.Typed(b.recall),
		MethodShow: actor.Typed(b.show), MethodList: actor.Typed(b.list),
	}
}

// Run keeps a line to each cell until the broker is deposed. Lines bring the news
// that moves a loan on, and some comes twice a second for as long as one is open.
func (b *Broker) Run(t *actor.Task) error {
	for !b.record.Lost() {
		for _, c := range b.cfg.Cells() {
			if b.lines[c.Name] == nil {
				b.lines[c.Name] = &line{broker: b, cell: c.Name, wanted: true}
				t.Go(b.lines[c.Name].run)
			}
		}
		t.Until(actor.Forever, func() bool { return b.record.Lost() || !b.hasLines() })
	}
	return actor.ErrDeposed
}

// hasLines relies on the fleet's map never forgetting a cell.
func (b *Broker) hasLines() bool { return len(b.lines) == len(b.cfg.Cells()) }

func (b *Broker) loans() list { return b.record.Value.Loans }

func (b *Broker) view(t *actor.Task) view {
	v := view{wall: t.Wall()}
	for _, c := range b.cfg.Cells() {
		v.cells = append(v.cells, cmp.Or(b.lines[c.Name], new(line)).standing(c, t.Now()))
	}
	return v
}

// change stores what decide makes of the loans, unless it fails.
func (b *Broker) change(t *actor.Task, decide func(view, list) (list, error)) error {
	defer b.writing.Enter(t)()
	before := b.loans()
	next, err := decide(b.view(t), before)
	if err != nil || next.equal(before) {
		return err
	}
	if err := b.record.Save(t, ledger{Loans: next}); err != nil {
		return err
	}
	b.digest = next.digest()
	for _, l := range next {
		if old, known := before.find(l.ID); !known || old.compareAge(l) != 0 {
			b.cfg.Logger.Info("a loan has changed", "loan", l.Name, "stage", l.Stage, "shares", l.Shares)
		}
	}
	return nil
}

// canvass waits until each cell has been asked once, or if afresh, until each that
// is not dark has been asked again.
func (b *Broker) canvass(t *actor.Task, afresh bool) {
	t.Until(actor.Timeout, b.hasLines)
	for _, l := range b.lines {
		l.wanted = l.wanted || afresh
	}
	t.Until(actor.Timeout+askEvery, func() bool {
		return !slices.ContainsFunc(b.cfg.Cells(), func(c fleet.Cell) bool { return b.lines[c.Name].awaited(afresh, t.Now()) })
	})
}

func (b *Broker) create(t *actor.Task, req adminapi.LoanRequest) (adminapi.Loan, error) {
	if err := Check(req); err != nil {
		return adminapi.Loan{}, err
	}
	repeatable := req.ID != ""
	req.ID = cmp.Or(req.ID, fmt.Sprintf("%016x", b.cfg.Rand.Uint64()))
	b.canvass(t, true)
	var l loan
	err := b.change(t, func(v view, loans list) (_ list, err error) {
		var found bool
		if l, found, err = loans.answered(req); !found && err == nil {
			l, err = v.grant(loans, req)
		}
		if found && repeatable && !l.answers(req.ID) {
			return loans.revise(l.withRepeat(req.ID)), nil
		}
		return loans.merge(l), err
	})
	return b.view(t).describe(l), cmp.Or(b.record.Confirm(t), err)
}

// A Recall is the request of MethodReturn. It may be delayed for so long that its caller has repeated it elsewhere, and
// made another loan of that name.
type Recall struct {
	adminapi.LoanName
	IDs []string `json:"ids"` // Of the loans that it may end. If it is nil, it may end any.
}

// RecallOf returns a Recall that ends no later loan than those of a list.
func RecallOf(name adminapi.LoanName, loans []adminapi.Loan) Recall {
	r := Recall{LoanName: name, IDs: []string{}}
	for _, l := range loans {
		if l.Name == name.Name {
			r.IDs = append(r.IDs, l.ID)
		}
	}
	return r
}

// recall takes every open loan of the name: a restored broker may have made two.
func (b *Broker) recall(t *actor.Task, req Recall) (adminapi.Loan, error) {
	b.canvass(t, false)
	err := b.change(t, func(_ view, loans list) (list, error) {
		for _, l := range loans {
			if l.Name == req.Name && l.Stage == granted && (req.IDs == nil || slices.Contains(req.IDs, l.ID)) {
				l.Stage = recalled
				loans = loans.revise(l)
			}
		}
		return loans, nil
	})
	if err != nil {
		return adminapi.Loan{}, err
	}
	return b.show(t, req.LoanName)
}

func (b *Broker) show(t *actor.Task, req adminapi.LoanName) (adminapi.Loan, error) {
	b.canvass(t, false)
	if err := b.record.Confirm(t); err != nil {
		return adminapi.Loan{}, err
	}
	l, found := b.loans().named(req.Name)
	if !found {
		return adminapi.Loan{}, adminapi.Errorf(adminapi.NotFound, "unknown_loan", "there is no loan named %q", req.Name).Advise("`cellstone loan list` shows the loans.")
	}
	return b.view(t).describe(l), nil
}

func (b *Broker) list(t *actor.Task, _ struct{}) ([]adminapi.Loan, error) {
	b.canvass(t, false)
	v, described := b.view(t), []adminapi.Loan{}
	for _, l := range b.loans() {
		d := v.describe(l)
		d.Members = nil
		described = append(described, d)
	}
	return described, b.record.Confirm(t)
}
