package cli

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

type trustFlags struct {
	accept, dryRun, adopt bool
	ranges                []uint
}

func (a *app) trustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "trust NODE --accept-loss", Short: "DANGEROUS: let a restarted node vote without proof that its disk is current",
		Long: `A restarted node waits for its peers to show that its disk is not an old copy.
If those peers are gone for good, its ranges wait for ever. This command ends
the wait. If the disk is old after all, acknowledged writes are lost.

A learner's copy is used only with --adopt. It then replaces the copies of the
range's voters, whatever they hold. Status lists the copies to choose from.

A node saves a checkpoint of each replica that a trust overwrites or discards.
"cellstone node salvage" lists the writes in those.`,
		Args: cobra.ExactArgs(1),
	}
	var flags trustFlags
	cmd.Flags().BoolVar(&flags.accept, "accept-loss", false, "accept that acknowledged writes may be lost")
	cmd.Flags().BoolVar(&flags.dryRun, "dry-run", false, "only show which waits this would end")
	cmd.Flags().BoolVar(&flags.adopt, "adopt", false, "also replace the voters' copies of a range by the one that this node has as a learner")
	cmd.Flags().UintSliceVar(&flags.ranges, "range", nil, "the `IDs` of the ranges to adopt, which are needed if the node has several such copies")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(flags.ranges) > 0 && !flags.adopt {
			return fail(exitInvalid, "bad_usage", "--range needs --adopt; a plain trust is for the whole node")
		}
		return cannot("trust the disk of "+args[0], a.askAbout(cmd.Context(), args[0], func(ctx context.Context, node contact) error {
			return a.trust(ctx, node, node.ownName(args[0]), flags)
		}))
	}
	return cmd
}

// clientOf returns a client of one node in the contact's cell.
func (c contact) clientOf(name string) (adminapi.Client, error) {
	node, ok := findNode(c.status, name)
	if !ok {
		return adminapi.Client{}, fail(exitFailed, "unknown_node", "the cell has no node %q", name)
	}
	return adminapi.Client{Addr: node.Addr, Token: c.Token}, nil
}

func (a *app) trust(ctx context.Context, via contact, name string, flags trustFlags) error {
	target, err := via.clientOf(name)
	if err != nil {
		return err
	}
	req := adminapi.TrustRequest{Node: name, CellID: via.status.Cells[0].ID}
	waiting, err := target.Waits(ctx, req)
	if err != nil {
		return err
	}
	object := fields{"node": name, "trusted": flags.accept && !flags.dryRun, "waiting": list(waiting)}
	if flags.adopt {
		if req.Adopt, err = rangesToAdopt(name, waiting, flags.ranges); err != nil {
			return err
		}
		object["adopt"] = req.Adopt
	}
	if flags.dryRun {
		lines := []string{"Nothing was changed. " + name + " has " + count(len(waiting), "waiting replica") + "."}
		for _, problem := range waiting {
			lines = append(lines, "  "+problem.Message)
		}
		return a.say(object, "%s", strings.Join(lines, "\n"))
	}
	if !flags.accept && flags.adopt {
		return fail(exitRefused, "loss_not_accepted", "adopting the copy on %s gives up every write that only the voters have", name).
			advise("Compare the copies in `cellstone status`. To choose this one, add --accept-loss.")
	}
	if !flags.accept {
		return fail(exitRefused, "loss_not_accepted", "if the disk of %s is an old copy, trusting it loses acknowledged writes", name).
			advise("Bring back the nodes that --dry-run names, or if they are gone for good, add --accept-loss.")
	}
	if err := target.Trust(ctx, req); err != nil {
		return err
	}
	if lost := withNoCopy(waiting, via.status); len(lost) > 0 {
		return fail(exitFailed, "no_copy", "%s now trusts its disk, but no running node has a copy of range %s", name, joinIDs(lost)).
			advise("No trust can bring those back. Put a disk back, or fail the cell over, or restore a backup into a new cell.")
	}
	if flags.adopt {
		return a.say(object, "%s now trusts its disk, and offers its copy of range %s in place of the voters'. "+
			"Keep it running until status shows no problem with that range.", name, joinIDs(req.Adopt))
	}
	return a.say(object, "%s now trusts its disk. If that disk was old, acknowledged writes have been lost.", name)
}

// rangesToAdopt checks the ranges that an operator has named. With none named, the node must have just one to adopt,
// because a learner that is merely cut off from a healthy range looks the same.
func rangesToAdopt(node string, waiting []adminapi.Problem, named []uint) (ranges []uint64, _ error) {
	var adoptable []uint64
	for _, wait := range waiting {
		if wait.Adoptable {
			adoptable = append(adoptable, wait.Range)
		}
	}
	for _, id := range named {
		if !slices.Contains(adoptable, uint64(id)) {
			return nil, fail(exitRefused, "nothing_to_adopt", "%s is not a learner of range %d, or that range has a leader; nothing was changed", node, id)
		}
		ranges = append(ranges, uint64(id))
	}
	switch {
	case len(named) > 0:
		return slices.Compact(slices.Sorted(slices.Values(ranges))), nil
	case len(adoptable) == 0:
		return nil, fail(exitRefused, "nothing_to_adopt", "%s is not a learner of any range that has no leader; nothing was changed", node).
			advise("To trust its voters, leave out --adopt.")
	case len(adoptable) > 1:
		return nil, fail(exitRefused, "several_to_adopt", "%s is a learner with no leader in ranges %s; nothing was changed", node, joinIDs(adoptable)).
			advise("Name those that you want with --range.")
	}
	return adoptable, nil
}

func joinIDs(ids []uint64) string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = strconv.FormatUint(id, 10)
	}
	return strings.Join(texts, ", ")
}

// withNoCopy returns the ranges that a node waits for in vain, going by the status of its cell.
func withNoCopy(waiting []adminapi.Problem, status adminapi.Status) (ranges []uint64) {
	for _, p := range status.Problems {
		inCell := p.Cell == "" || p.Cell == status.Cells[0].Name
		if p.NoCopy && inCell && slices.ContainsFunc(waiting, func(wait adminapi.Problem) bool { return wait.Range == p.Range }) {
			ranges = append(ranges, p.Range)
		}
	}
	return ranges
}
