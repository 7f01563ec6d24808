// Package backfill gives a new standby the rows that its span had before its stream began.
//
// The leader of each of the standby's ranges fetches that range's rows straight from the home, a page at a time, and
// writes them to its own log. Each page moves a cursor that is stored with it, so the work goes on from there after any
// pause, election or restart. A Coordinator, which runs in the stream's receiver, carries no rows. It only chooses the
// ranges that work, divides the budget among them, and adds up their progress.
//
// The stream delivers the span's new writes meanwhile. Two rules make a page and the stream agree.
//
//  1. A page is written only once its home's leader has said that the stream has applied every entry from before the
//     page was read. So a page shows nothing that the stream has not checked for a home that went back to old disks.
//  2. A range leaves out the rows whose keys the stream has changed since the page was asked for.
//
// Every row that is written is therefore the one that the stream would have left. See journal/3450.
package backfill

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A Copy names what is to be backfilled, and from where.
type Copy struct {
	Bounds    keyspace.Bounds  `json:"bounds"` // In the copy.
	Epoch     fleet.Epoch      `json:"epoch"`
	Stream    fleet.StreamID   `json:"stream"`
	HomeCell  string           `json:"home_cell"`
	HomeTable keyspace.TableID `json:"home_table"`
}

// Terms are what the stream allows a backfill just now.
type Terms struct {
	Budget int `json:"budget"` // The most bytes a second.

	// Least is the pace in bytes a second that the backfill keeps even if clients feel the load, so that it ends.
	Least int `json:"least,omitempty"`

	// Period bounds how long its pages may keep the link busy. See session.window.
	Period time.Duration `json:"period_ns"`

	Streamed kv.Version `json:"streamed,omitempty"` // See eval.PageRequest.
}

// DefaultBudgetPerNode, times the nodes of a cell, is the default of the bytes a second that backfills bring into it.
// It is half of a link of 1 Gbit/s.
const DefaultBudgetPerNode = 64 << 20

const (
	// Each range that works may have minPage on the link, whatever it has received. So only a few work at first, and one
	// more for each bytesPerSession that arrive in a second. Together they then lengthen a link's queue by 1/16 s.
	minSessions     = 8
	bytesPerSession = 16 * minPage

	// sessionsPerNode keeps the nodes busy although some lead more of the ranges than others.
	sessionsPerNode = 4
	maxSessions     = 2048

	retryAfter = 100 * time.Millisecond

	// progressPeriod is how far back the estimate of the time left looks.
	progressPeriod = 30 * time.Second
)

// A Coordinator backfills one copy. It stores nothing: its successor asks the ranges.
type Coordinator struct {
	Cell  string // The standby's.
	Copy  Copy
	Terms func() Terms
	Nodes func() int // In Cell.

	working  int
	received stats.RecentBytes
	finished float64  // The share of the copy's positions that is known to be done.
	advances []sample // What sessions have added to that within progressPeriod, oldest first.
	began    time.Duration
}

type sample struct {
	at    time.Duration
	share float64
}

// Run returns once every range of the copy has all its rows.
func (c *Coordinator) Run(t *actor.Task) {
	c.began = t.Now()
	waiting := t.Pieces(c.Cell, c.Copy.Bounds)
	for len(waiting) > 0 || c.working > 0 {
		limit := min(minSessions+c.received.Within(t.Now(), time.Second)/bytesPerSession, max(minSessions, sessionsPerNode*c.Nodes()), maxSessions)
		for ; len(waiting) > 0 && c.working < limit; waiting = waiting[1:] {
			piece := waiting[0]
			c.working++
			t.Go(func(t *actor.Task) {
				c.fillFirstRange(t, piece, func(rest keyspace.Bounds) { waiting = append(waiting, rest) })
				c.working--
			})
		}
		working, queued := c.working, len(waiting)
		t.Until(reportEvery, func() bool { return c.working != working || len(waiting) != queued })
	}
}

// fillFirstRange keeps the first range of a piece at work until it is done. It hands back what lies beyond that range.
func (c *Coordinator) fillFirstRange(t *actor.Task, piece keyspace.Bounds, handBack func(keyspace.Bounds)) {
	counted, heard := 0.0, false
	for {
		req := request{Copy: c.Copy, Position: piece.First, Terms: c.Terms()}
		req.Terms.Budget, req.Terms.Least = max(1, req.Terms.Budget/c.working), req.Terms.Least/c.working
		at := actor.Address{Cell: c.Cell, Table: piece.Table, Position: piece.First}
		news, err := actor.Call[report](t, at, Method, req, reportEvery+actor.Timeout)
		if err != nil {
			t.Sleep(retryAfter)
			continue
		}
		if news.Bounds.Last < piece.Last {
			var rest keyspace.Bounds
			piece, rest = piece.SplitAt(news.Bounds.Last + 1)
			handBack(rest)
		}
		if !heard { // What an earlier coordinator had done says nothing of the pace.
			counted, heard = c.share(piece, news.Before), true
			c.finished += counted
		}
		share := c.share(piece, news.After)
		c.finished += share - counted
		c.advances = append(c.advances, sample{at: t.Now(), share: max(0, share-counted)})
		c.forgetOldAdvances(t.Now())
		c.received.Add(t.Now(), news.Bytes)
		if counted = share; news.After.Done {
			return
		}
	}
}

// share returns the part of the copy that a range's progress covers within a piece. Positions are hashes, so rows are
// spread evenly over them.
func (c *Coordinator) share(piece keyspace.Bounds, p progress) float64 {
	if p.Done {
		p.Reached = piece.Last
	}
	return float64(min(max(p.Reached, piece.First), piece.Last)-piece.First) / (float64(c.Copy.Bounds.Last-c.Copy.Bounds.First) + 1)
}

func (c *Coordinator) forgetOldAdvances(now time.Duration) {
	for len(c.advances) > 0 && now-c.advances[0].at > progressPeriod {
		c.advances = c.advances[1:]
	}
}

// Progress returns the share of the copy that is done, which is below 1, and how long the rest will take at the recent
// pace. That is zero if there has been no recent progress.
func (c *Coordinator) Progress(now time.Duration) (share float64, left time.Duration) {
	const almost, longest = 0.999, 1000 * 24 * time.Hour
	share = min(max(c.finished, 0), almost)
	c.forgetOldAdvances(now)
	advanced := 0.0
	for _, s := range c.advances {
		advanced += s.share
	}
	if advanced == 0 {
		return share, 0
	}
	return share, time.Duration(min(float64(longest), float64(min(now-c.began, progressPeriod))*(1-share)/advanced))
}
