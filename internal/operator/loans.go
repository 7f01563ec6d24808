package operator

import (
	"context"
	"net/http"
	"sync"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/fleet"
	"github.com/cellstone/cellstone/internal/loan"
)

func (d *Door) loanHandlers() map[string]http.Handler {
	return map[string]http.Handler{
		loan.MethodCreate: toBroker[admin.LoanRequest, admin.Loan](d, loan.MethodCreate),
		loan.MethodReturn: toBroker[admin.LoanName, admin.Loan](d, loan.MethodReturn),
		loan.MethodShow:   toBroker[admin.LoanName, admin.Loan](d, loan.MethodShow),
		loan.MethodList:   toBroker[struct{}, []admin.Loan](d, loan.MethodList),
	}
}

func toBroker[Request, Reply any](d *Door, method string) http.Handler {
	return admin.Serve(func(ctx context.Context, req Request) (Reply, error) {
		if d.alone() {
			return call[Reply](ctx, d, loan.Patience, d.cfg.Name, method, req)
		}
		return direct[Reply](ctx, d, loan.Patience, method, req)
	})
}

// ownStatus is the status of the node's cell, with each node in the pool that it
// works for now. The steward knows nothing of loans, which is why it gives a lent
// node no replicas.
func (d *Door) ownStatus(ctx context.Context) (admin.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asking sync.WaitGroup
	var pools map[string]admin.PoolLoad
	asking.Go(func() { d.refreshPostings(ctx) })
	asking.Go(func() { pools = d.poolLoads(ctx) })
	status, err := d.cfg.Cell.Status(ctx)
	if !status.HasQuorum() {
		cancel() // The last answer will have to do.
	}
	if asking.Wait(); len(status.Cells) == 1 && status.Cells[0].Load != nil {
		status.Cells[0].Load.Pools = pools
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

func (d *Door) refreshPostings(ctx context.Context) {
	if d.cfg.Name == fleet.DirectoryCell {
		return
	}
	if postings, err := call[map[string]loan.Posting](ctx, d, statusPatience, d.cfg.Name, loan.MethodPools, nil); err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.postings = postings
	}
}
