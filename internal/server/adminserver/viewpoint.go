package adminserver

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file keeps a status from calling a cell lost when only the node that was asked cannot reach it. An operator who
// believed that would fail the cell over, and lose writes for nothing.

// freshLag is the lag up to which a stream shows that its home is still running.
const freshLag = 2 * time.Second

// lagJitter is how much a flowing stream's lag may differ from one look to the next. One at rest pulls once a second.
const lagJitter = 1200 * time.Millisecond

// heardByOthers reports whether a cell is silent here, although the directory or a standby has just heard from it.
func (c *fleetView) heardByOthers(name string) bool {
	lag, known := leastLag(c.Streams, name)
	flows := known && lag <= freshLag && !slices.Contains(c.fellSilent, name)
	return c.cells[name].silent && (slices.Contains(c.Answered, name) || flows)
}

// leastLag returns how long ago any standby last heard from a home.
func leastLag(streams []adminapi.StreamStatus, home string) (least time.Duration, known bool) {
	for _, s := range streams {
		if s.Home == home && s.Lag != nil && (!known || s.Lag.Duration() < least) {
			least, known = s.Lag.Duration(), true
		}
	}
	return least, known
}

// lookAgain is for the homes that seem to be running only by their short lag. A cell that has just died has one too, so
// their standbys are asked once more, whether they have heard anything since the status began. The caller must call conclude
// once every cell has been asked. That waits only if such a home is silent.
func (d *Server) lookAgain(ctx context.Context, p *patience, c *fleetView) (conclude func()) {
	var doubted []string
	var longest time.Duration
	for _, home := range c.Map.Cells {
		if lag, known := leastLag(c.Streams, home.Name); known && lag <= freshLag && !slices.Contains(c.Answered, home.Name) {
			doubted, longest = append(doubted, home.Name), max(longest, lag)
		}
	}
	if len(doubted) == 0 || time.Since(p.began) > slowPatience-overviewPatience {
		return func() {}
	}
	looking := startAfter(ctx, longest+lagJitter-time.Since(p.began), func(ctx context.Context) {
		asked := time.Since(p.began)
		var o directory.Overview // Without an answer, the first look stands.
		if c.directed {
			o, _ = call[directory.Overview](ctx, d, overviewPatience, fleet.DirectoryCell, directory.MethodOverview, nil)
		} else {
			o = d.reckon(ctx, p)
		}
		for _, name := range doubted {
			if lag, _ := leastLag(o.Streams, name); lag > asked {
				c.fellSilent = append(c.fellSilent, name)
			}
		}
	})
	return func() {
		defer looking.stop()
		if slices.ContainsFunc(doubted, func(name string) bool { return c.cells[name].silent }) {
			looking.done.Wait()
		}
	}
}

func (c *fleetView) describeSilence(name string) string {
	if c.heardByOthers(name) {
		return fmt.Sprintf("no node of %s answers this node of %s, but the directory or a standby has just heard from it; "+
			"look at the network before you fail it over", name, c.own)
	}
	return fmt.Sprintf("no node of %s answers", name)
}

// lacksOnlyFollowers reports whether all of a cell's ranges that have no majority are in copies of other cells' spans. That
// is so for a moment whenever a new standby starts, and keeps no key out of reach.
func (c *fleetView) lacksOnlyFollowers(cell adminapi.CellStatus) bool {
	if len(cell.TablesWithoutMajority) == 0 {
		return false
	}
	follows, homes := map[fleet.Copy]bool{}, map[fleet.Copy]bool{}
	for _, s := range c.Map.Spans {
		homes[fleet.Copy{Cell: s.Home.Cell, Table: s.Home.Table}] = true
		for _, f := range s.Followers() {
			follows[fleet.Copy{Cell: f.Cell, Table: f.Table}] = true
		}
	}
	return !slices.ContainsFunc(cell.TablesWithoutMajority, func(table uint32) bool {
		held := fleet.Copy{Cell: cell.Name, Table: keyspace.TableID(table)}
		return homes[held] || !follows[held]
	})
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
		case c.lacksOnlyFollowers(cell):
			cell.CanLose = 0
			judged = append(judged, cell)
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
