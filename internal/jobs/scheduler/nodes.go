package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// confirmEvery is how much of a lease's term, or a permit's, is lost to the age of
// the confirmation that it counts from. A renewal then costs no read of its own.
const confirmEvery = 500 * time.Millisecond

func (s *Scheduler) checkIn(t *actor.Task, c job.CheckIn) (job.Orders, error) {
	if member, ok := s.members.NodeNamed(c.Node); ok && member.ID != c.NodeID {
		return job.Orders{}, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the name %s belongs to another node", c.Node)
	}
	visit := s.board(t).CheckIn(c)
	return s.answer(t, c.Node, visit, s.core.Relays(c))
}

// answer returns a visit's orders, with those of the cells that it is relayed to. A relay outlasts the call if its
// answer is slow, and a later check-in then takes that answer to the node.
func (s *Scheduler) answer(t *actor.Task, node string, visit *engine.Visit, relays []engine.Relay) (job.Orders, error) {
	if err := s.strike(t, node); err != nil {
		return job.Orders{}, err
	}
	relaying := make([]*actor.Task, len(relays))
	for i, r := range relays {
		relaying[i] = s.root.Go(func(t *actor.Task) { s.relay(t, visit, r) })
	}
	t.Until(job.CheckInEvery, func() bool {
		for i, r := range relays {
			// From a quick cell, the answer to this check-in is worth waiting for although an earlier one has come.
			slow := s.shardRoutes.RoundTrip(r.Grantor) > quickAnswer
			if !relaying[i].Ended() && !(slow && visit.HasRemote(r.Grantor)) {
				return false
			}
		}
		return visit.Stored()
	})
	return s.withRevocations(s.board(t).Orders(visit)), nil
}

// strike returns once no successor could think a node silent.
func (s *Scheduler) strike(t *actor.Task, node string) error {
	if s.record.Value.Silent[node] == 0 && s.storing.Silent[node] == 0 {
		return nil
	}
	defer s.saving.Enter(t)()
	if s.record.Value.Silent[node] == 0 && !s.record.Lost() {
		return nil
	}
	return s.save(t, s.record.Value.Loans)
}

// save is for whoever is in the turnstile.
func (s *Scheduler) save(t *actor.Task, loans map[string]engine.Loan) error {
	s.storing = state{Silent: s.board(t).Silences(), Loans: loans, Abandoned: s.core.Abandoned(), Claims: s.claimsToStore()}
	return s.record.Save(t, s.storing)
}

// keepRecording stores the silences, and confirms all that leases count from.
func (s *Scheduler) keepRecording(t *actor.Task) {
	for {
		askedAt := t.Now()
		for _, f := range s.files() {
			if f.Busy() {
				t.Go(func(t *actor.Task) { f.confirm(t) })
			}
		}
		if s.note(t) == nil {
			s.core.Confirm(askedAt)
		}
		t.Sleep(askedAt + confirmEvery - t.Now())
	}
}

func (s *Scheduler) note(t *actor.Task) error {
	defer s.saving.Enter(t)()
	stored := s.record.Value
	if maps.Equal(s.board(t).Silences(), stored.Silent) && maps.Equal(s.core.Abandoned(), stored.Abandoned) {
		return s.record.Confirm(t)
	}
	return s.save(t, s.record.Value.Loans)
}

func (s *Scheduler) keepNudging(t *actor.Task) {
	for {
		t.Until(actor.Forever, s.core.HasNudges)
		for _, name := range s.core.Nudges() {
			if n, ok := s.members.NodeNamed(name); ok {
				s.config.Cell.Nudge(n)
			}
		}
	}
}

func (s *Scheduler) permit(t *actor.Task, holders []fence.Holder) ([]fence.Answer, error) {
	answers := make([]fence.Answer, len(holders))
	for i, h := range holders {
		answers[i] = s.board(t).Permit(h)
	}
	return answers, nil
}

// Nodes says whom each node of the cell works for.
func (s *Scheduler) Nodes(t *actor.Task, _ struct{}) ([]engine.NodeStatus, error) {
	if err := s.informed(t); err != nil {
		return nil, err
	}
	return s.board(t).Nodes(), nil
}

func (s *Scheduler) leases(t *actor.Task, _ struct{}) (int, error) { return s.board(t).Leases(), nil }

// Lend has some of a cell's nodes work for a pool, or with Return, for their own
// again. The tasks that are in the way get notice, and are queued at no cost in retries.
type Lend struct {
	Loan   string        `json:"loan"`
	Nodes  []string      `json:"nodes"`
	Pool   string        `json:"pool,omitempty"`
	Grace  time.Duration `json:"grace_ns"`
	Return bool          `json:"return,omitempty"` // It passes over nodes that are not in the loan.
}

// CodeLent is the refusal to lend a node that is in another loan.
const CodeLent = "lent"

// Lend returns the Nodes once the change is stored.
func (s *Scheduler) Lend(t *actor.Task, req Lend) ([]engine.NodeStatus, error) {
	if err := s.storeLoan(t, req); err != nil {
		return nil, err
	}
	return s.Nodes(t, struct{}{})
}

func (s *Scheduler) storeLoan(t *actor.Task, req Lend) error {
	defer s.saving.Enter(t)()
	loans, err := req.applyTo(s.record.Value.Loans, s.members)
	if err != nil || maps.Equal(loans, s.record.Value.Loans) {
		return err
	}
	if err = s.save(t, loans); err == nil {
		s.board(t).SetLoans(loans)
	}
	return err
}

func (req Lend) applyTo(before map[string]engine.Loan, members *cell.Map) (map[string]engine.Loan, error) {
	loans := map[string]engine.Loan{}
	for _, n := range members.Nodes {
		loan, named := before[n.Name].For(n.ID), slices.Contains(req.Nodes, n.Name)
		switch {
		case !named || req.Return && loan.Name != req.Loan:
		case req.Return:
			loan.Pool, loan.Grace = "", req.Grace
		case loan.Pool != "" && loan.Name != req.Loan:
			return nil, adminapi.Errorf(adminapi.Refused, CodeLent, "%s is in loan %s", n.Name, loan.Name)
		default:
			loan = engine.Loan{Name: req.Loan, Pool: req.Pool, Grace: req.Grace}
		}
		if loan.Name != "" {
			loan.Node = n.ID
			loans[n.Name] = loan
		}
	}
	return loans, nil
}
