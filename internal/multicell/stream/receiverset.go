package stream

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/backfill"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Config is what a ReceiverSet is made from.
type Config struct {
	Cell     string
	Interval time.Duration // Between the pulls of a busy stream.
	Origin   fleet.Reading // The machine's clock, when the agents' stood at zero.
	Memory   int           // Bytes, for all the node's receivers together; see memory.go. Zero for the default.
	Rand     *rand.Rand
	Logger   *slog.Logger

	Thresholds

	// BackfillRate bounds the bytes a second of all the backfills into the cell. Zero goes by the number of Nodes.
	BackfillRate int
	Nodes        func() int

	// SavedMap is the map that an earlier run of the node saved, or nil. It says which receivers
	// to start until the span manager gives a map. It never changes a stream's members.
	SavedMap *fleet.Map

	// AskForMap has the node ask its span manager for the map now. It must not wait.
	AskForMap func()

	// Leads reports whether this node leads a position.
	Leads func(keyspace.TableID, keyspace.Position) bool
}

// Thresholds take the place of defaultWatchFrom, defaultPartitionRanges and defaultLogSize, so that a small simulation can
// have watches and partitions, and a node's logs can go by its disk.
type Thresholds struct {
	WatchFrom, PartitionRanges, LogSize int

	StageFrom int // The bytes beyond which a segment is staged. Zero for one part's.
}

// A ReceiverSet runs the receivers and the keepers that belong on one node.
type ReceiverSet struct {
	config Config
	task   *actor.Task
	serial uint64
	fleet  *fleet.Map
	posts  map[fleet.StreamID]*post

	keepers keeperSet

	watchers   map[uint64]*watcher // Of the streams that come from this cell.
	nodeCount  int                 // See nodes.
	countedAt  time.Duration
	workers    map[uint64]*worker
	backfiller *backfill.Worker
	lacksSpace map[fleet.StreamID]bool // See space.go.
}

type post struct {
	*actor.Post[*receiver]
	keepTo time.Duration // It was called for, and runs until then even with no members.

	witnesses *witnesses // Of this stream alone, since several together can have more clocks than a head holds.
}

const callKeeps = 10 * time.Second

// NewReceiverSet returns a ReceiverSet whose receivers are children of t.
func NewReceiverSet(t *actor.Task, config Config) *ReceiverSet {
	config.Memory = cmp.Or(config.Memory, defaultMemory)
	config.WatchFrom = cmp.Or(config.WatchFrom, defaultWatchFrom)
	config.StageFrom = cmp.Or(config.StageFrom, partSize)
	config.PartitionRanges = cmp.Or(config.PartitionRanges, defaultPartitionRanges)
	config.LogSize = cmp.Or(config.LogSize, defaultLogSize)
	m := cmp.Or(config.SavedMap, new(fleet.Map))
	d := &ReceiverSet{
		config: config, task: t, fleet: m, posts: map[fleet.StreamID]*post{}, lacksSpace: map[fleet.StreamID]bool{},
		watchers:   map[uint64]*watcher{},
		workers:    map[uint64]*worker{},
		backfiller: backfill.NewWorker(t, config.Cell, config.Memory/backfillMemoryDivisor, config.Rand),
	}
	d.keepers = keeperSet{set: d, posts: map[keyspace.TableID]*keeperPost{}}
	return d
}

// Follow gives the ReceiverSet a map that the cell's span manager has stored.
func (d *ReceiverSet) Follow(serial uint64, m *fleet.Map) {
	if serial > d.serial && m != nil {
		d.serial, d.fleet = serial, m
	}
}

// Review starts and stops receivers, after a change of map or of leadership.
func (d *ReceiverSet) Review() {
	incoming := Into(d.fleet, d.config.Cell)
	for _, id := range slices.Sorted(maps.Keys(d.posts)) {
		if p := d.posts[id]; !d.leads(id) || !slices.Contains(incoming, id) && d.task.Now() >= p.keepTo {
			p.Stop()
			delete(d.posts, id)
			delete(d.lacksSpace, id)
		}
	}
	for _, id := range incoming {
		d.post(id)
	}
	for _, w := range d.workers {
		if !d.config.Leads(w.member.Bounds.Table, w.member.Bounds.First) {
			w.resign()
		}
	}
	d.keepers.review()
}

// Into returns the streams that end in a cell, in order.
func Into(m *fleet.Map, cell string) (ids []fleet.StreamID) {
	for _, s := range m.Spans {
		for _, f := range s.Followers() {
			if f.Cell == cell {
				ids = append(ids, f.Stream)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// nodes returns Config.Nodes as of the last second.
func (d *ReceiverSet) nodes(now time.Duration) int {
	if d.nodeCount == 0 || now-d.countedAt > time.Second {
		d.nodeCount, d.countedAt = max(1, d.config.Nodes()), now
	}
	return d.nodeCount
}

func (d *ReceiverSet) leads(id fleet.StreamID) bool {
	return d.config.Leads(fleet.StreamTable, Address(d.config.Cell, id).Position)
}

// post returns a stream's post, which it starts if need be, or nil if the stream
// belongs on another node.
func (d *ReceiverSet) post(id fleet.StreamID) *post {
	if d.posts[id] == nil && d.leads(id) {
		clocks := new(witnesses)
		open := func(t *actor.Task) (*receiver, error) { return d.open(t, id, clocks) }
		logger := d.config.Logger.With("agent", "receiver", "stream", id)
		d.posts[id] = &post{Post: actor.Keep(d.task, logger, open), witnesses: clocks}
	}
	return d.posts[id]
}

// wanted returns a stream's members, as they would start.
func (d *ReceiverSet) wanted(id fleet.StreamID) (members []progress) {
	for _, s := range d.fleet.Spans {
		for _, f := range s.Followers() {
			if f.Cell != d.config.Cell || f.Stream != id {
				continue
			}
			p := progress{
				Span: s.ID, Epoch: s.Epoch, Bounds: s.Bounds(f.Copy), Home: s.Home.Table,
				Standby: s.Standby != nil && *s.Standby == f, Frozen: s.Phase == fleet.Frozen,
			}
			p.Relieved = p.Standby && s.Relieved()
			p.replaces = f.Replaces
			if p.Standby && s.Phase == fleet.Fenced {
				p.fence = s.Revision
			}
			if f.Backfill {
				p.Backfilling = new(backfillState)
			}
			members = append(members, p)
		}
	}
	return members
}

// homeOf returns the cell that a stream comes from, or known if the map has no
// such stream.
func (d *ReceiverSet) homeOf(id fleet.StreamID, known string) string {
	for _, s := range d.fleet.Spans {
		if slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return f.Cell == d.config.Cell && f.Stream == id }) {
			return s.Home.Cell
		}
	}
	return known
}

// abandoned reports whether a map newer than serial keeps nothing at the start of
// bounds, and if so, up to which position.
func (d *ReceiverSet) abandoned(bounds keyspace.Bounds, serial uint64) (last keyspace.Position, ok bool) {
	last = bounds.Last
	for _, s := range d.fleet.Spans {
		if !slices.Contains(s.Copies(), fleet.Copy{Cell: d.config.Cell, Table: bounds.Table}) || s.Last < bounds.First {
			continue
		}
		if s.First <= bounds.First {
			return 0, false
		}
		last = min(last, s.First-1)
	}
	return last, d.serial > serial
}

// keeps reports whether the map still has a position of a copy here as a follower. If not, a segment may have been called
// applied without it, and the stream's lag may no longer count it. See journal/bugs/2623-the-lag-left-out-a-replaced-standby.md.
func (d *ReceiverSet) keeps(table keyspace.TableID, p keyspace.Position) bool {
	c := fleet.Copy{Cell: d.config.Cell, Table: table}
	s, kept := d.fleet.SpanOf(c, p)
	return kept && slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return f.Copy == c })
}

// visit runs f on a stream's receiver.
func visit[Reply any](d *ReceiverSet, t *actor.Task, id fleet.StreamID, f func(*actor.Task, *receiver) (Reply, error)) (reply Reply, err error) {
	returned := false
	if p := d.post(id); p != nil {
		p.keepTo = t.Now() + callKeeps
		_, returned = p.Visit(t, func(t *actor.Task, r *receiver) { reply, err = f(t, r) })
	}
	if !returned {
		return reply, adminapi.Errorf(adminapi.Refused, "no_receiver", "stream %d has no receiver just now", id)
	}
	return reply, err
}
