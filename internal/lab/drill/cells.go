package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file sets the stage for a fleet of many cells, and looks at it.

const directory = fleet.DirectoryCell

// UsualLink is the network between any two regions.
var UsualLink = fault.Link{Delay: 40 * time.Millisecond, Loss: 0.001}

// manyCells fills in the defaults of a drill between cells. In so small a fleet a
// stream would have one range, and any watermark would be a consistent cut.
func manyCells(o Options) Options {
	return o.or(Options{Cells: 3, Nodes: 3, Link: &UsualLink, NodeFlags: []string{"--ranges-per-node=4"}})
}

// The nodes share one wall clock, but a range's own runs a little ahead of it.
const skew = 100 * time.Millisecond

// caughtUp is the lag under which status lists no problem.
const caughtUp = 5 * time.Second

// prepareCells puts two callers beside each cell: one follows its keys, and the
// other keeps asking that cell.
func (s *stage) prepareCells() {
	s.restoreLinks()
	if s.table = cell.DefaultTable; s.Replicas != usual.Replicas || s.drill.lagLimit > 0 || s.SharedTable {
		s.table = "drill"
		s.createTable(s.table)
	}
	s.addCallers(everywhere)
	s.addCallers(outside)
	var listening []string
	for _, name := range s.cells() {
		listening = append(listening, s.nodesOf(name)[1])
		s.callers = append(s.callers, s.newCaller("beside "+name, s.nodesOf(name)[0]))
		pinned := s.newCaller("pinned to "+name, s.nodesOf(name)[0])
		pinned.Cell = name
		s.aimed = append(s.aimed, pinned)
	}
	s.addBallast(uint64(s.Data))
	s.recorder = history.NewRecorder(history.Config{
		Callers: s.callers, Aimed: s.aimed, Table: s.table, Seed: s.Seed, Rate: s.RecordRate, Ranges: len(s.ranges()),
		Group: s.tableGroup,
		Lists: history.Lists, LagLimit: s.drill.lagLimit, SoleOperator: !s.drill.standingOrder, Skew: skew, Extra: s.extraLoad(listening),
	})
}

// newCaller returns a client that knows only some addresses.
func (s *stage) newCaller(name, place string, addrs ...string) history.Caller {
	cfg, err := s.clientAt(place)
	s.must(err)
	if addrs != nil {
		cfg.Addrs = addrs
	}
	c, err := client.New(cfg)
	s.must(err)
	s.open = append(s.open, c)
	return history.Caller{Name: name, Store: history.Through(c)}
}

// watchCells records the status that each cell gives, on whichever side of a cut.
func (s *stage) watchCells(ctx context.Context, background *sync.WaitGroup) {
	nodes, _ := s.fleet.Nodes() // With none, the record will show no status.
	for _, name := range localfleet.Cells(nodes) {
		listeners := s.listenersOf(slices.DeleteFunc(slices.Clone(nodes), func(n localfleet.Node) bool { return n.Cell != name }))
		background.Go(func() { s.recorder.Watch(ctx, listeners) })
	}
}

func (s *stage) listenersOf(nodes []localfleet.Node) (listeners []adminapi.Client) {
	for _, node := range nodes {
		listeners = append(listeners, adminapi.Client{Addr: node.Addr, Token: s.fleet.Token()})
	}
	return listeners
}

// listenerIn returns a node of any of some cells.
func (s *stage) listenerIn(cells ...string) adminapi.Client {
	return pick(s.dice, s.listenersOf(s.fleetNodes(cells...)))
}

func (s *stage) cells() []string { return localfleet.Cells(s.fleetNodes()) }

func (s *stage) cellsBut(name string) []string { return without(s.cells(), name) }

func (s *stage) nodesOf(targets ...string) []string {
	return localfleet.Names(s.fleetNodes(targets...))
}

func (s *stage) regionOf(name string) string { return s.fleetNodes(name)[0].Region }

// storedTable returns the name that the spans and ranges of the table under load have.
func (s *stage) storedTable() string { return cmp.Or(s.tableGroup, s.table) }

// spans returns those of the table that is under load.
func (s *stage) spans() (spans []adminapi.SpanStatus) {
	s.operate(func(ctx context.Context, node adminapi.Client) (err error) {
		spans, err = node.Spans(ctx)
		return err
	})
	return slices.DeleteFunc(spans, func(span adminapi.SpanStatus) bool { return span.Table != s.storedTable() })
}

// spansAsRanges stands in for ranges, of which each cell knows only its own.
func (s *stage) spansAsRanges() (ranges []adminapi.RangeStatus) {
	for _, span := range s.spans() {
		ranges = append(ranges, adminapi.RangeStatus{
			ID: uint64(span.ID), Cell: span.Home, Table: s.table, First: span.First, Last: span.Last,
			Replicas: append(s.nodesOf(span.Home), span.Home, s.regionOf(span.Home)), // A fault may name any of these.
		})
	}
	return ranges
}

// anyHome returns a cell that was home to some span as the scene began.
func (s *stage) anyHome() string { return pick(s.dice, s.round.ranges).Cell }

// standbyOf returns one of the cells that a home copies to.
func (s *stage) standbyOf(home string) string {
	return pick(s.dice, slices.DeleteFunc(s.spans(), func(span adminapi.SpanStatus) bool { return span.Home != home })).Standby
}

// listsOf returns the lists that some cells were home to as the scene began.
func (s *stage) listsOf(cells ...string) []string {
	return slices.DeleteFunc(s.recorder.ListTags(), func(tag string) bool {
		return !slices.ContainsFunc(s.round.ranges, func(r adminapi.RangeStatus) bool { return slices.Contains(cells, r.Cell) && contains(r, tag) })
	})
}

// expectAppends demands a write of each of some lists, through one caller.
func (s *stage) expectAppends(caller history.Caller, lists []string) {
	ctx, cancel := s.patiently()
	defer cancel()
	if left := s.recorder.Append(ctx, caller, history.Manner{}, lists); left != nil {
		s.must(fmt.Errorf("%d lists, such as %s, took no write from the caller %s: %w", len(left), left[0], caller.Name, context.Cause(ctx)))
	}
}

// expectKeysOf demands that the keys that some cells were home to take writes.
func (s *stage) expectKeysOf(cells ...string) {
	s.expectAppends(s.callers[slices.Index(s.callerNames(), everywhere)], s.listsOf(cells...))
}

// fleetSettled is adminapi.Settled for a fleet that may have lost cells for good. It
// also waits for every backlog to drain.
func (s *stage) fleetSettled() adminapi.Goal {
	cells, nodes := s.cells(), len(s.nodes())-len(s.nodesOf(directory))
	return func(status adminapi.Status) string {
		status.Cells = slices.DeleteFunc(status.Cells, func(c adminapi.CellStatus) bool { return !slices.Contains(cells, c.Name) })
		for _, stream := range status.Streams {
			if stream.Lag == nil || stream.Lag.Duration() >= caughtUp || stream.State != adminapi.StreamFlowing {
				return fmt.Sprintf("waiting for %s to catch up with %s: %v", stream.Standby, stream.Home, status.Problems)
			}
		}
		return adminapi.Settled(nodes)(status)
	}
}
