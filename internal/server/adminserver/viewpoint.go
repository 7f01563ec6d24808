package adminserver

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file keeps a status from calling a cell lost when only the node that was asked cannot reach it. An operator who
// believed that would fail the cell over, and lose writes for nothing.

// freshLag is the lag up to which a stream shows that its home is still running.
const freshLag = 2 * time.Second

// heardByOthers reports whether a cell is silent here, although the directory or a standby has just heard from it.
func (c *fleetView) heardByOthers(name string) bool {
	flows := func(s adminapi.StreamStatus) bool {
		return s.Home == name && s.Lag != nil && s.Lag.Duration() <= freshLag
	}
	return c.cells[name].silent && (slices.Contains(c.Answered, name) || slices.ContainsFunc(c.Streams, flows))
}

func (c *fleetView) describeSilence(name string) string {
	if c.heardByOthers(name) {
		return fmt.Sprintf("no node of %s answers this node of %s, but the directory or a standby has just heard from it; "+
			"look at the network before you fail it over", name, c.own)
	}
	return fmt.Sprintf("no node of %s answers", name)
}

// verdict sums a status up, and says whose view that is if the node cannot see everything.
func (c *fleetView) verdict(status adminapi.Status, stopped []string) string {
	var unreached, unseen []string
	var judged []adminapi.CellStatus
	for _, cell := range status.Cells {
		switch {
		case cell.Homes == 0 || slices.Contains(stopped, cell.Name):
			judged = append(judged, cell)
		case c.heardByOthers(cell.Name):
			unreached = append(unreached, cell.Name)
		case cell.Quorum && cell.CanLose < 0 && cell.UnseenRanges > 0 && cell.UnseenRanges == cell.StoppedRanges:
			unseen = append(unseen, cell.Name)
		default:
			judged = append(judged, cell)
		}
	}
	status.Cells = judged

	var sentences []string
	// Good news of the other cells would be taken for news of the whole fleet.
	if rest := verdict(status, stopped); len(unreached)+len(unseen) == 0 || strings.HasPrefix(rest, "Some ") {
		sentences = append(sentences, rest)
	}
	if !c.directed && slices.ContainsFunc(judged, func(cell adminapi.CellStatus) bool { return cell.Silent && cell.Homes > 0 }) {
		sentences = append(sentences,
			fmt.Sprintf("That is the view of a node of %s, which cannot reach the directory and may itself be cut off.", c.own))
	}
	if len(unreached) > 0 {
		sentences = append(sentences, fmt.Sprintf("This node of %s cannot reach %s, but others can, so ask a node in another cell.",
			c.own, strings.Join(unreached, ", ")))
	}
	if len(unseen) > 0 {
		sentences = append(sentences, fmt.Sprintf("Some ranges in %s do not report to their controller, and may or may not be serving.",
			strings.Join(unseen, ", ")))
	}
	return strings.Join(sentences, " ")
}
