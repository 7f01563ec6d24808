package adminserver

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (d *Server) loanRoutes() []adminapi.Route {
	return []adminapi.Route{
		toBroker(d, adminapi.MethodCreateLoan, loan.MethodCreate),
		adminapi.MethodReturnLoan.Serve(d.returnLoan),
		toBroker(d, adminapi.MethodLoan, loan.MethodShow),
		toBroker(d, adminapi.MethodLoans, loan.MethodList),
	}
}

func toBroker[Request, Reply any](d *Server, from adminapi.Method[Request, Reply], method string) adminapi.Route {
	return from.Serve(func(ctx context.Context, req Request) (Reply, error) {
		return askBroker[Reply](ctx, d, method, req)
	})
}

func askBroker[Reply any](ctx context.Context, d *Server, method string, req any) (Reply, error) {
	if d.alone() {
		return call[Reply](ctx, d, loan.Patience, d.cfg.Name, method, req)
	}
	return direct[Reply](ctx, d, loan.Patience, method, req)
}

// returnLoan ends only the loans that there were while its caller still waited.
func (d *Server) returnLoan(ctx context.Context, req adminapi.LoanName) (adminapi.Loan, error) {
	loans, err := askBroker[[]adminapi.Loan](ctx, d, loan.MethodList, nil)
	if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Kind == adminapi.Unknown {
		failure.Kind = adminapi.Refused // Nothing has been ordered yet.
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return adminapi.Loan{}, err
	}
	return askBroker[adminapi.Loan](ctx, d, loan.MethodReturn, loan.RecallOf(req, loans))
}

// ownStatus is the status of the node's cell, with each node in the pool that it
// works for now. The controller knows nothing of loans, which is why it gives a lent
// node no replicas.
func (d *Server) ownStatus(ctx context.Context) (adminapi.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	var taskNodes []engine.NodeStatus
	asking.Go(func() { d.refreshPostings(ctx) })
	asking.Go(func() { taskNodes = d.taskNodes(ctx) })
	var inRepair []adminapi.ShardStatus
	asking.Go(func() { inRepair = d.shardsInRepair(ctx) })
	var waits []fleet.Wait
	if d.cfg.Waits != nil {
		asking.Go(func() { waits = d.cfg.Waits(ctx) })
	}
	status, err := d.cfg.Cell.Status(ctx)
	if !status.HasQuorum() {
		cancel() // The last answer will have to do.
	}
	if asking.Wait(); len(status.Cells) == 1 && status.Cells[0].Load != nil {
		status.Cells[0].Load.Pools = poolLoads(taskNodes)
	}
	noteTasks(status.Nodes, taskNodes)
	noteWaits(&status, waits)
	if noteClosedShards(&status, inRepair); len(inRepair) > 0 && status.HasQuorum() && status.Cells[0].CanLose >= 0 {
		status.Verdict = closedShardsVerdict(status)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, n := range status.Nodes {
		if p, lent := d.postings[n.Name]; lent {
			status.Nodes[i].Pool, status.Nodes[i].Loan = p.Pool, p.Loan
		}
	}
	return status, err
}

func (d *Server) refreshPostings(ctx context.Context) {
	if d.cfg.Name == fleet.DirectoryCell {
		return
	}
	if postings, err := call[map[string]loan.Posting](ctx, d, statusPatience, d.cfg.Name, loan.MethodPools, nil); err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.postings = postings
	}
}
