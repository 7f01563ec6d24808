package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A lending is one loan, and the shop that waits for its nodes.
type lending struct {
	*stage
	request adminapi.LoanRequest
	shop    *jobload.Job

	// When each command was first given.
	lent, recalled time.Duration
}

// prepareLoan fills every batch node with work. The shop has a task on every
// checkout node, and one more in the queue for each that is to be lent.
func (s *stage) prepareLoan() *lending {
	lent, own := nodesToLend(s.Options), s.Cells*s.Nodes
	filler, shop := jobload.Standing("filler", (slots-1)*len(s.workers())), jobload.Shop(own+lent, shopMemory)
	filler.Stubborn, shop.Stubborn = true, true
	s.employ(filler)
	l := &lending{stage: s, shop: s.submit(shop)}
	s.awaitRunning(l.shop, own)
	name := fmt.Sprint("festival-", len(s.rounds))
	l.request = adminapi.LoanRequest{ID: name, Name: name, From: cell.PoolBatch, To: cell.PoolCheckout, Nodes: lent, Grace: adminapi.MillisOf(s.Duration)}
	return l
}

func (l *lending) create(lasts time.Duration) {
	what := fmt.Sprintf("lend %d nodes", l.request.Nodes)
	if l.request.CPU > 0 {
		what = fmt.Sprintf("lend %v cores", l.request.CPU)
	}
	defer l.note(what, nil)()
	l.lent, l.request.For = cmp.Or(l.lent, l.jobs.Now()), adminapi.MillisOf(lasts)
	l.command("create the loan", func(ctx context.Context, node adminapi.Client) (adminapi.Loan, error) {
		return node.CreateLoan(ctx, l.request)
	})
}

func (l *lending) giveBack() {
	defer l.note("return the loan", nil)()
	l.recalled = cmp.Or(l.recalled, l.jobs.Now())
	l.command("return the loan", func(ctx context.Context, node adminapi.Client) (adminapi.Loan, error) {
		return node.ReturnLoan(ctx, l.request.Name)
	})
}

func (l *lending) command(what string, call func(context.Context, adminapi.Client) (adminapi.Loan, error)) (loan adminapi.Loan) {
	l.insist(what, l.cells(), func(ctx context.Context, node adminapi.Client) (err error) {
		ctx, cancel := context.WithTimeout(ctx, jobload.CallTimeout)
		defer cancel()
		loan, err = call(ctx, node)
		return err
	})
	return loan
}

// look puts what the fleet says of the nodes' pools on record, to be held against
// their tasks. It does so only where an answer that is a little old is still true.
func (l *lending) look() adminapi.Loan {
	claim := jobhistory.Period{Kind: jobhistory.InPool, Pool: cell.PoolCheckout, Start: l.jobs.Now()}
	loan := l.command("see the loan", func(ctx context.Context, node adminapi.Client) (adminapi.Loan, error) {
		return node.Loan(ctx, l.request.Name)
	})
	for _, m := range loan.Members {
		if m.State == adminapi.Active && l.recalled == 0 {
			claim.Nodes = append(claim.Nodes, m.Node)
		}
	}
	if loan.State == adminapi.Returned {
		claim.Pool, claim.Nodes = cell.PoolBatch, l.workers()
	}
	if claim.Nodes != nil {
		l.jobs.Note(claim)
	}
	return loan
}

func (l *lending) anyMember() (node string) {
	l.until(func() string {
		loan := l.look()
		if len(loan.Members) > 0 {
			node = pick(l.dice, loan.Members).Node
		}
		return unless(node != "", "the loan to have a node: "+loan.WaitsFor)
	})
	return node
}

// expectServing returns the lent nodes, once a shopper who looks the shop up has had
// an order confirmed by each.
func (l *lending) expectServing() (serving []string) {
	workers := l.workers()
	l.until(func() string {
		loan := l.look()
		serving = append(serving, l.shop.Order(l.ctx, without(workers, serving...))...)
		return unless(len(serving) >= l.request.Nodes, fmt.Sprintf("more than %v to serve %v; the loan is %s: %s", serving, l.shop, loan.State, loan.WaitsFor))
	})
	share := 100 * float64(l.request.Nodes) / float64(l.Cells*(l.Nodes+l.Batch))
	l.measureIn(fmt.Sprintf("seconds until %d nodes, %.1f%% of the fleet, served checkout", l.request.Nodes, share), (l.jobs.Now() - l.lent).Seconds(), new(loanTarget.Seconds()))
	return shuffled(l.dice, serving)
}

// expectGrace is given the batch tasks from before the loan.
func (l *lending) expectGrace(before []jobhistory.Process, lent []string) {
	displaced := l.jobs.Processes(func(p jobhistory.Process) bool {
		return !p.Child && slices.Contains(lent, p.Node) && slices.ContainsFunc(before, func(q jobhistory.Process) bool { return q.Instance == p.Instance })
	})
	for _, p := range displaced {
		if p.Gone != 0 && p.Gone < l.lent+l.Duration {
			l.fail(GraceCutShort, "%v was gone %v after the loan was asked for", &p, p.Gone-l.lent)
		}
	}
	if !slices.ContainsFunc(displaced, func(p jobhistory.Process) bool { return p.Noticed }) {
		l.fail(GraceCutShort, "none of the %d tasks that were displaced had notice", len(displaced))
	}
	l.measureIn("batch tasks displaced", float64(len(displaced)), nil)
}

// expectReturned waits for the loan to be over, and for every node that is in reach
// to have batch work again.
func (l *lending) expectReturned() {
	workers := without(l.workers(), l.awaiting(healing)...)
	l.until(func() string {
		loan := l.look()
		if loan.State != adminapi.Returned {
			return fmt.Sprintf("the loan, which is %s: %s", loan.State, loan.WaitsFor)
		}
		batch := slices.DeleteFunc(l.tasksOn(workers...), func(p jobhistory.Process) bool { return p.Job == l.shop.Name })
		idle := without(workers, nodesUnder(batch)...)
		return unless(len(idle) == 0, fmt.Sprintf("batch work on %v, from %v", idle, l.standing))
	})
	l.measureIn("seconds from the return until batch work ran on every node", (l.jobs.Now() - l.recalled).Seconds(), new(loanTarget.Seconds()))
}
