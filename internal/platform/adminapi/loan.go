package adminapi

import (
	"context"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// The methods about loans.
var (
	MethodCreateLoan = Declare[LoanRequest, Loan]("create-loan", NeedAdmin).Begins("loan create")
	MethodReturnLoan = Declare[LoanName, Loan]("return-loan", NeedAdmin).Begins("loan return")
	MethodLoan       = Declare[LoanName, Loan]("loan", NeedLook)
	MethodLoans      = Declare[None, []Loan]("loans", NeedLook)
)

// LoanRequest asks that nodes of one pool work for another for a time.
type LoanRequest struct {
	Name  string  `json:"name"`
	From  string  `json:"from"`
	To    string  `json:"to"`
	Nodes int     `json:"nodes"`
	CPU   job.CPU `json:"cpu,omitempty"` // In place of Nodes.
	For   Millis  `json:"for_ms"`
	Grace Millis  `json:"grace_ms" request:"required"` // From notice to SIGKILL, for the tasks of either pool.

	// ID, if set, makes the request safe to repeat even after its loan has ended.
	ID string `json:"id,omitempty"`
}

// A LoanState is how far a loan, or one of its nodes, has come.
type LoanState string

// An Active loan is Lending again while it makes up for a node that has failed.
const (
	Lending   LoanState = "lending"
	Active    LoanState = "active"
	Returning LoanState = "returning"
	Returned  LoanState = "returned"
)

// Loan describes a loan. Scripts rely on its JSON names.
type Loan struct {
	Name  string    `json:"name"`
	ID    string    `json:"id"`
	State LoanState `json:"state"`
	From  string    `json:"from"`
	To    string    `json:"to"`
	Grace Millis    `json:"grace_ms"`
	Began time.Time `json:"began"`
	Ends  time.Time `json:"ends"`

	Nodes    int    `json:"nodes"` // As asked for, or as CPU takes.
	Lent     int    `json:"lent"`  // Those that work for To now.
	WaitsFor string `json:"waits_for,omitempty"`

	// These are set for a loan of cores.
	CPU     job.CPU `json:"cpu,omitempty"`
	LentCPU job.CPU `json:"lent_cpu,omitempty"`

	Members []LoanMember `json:"members,omitempty"` // A list of loans leaves them out.
}

// A LoanMember is a node that is lent, or is on its way there or back.
type LoanMember struct {
	Node   string    `json:"node"`
	Cell   string    `json:"cell"`
	Domain string    `json:"domain"`
	State  LoanState `json:"state"`
	Pool   string    `json:"pool"` // It changes once the last task of the other pool has gone.

	CPU     job.CPU `json:"cpu,omitempty"`     // What it offers to tasks.
	Leaving int     `json:"leaving,omitempty"` // The tasks that it waits for.
	Tasks   int     `json:"tasks,omitempty"`   // Those of its new pool.
	Silent  bool    `json:"silent,omitempty"`  // It does not report, or cannot run tasks.
}

// LoanName names a loan: the latest, if the name has been used again.
type LoanName struct {
	Name string `json:"name"`
}

// CreateLoan returns once the loan is recorded; the fleet does the rest. It
// succeeds if the same loan is open already.
func (c Client) CreateLoan(ctx context.Context, req LoanRequest) (Loan, error) {
	return MethodCreateLoan.Call(ctx, c, req)
}

// ReturnLoan starts to give a loan's nodes back.
func (c Client) ReturnLoan(ctx context.Context, name string) (Loan, error) {
	return MethodReturnLoan.Call(ctx, c, LoanName{name})
}

// Loan describes one loan.
func (c Client) Loan(ctx context.Context, name string) (Loan, error) {
	return MethodLoan.Call(ctx, c, LoanName{name})
}

// Loans lists the open loans and the latest that have ended, oldest first.
func (c Client) Loans(ctx context.Context) ([]Loan, error) {
	return MethodLoans.Call(ctx, c, nil)
}
