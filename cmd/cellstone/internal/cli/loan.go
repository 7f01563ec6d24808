package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/jobs/loan"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// loanTimeout is how long --wait waits, beyond the grace period.
const loanTimeout = 5 * time.Minute

func (a *app) loanCommand() *cobra.Command {
	return noun("loan", "Lend batch nodes to checkout, and take them back",
		a.loanCreateCommand(), a.loanReturnCommand(), a.loanListCommand(), a.loanStatusCommand())
}

func (a *app) loanCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "create NAME --nodes N | --cpu N --for D", Short: "Move nodes from batch to checkout for a time", Args: cobra.ExactArgs(1),
		Long: `Move live batch nodes to the checkout pool, spread over cells and domains. Their
tasks get notice and are queued again. No data moves. The fleet does the work, so
Ctrl-C and --timeout end only the waiting, and the command is safe to repeat.`,
	}
	var req adminapi.LoanRequest
	flags := cmd.Flags()
	flags.StringVar(&req.From, "from", cell.PoolBatch, "the `pool` that lends")
	flags.StringVar(&req.To, "to", cell.PoolCheckout, "the `pool` that borrows")
	flags.IntVar(&req.Nodes, "nodes", 0, "how many nodes")
	flags.StringVar(&req.ID, "request-id", "", "makes a repeat safe even after the loan has ended")
	term := flags.Duration("for", 0, "how long from now until they are given back")
	grace := flags.Duration("grace", 10*time.Second, "how long a task has between SIGTERM and SIGKILL, both ways")
	wait := flags.Bool("wait", false, "wait until every node works for its new pool")
	prefetch := flags.StringSlice("prefetch", nil, "first have the lending pool's nodes fetch the images of these `jobs`")
	flags.Var(&req.CPU, "cpu", "how many cores, in place of --nodes; it takes the largest nodes first")
	cmd.MarkFlagsOneRequired("nodes", "cpu")
	cmd.MarkFlagRequired("for")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		req.Name, req.ID, req.For, req.Grace = args[0], cmp.Or(req.ID, rand.Text()), adminapi.MillisOf(*term), adminapi.Millis(grace.Milliseconds())
		err := loan.Check(req)
		for i := 0; i < len(*prefetch) && err == nil; i++ {
			err = a.prefetch(cmd.Context(), (*prefetch)[i], req.From)
		}
		if err == nil {
			err = a.changeLoan(cmd.Context(), *wait, adminapi.Active, func(ctx context.Context, c adminapi.Client) (adminapi.Loan, error) { return c.CreateLoan(ctx, req) })
		}
		return cannot("create loan "+brief(req.Name), err)
	}
	return cmd
}

func (a *app) loanReturnCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "return NAME", Short: "Give a loan's nodes back before its end date", Args: cobra.ExactArgs(1),
		Long: `Give a loan's nodes back to batch, each as soon as its checkout tasks have gone.
The fleet does the work, so Ctrl-C and --timeout end only the waiting.`,
	}
	wait := cmd.Flags().Bool("wait", false, "wait until every node is back")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		call := func(ctx context.Context, c adminapi.Client) (adminapi.Loan, error) { return c.ReturnLoan(ctx, args[0]) }
		return cannot("return loan "+brief(args[0]), a.changeLoan(cmd.Context(), *wait, adminapi.Returned, call))
	}
	return cmd
}

func (a *app) changeLoan(ctx context.Context, wait bool, goal adminapi.LoanState, call func(context.Context, adminapi.Client) (adminapi.Loan, error)) error {
	began := time.Now()
	asking, cancel := a.within(ctx, 3*defaultTimeout)
	defer cancel()
	var l adminapi.Loan
	err := a.insist(asking, true, func(ctx context.Context, node contact) (err error) {
		l, err = call(ctx, node.Client)
		return err
	})
	if err == nil && wait {
		timeout := cmp.Or(a.timeout, loanTimeout+l.Grace.Duration())
		waiting, cancel := context.WithDeadlineCause(ctx, began.Add(timeout), timeoutError(timeout))
		defer cancel()
		l, err = a.awaitLoan(waiting, l, goal)
	}
	if err != nil {
		return err
	}
	return a.say(loanObject(l), "%s", sumUpLoan(l))
}

// awaitLoan watches a loan that is on record, so no failure may say that nothing has changed.
func (a *app) awaitLoan(ctx context.Context, l adminapi.Loan, goal adminapi.LoanState) (adminapi.Loan, error) {
	for id, said := l.ID, ""; l.State != goal; {
		if line := sumUpLoan(l); line != said {
			said = line
			a.progress(line)
		}
		pause(ctx, insistEvery)
		switch next, err := a.findLoan(ctx, l.Name); {
		case err == nil && next.ID != id && goal == adminapi.Returned:
			l.State, l.Lent, l.Members, l.WaitsFor = goal, 0, nil, "" // Or its name could not have been used again.
		case err == nil && goal == adminapi.Active && (next.ID != id || next.State == adminapi.Returning || next.State == adminapi.Returned):
			return l, fail(exitFailed, "loan_ended", "it ended before it had all its nodes")
		case err == nil:
			l = next
		case ctx.Err() != nil:
			return l, classify(fmt.Errorf("%w; last seen: %s", context.Cause(ctx), said)).advise("The fleet carries on. `cellstone loan status %s` shows how far it is.", l.Name)
		case mayPass(err):
			l.WaitsFor = "an answer (" + classify(err).detail + ")"
		default:
			return l, fail(exitFailed, classify(err).code, "%s", classify(err).detail)
		}
	}
	return l, nil
}

func (a *app) findLoan(ctx context.Context, name string) (l adminapi.Loan, err error) {
	err = a.insist(ctx, false, func(ctx context.Context, node contact) (err error) {
		l, err = node.Loan(ctx, name)
		return err
	})
	return l, err
}

func (a *app) loanStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use: "status NAME", Short: "Show a loan's nodes, and what it waits for", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, cancel := a.within(cmd.Context(), defaultTimeout)
			defer cancel()
			l, err := a.findLoan(ctx, args[0])
			if err != nil {
				return cannot("show loan "+brief(args[0]), err)
			}
			return a.print(loanObject(l), func(w io.Writer) { writeLoan(w, l) })
		},
	}
}

func (a *app) loanListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the open loans, and the latest that have ended", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := a.within(cmd.Context(), defaultTimeout)
			defer cancel()
			var loans []adminapi.Loan
			err := a.insist(ctx, false, func(ctx context.Context, node contact) (err error) {
				loans, err = node.Loans(ctx)
				return err
			})
			if err != nil {
				return cannot("list the loans", err)
			}
			return a.print(fields{"loans": list(loans)}, func(w io.Writer) {
				columns(w, "LOAN FROM TO STATE NODES ENDS WAITS-FOR", loans, func(l adminapi.Loan) []any {
					return []any{l.Name, l.From, l.To, l.State, fmt.Sprintf("%d/%d", l.Lent, l.Nodes), l.Ends.Format(time.RFC3339), cmp.Or(l.WaitsFor, "-")}
				})
			})
		},
	}
}

// loanObject always has a list of members.
func loanObject(l adminapi.Loan) any {
	return struct {
		adminapi.Loan
		Members []adminapi.LoanMember `json:"members"`
	}{l, list(l.Members)}
}

func sumUpLoan(l adminapi.Loan) string {
	switch l.State {
	case adminapi.Lending:
		return fmt.Sprintf("%s has %d of its %s, and waits for %s.", l.Name, l.Lent, count(l.Nodes, "node"), l.WaitsFor)
	case adminapi.Active:
		return fmt.Sprintf("%s has lent %s to %s until %s.", l.Name, count(l.Nodes, "node"), l.To, l.Ends.Format(time.RFC3339))
	case adminapi.Returning:
		return fmt.Sprintf("%s has %s still to give back, and waits for %s.", l.Name, count(l.Lent, "node"), l.WaitsFor)
	}
	return fmt.Sprintf("%s has given its nodes back to %s.", l.Name, l.From)
}

func writeLoan(w io.Writer, l adminapi.Loan) {
	if fmt.Fprintln(w, sumUpLoan(l)); len(l.Members) == 0 {
		return
	}
	fmt.Fprintln(w)
	columns(w, "NODE DOMAIN POOL STATE LEAVING TASKS", l.Members, func(m adminapi.LoanMember) []any {
		state := string(m.State)
		if m.Silent {
			state += ", silent"
		}
		return []any{m.Node, m.Cell + "/" + m.Domain, m.Pool, state, m.Leaving, m.Tasks}
	})
}
