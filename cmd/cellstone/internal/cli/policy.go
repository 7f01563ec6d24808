package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) policyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy [--failover-after DURATION --max-loss DURATION] [--not-restored] [--for DURATION | --off]",
		Short: "Say what the fleet may do without an operator, or show that", Args: cobra.NoArgs,
		Long: fmt.Sprintf(`With --failover-after, give a standing order: the directory fails a cell over by
itself, once nobody has heard from it for that long. That can lose writes, just as
"cell failover" can. The possible loss is about the lag plus %v, so --max-loss must
be more than that.

It leaves a cell alone if the loss is unknown or larger, if the cell still renews
its leases, or if the others lack disk space. "status" then says why. Once it has
fenced a cell, it covers only the others of that region, until you fail the cell back.

With --not-restored, give your standing word that no data folder or machine will be
put back from a copy, for up to %.0fh. After a crash or a power cut, nodes then do
without a peer that stays dead, as after "node vouch". A restore before the word's
end can lose acknowledged writes, even if you have withdrawn it.

--off withdraws both, or with --not-restored only the word. With no flags, this
shows both.`, fleet.LeaseWait, cell.MaxWordTerm.Hours()),
		Example: "  cellstone cell policy --failover-after 5s --max-loss 15s --for 48h\n  cellstone cell policy --not-restored --for 48h\n  cellstone cell policy --off",
	}
	var req adminapi.PolicyRequest
	cmd.Flags().DurationVar(&req.After, "failover-after", 0, "how long a cell must have been silent; at least 5s")
	cmd.Flags().DurationVar(&req.MaxLoss, "max-loss", 0, "the longest run of acknowledged writes that may be lost")
	cmd.Flags().DurationVar(&req.For, "for", 0, "how long the order or the word stands")
	cmd.Flags().BoolVar(&req.Off, "off", false, "withdraw the order and the word; a failover that has begun goes on")
	notRestored := cmd.Flags().Bool("not-restored", false, "promise that no disk will be put back from a copy until --for has passed")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		given := cmd.Flags().Changed
		anyLimit := given("failover-after") || given("max-loss")
		change := policyChange{app: a, req: req, ofOrder: anyLimit || !*notRestored && (req.Off || given("for")), ofWord: *notRestored}
		switch {
		case req.Off && (anyLimit || given("for")):
			return badUsage("--off takes no limits")
		case req.Off:
		case change.ofOrder && !(given("failover-after") && given("max-loss") && given("for")):
			return badUsage("a standing order needs all of --failover-after, --max-loss and --for")
		case change.ofWord:
			if err := adminapi.CheckWordTerm(req.For); err != nil {
				return cannot("give the standing word", err)
			}
		}
		return change.run(cmd.Context())
	}
	return cmd
}

// policyTimeout leaves room for cells that are silent, and for every node to save a standing word.
const policyTimeout = 30 * time.Second

// A policyChange is one run of `cell policy`. It may change nothing.
type policyChange struct {
	app             *app
	req             adminapi.PolicyRequest
	ofOrder, ofWord bool
}

// A policyReport is what the command prints. The order is nil if only the word was changed, which needs no directory.
type policyReport struct {
	*adminapi.Policy
	StandingWords []adminapi.WordStatus `json:"standing_words,omitempty"`
}

func (c policyChange) run(ctx context.Context) error {
	var node contact
	var report policyReport
	verb := "show the standing order"
	if c.ofOrder {
		verb = "change the standing order"
	} else if c.ofWord {
		verb = "change the standing word"
	}
	err := c.app.ask(ctx, func(ctx context.Context, found contact) (err error) {
		node = found
		report.Policy, err = c.order(ctx, node)
		return err
	})
	if err != nil {
		return cannot(verb, err)
	}
	ctx, cancel := c.app.within(ctx, policyTimeout)
	defer cancel()
	if report.StandingWords, err = c.words(ctx, node); err != nil {
		if c.ofOrder && node.status.Directory != nil {
			return fail(exitUnknown, "not_finished", "the standing order was changed, but the standing word may not have been: %v", err).
				advise("It is safe to run the command again.")
		}
		return cannot(verb, unanswered(exitUnknown, err))
	}
	return c.app.print(report, report.write)
}

func (c policyChange) order(ctx context.Context, node contact) (_ *adminapi.Policy, err error) {
	policy, inFleet := adminapi.Policy{State: adminapi.PolicyOff}, node.status.Directory != nil
	switch {
	case c.ofOrder && (inFleet || !c.req.Off):
		policy, err = adminapi.MethodPolicy.Call(ctx, node, c.req)
	case c.ofWord:
		return nil, nil
	case inFleet:
		policy, err = adminapi.MethodShowPolicy.Call(ctx, node, nil)
	}
	return &policy, err
}

func (c policyChange) words(ctx context.Context, node contact) ([]adminapi.WordStatus, error) {
	if !c.ofWord {
		status, err := node.fleetStatus(ctx)
		if stands := func(w adminapi.WordStatus) bool { return w.Stands }; !c.req.Off || !slices.ContainsFunc(status.StandingWords, stands) {
			return status.StandingWords, err
		}
	}
	return adminapi.MethodStandingWord.Call(ctx, node, adminapi.WordRequest{Off: c.req.Off, For: c.req.For})
}

func (r policyReport) write(w io.Writer) {
	if r.Policy != nil {
		writePolicy(w, *r.Policy)
		for _, hold := range r.Holds {
			fmt.Fprintf(w, "It does not fail %s over: %s.\n", hold.Cell, hold.Reason)
		}
	}
	if writeStandingWords(w, r.StandingWords); len(r.StandingWords) == 0 {
		fmt.Fprintln(w, "There is no standing word, so only an operator vouches for a disk.")
	}
}

// writeStandingWords has one line for all the cells that agree.
func writeStandingWords(w io.Writer, words []adminapi.WordStatus) {
	var terms []string
	cells := map[string][]string{}
	for _, word := range words {
		term := "it no longer stands"
		if word.Stands {
			term = "until " + word.Until.Format(time.RFC3339) + ", nodes vouch for their own disks"
		}
		term = fmt.Sprintf("given by %s: %s. Restore no disk before %s.", word.By, term, word.NoRestoreBefore.Add(time.Second-1).Format(time.RFC3339))
		if cells[term] == nil {
			terms = append(terms, term)
		}
		cells[term] = append(cells[term], word.Cell)
	}
	for _, term := range terms {
		fmt.Fprintf(w, "Standing word in %s, %s\n", strings.Join(cells[term], ", "), term)
	}
	for _, word := range words {
		if len(word.NotSavedBy) > 0 {
			fmt.Fprintf(w, "These nodes of %s are not known to have saved it, which each does once it is up and has caught up: %s.\n", word.Cell, strings.Join(word.NotSavedBy, ", "))
		}
		for _, vouch := range word.Vouched {
			fmt.Fprintf(w, "%s vouched at %s.\n", vouch.Node, vouch.Time.Format(time.RFC3339))
		}
	}
}

func writePolicy(w io.Writer, p adminapi.Policy) {
	if p.State == adminapi.PolicyOff {
		fmt.Fprintln(w, "There is no standing order, so only an operator fails a cell over.")
		return
	}
	fmt.Fprintf(w, "Standing order (%s), given by %s: until %s, fail over a cell that is silent for %v, if at most %v could be lost.\n",
		p.State, p.By, p.Expires.Format(time.RFC3339), p.After, p.MaxLoss)
	for _, f := range p.Fences {
		fmt.Fprintf(w, "It fenced %s at %s, with a possible loss of %s.\n", f.Cell, f.Time.Format(time.RFC3339), seconds(f.Loss))
	}
	if i := slices.IndexFunc(p.Fences, func(f adminapi.PolicyFence) bool { return !f.FailedBack }); i >= 0 && p.State == adminapi.PolicyActive {
		fmt.Fprintf(w, "Until %s is failed back or the order is given again, it covers only the other cells of region %s.\n", p.Fences[i].Cell, p.Fences[i].Region)
	}
}
