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
func (c *census) heardByOthers(name string) bool {
	flows := func(s adminapi.StreamStatus) bool {
		return s.Home == name && s.Lag != nil && s.Lag.Duration() <= freshLag
	}
	return c.cells[name].silent && (slices.Contains(c.Answered, name) || slices.ContainsFunc(c.Streams, flows))
}

func (c *census) describeSilence(name string) string {
	if c.heardByOthers(name) {
		return fmt.Sprintf("no node of %s answers this node of %s, but the directory or a standby has just heard from it; "+
			"look at the network before you fail it over", name, c.own)
	}
	return fmt.Sprintf("no node of %s answers", name)
}

// verdict sums a status up, and says whose view that is if the node cannot see everything.
func (c *census) verdict(status adminapi.Status, stopped []string) string {
	var unseen []string
	anySilent := false
	status.Cells = slices.DeleteFunc(slices.Clone(status.Cells), func(cell adminapi.CellStatus) bool {
		if cell.Homes == 0 || !cell.Silent {
			return false
		}
		anySilent = true
		if !c.heardByOthers(cell.Name) || slices.Contains(stopped, cell.Name) {
			return false
		}
		unseen = append(unseen, cell.Name)
		return true
	})
	sentence := verdict(status, stopped)
	view := fmt.Sprintf("This node of %s cannot reach %s, but others can, so ask a node in another cell.", c.own, strings.Join(unseen, ", "))
	switch {
	case len(unseen) > 0 && strings.HasPrefix(sentence, "Some "): // Trouble elsewhere comes first.
		return sentence + " " + view
	case len(unseen) > 0:
		return view
	case anySilent && !c.directed:
		return sentence + fmt.Sprintf(" That is the view of a node of %s, which cannot reach the directory and may itself be cut off.", c.own)
	}
	return sentence
}
