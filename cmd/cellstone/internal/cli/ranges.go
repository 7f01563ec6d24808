package cli

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func (a *app) rangesCommand() *cobra.Command {
	var table, cellName string
	cmd := a.askCommand("ranges", "List the ranges and the nodes that hold them", "list the ranges", func(ctx context.Context, node contact) error {
		ranges, err := a.gatherRanges(ctx, node, cellName)
		if err != nil {
			return err
		}
		if table != "" {
			if ranges, err = onlyOfTable(ctx, node, table, ranges, func(r *adminapi.RangeStatus) *string { return &r.Table }); err != nil {
				return err
			}
		}
		return a.print(fields{"ranges": list(ranges)}, func(w io.Writer) { writeRanges(w, ranges) })
	})
	cmd.Flags().StringVar(&table, "table", "", "only the ranges of the table with this `name`")
	cmd.Flags().StringVar(&cellName, "cell", "", "only the ranges of the cell with this `name`")
	return cmd
}

// gatherRanges lists the ranges of one cell, or of every cell that answers.
func (a *app) gatherRanges(ctx context.Context, via contact, only string) (all []adminapi.RangeStatus, _ error) {
	status, err := via.fleetStatus(ctx)
	if err != nil {
		return nil, err
	}
	cells := slices.DeleteFunc(status.Cells, func(c adminapi.CellStatus) bool { return only != "" && c.Name != only })
	if len(cells) == 0 && only != "" {
		return nil, fail(exitInvalid, "unknown_cell", "the fleet has no cell named %q", only)
	}
	for _, c := range cells {
		if c.Silent && only == "" {
			a.progress(c.Name + " does not answer, and is left out.")
			continue
		}
		ranges, err := via.rangesOf(ctx, status, c.Name)
		if all = append(all, ranges...); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (c contact) rangesOf(ctx context.Context, fleet adminapi.Status, cellName string) ([]adminapi.RangeStatus, error) {
	node, err := c.inCell(ctx, fleet, cellName)
	if err != nil {
		return nil, err
	}
	ranges, err := node.Ranges(ctx)
	for i := range ranges {
		ranges[i].Cell = cellName
	}
	return ranges, err
}

func writeRanges(w io.Writer, ranges []adminapi.RangeStatus) {
	columns(w, "CELL RANGE TABLE FIRST LAST SIZE LEADER REPLICAS", ranges, func(r adminapi.RangeStatus) []any {
		replicas := strings.Join(r.Replicas, " ")
		if len(r.Learners) > 0 {
			replicas += " (learning: " + strings.Join(r.Learners, " ") + ")"
		}
		return []any{r.Cell, r.ID, cmp.Or(r.Table, "(metadata range)"), r.First, r.Last, size(r.Bytes), cmp.Or(r.Leader, "none"), replicas}
	})
}
