package loan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestALoanOfCoresTakesTheLargestNodesUntilItHasEnough(t *testing.T) {
	var ms machines
	for i, cores := range []job.CPU{1, 4, 16, 4, 4} {
		status := engine.NodeStatus{Name: fmt.Sprint("n", i), Live: true, OwnPool: cell.PoolBatch, Pool: cell.PoolBatch, Offers: job.Resources{CPU: cores * job.Core}}
		ms = append(ms, machine{NodeStatus: status})
	}
	look := func() view {
		return view{cells: []standing{{name: "east-1", duty: fleet.Active, answers: true, poll: ms.poll("east-1")}}}
	}
	req := adminapi.LoanRequest{Name: "sale", ID: "1", CPU: 30 * job.Core, For: 1000}
	if _, err := look().grant(nil, req); err == nil {
		t.Fatal("29 cores made a loan of 30")
	}
	req.CPU = 22 * job.Core
	l, err := look().grant(nil, req)
	loans := list{l}
	for range 5 {
		for _, order := range ms.orders(loans, "east-1", 0) {
			for i := range ms {
				if slices.Contains(order.Nodes, ms[i].Name) {
					ms[i].Loan, ms[i].Pool = order.Loan, order.Pool
				}
			}
		}
		if d := look().describe(loans[0]); d.State == adminapi.Active && d.LentCPU < req.CPU {
			t.Fatalf("it is active with %v cores", d.LentCPU)
		}
		loans = look().plan(loans)
	}
	if d := look().describe(loans[0]); err != nil || d.State != adminapi.Active || d.Nodes != 3 || d.LentCPU != 24*job.Core {
		t.Errorf("got %+v, %v", d, err)
	}
}
