package wire

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A CallID pairs a command with its result on one connection. Results come in
// any order.
type CallID uint64

// AppendCall appends one command to the body of a KindCommands frame.
func AppendCall(b []byte, id CallID, cmd *kv.Command) []byte {
	return kv.AppendCommand(codec.AppendUint(b, id), cmd)
}

// AppendEncodedCall is AppendCall for a command whose ops kv.AppendOps has
// already encoded.
func AppendEncodedCall(b []byte, call CallID, head *kv.Command, ops []byte) []byte {
	return append(kv.AppendCommandHead(codec.AppendUint(b, call), head), ops...)
}

// ReadCall decodes the next command of a KindCommands frame.
func ReadCall(r *codec.Reader) (CallID, kv.Command) { return CallID(r.Uint()), kv.ReadCommand(r) }

// AppendAnswer appends one result to the body of a KindResults frame.
func AppendAnswer(b []byte, id CallID, res *kv.Result) []byte {
	return kv.AppendResult(codec.AppendUint(b, id), res)
}

// ReadAnswer decodes the next result of a KindResults frame.
func ReadAnswer(r *codec.Reader) (CallID, kv.Result) { return ReadAnswerInto(r, nil) }

// ReadAnswerInto is ReadAnswer with the spare items of kv.ReadResultInto.
func ReadAnswerInto(r *codec.Reader, spare []kv.Item) (CallID, kv.Result) {
	return CallID(r.Uint()), kv.ReadResultInto(r, spare)
}

// Locate asks a node where a table's keys are. The node answers at once from
// what it knows, so it answers without a quorum or a directory too. It first asks
// others, briefly, only about a table that it has not heard of, or if told to.
type Locate struct {
	Call  CallID `json:"call"`
	Table string `json:"table"`

	// Local, if set, names one of the cell's own tables by its ID, in place of
	// Table. The node then answers only from what it knows.
	Local *keyspace.TableID `json:"local,omitempty"`

	// Position, if set, asks only about itself, or about the run from it to Last.
	Position *keyspace.Position `json:"position,omitempty"`
	Last     keyspace.Position  `json:"last,omitempty"`

	// Near, if set, lets the node leave out all but about NearRoutes of the routes, around this position.
	Near *keyspace.Position `json:"near,omitempty"`

	// Fresh asks the node to get its cell's newest spans first, if that is quick.
	Fresh bool `json:"fresh,omitempty"`

	// Inventory asks for Routes.Inventory too. The first clients cannot read that field, and never ask for it.
	Inventory bool `json:"inventory,omitempty"`

	// Have, if set, lets a replica of that range hold the question until it knows
	// better, or for MaxHold. So a client hears of a new leader at once, without polling.
	Have *Have `json:"have,omitempty"`
}

// LocateContacts returns the question with which a client that knows no table yet learns of other nodes. It asks for fresh
// routes of the metadata table, which nodes of every release answer at once. The answer has all the Cells that the node knows of.
func LocateContacts(call CallID) Locate {
	return Locate{Call: call, Local: new(keyspace.TableID(0)), Fresh: true}
}

// AsksForContacts reports whether q is a LocateContacts.
func (q *Locate) AsksForContacts() bool {
	return q.Local != nil && *q.Local == 0 && q.Fresh
}

// NearRoutes is how many routes a client learns at a time.
const NearRoutes = 16

// MaxHold is the longest that a node holds a Locate.
const MaxHold = time.Second

// Have is what a client already knows of a range.
type Have struct {
	Range      uint64 `json:"range"`
	Generation uint64 `json:"generation"`
	Term       uint64 `json:"term"` // Zero if it knows of no leader.
}

// Bounds returns the positions that are asked about, in a local table.
func (q *Locate) Bounds(table keyspace.TableID) keyspace.Bounds {
	if q.Position == nil {
		return keyspace.Whole(table)
	}
	return keyspace.Bounds{Table: table, First: *q.Position, Last: max(*q.Position, q.Last)}
}

// Routes answers a Locate. Any of it may be stale: a stale route earns
// kv.Moved and a stale span kv.NotHome, never a wrong answer.
type Routes struct {
	Call   CallID  `json:"call"`
	Code   kv.Code `json:"code"` // OK, UnknownTable, or NoQuorum if that cannot be told.
	CellID string  `json:"cell_id"`
	Cell   string  `json:"cell"`

	// A cell that stands alone sends neither of these for a table: it is the home of every key.
	Spans []Span `json:"spans,omitempty"`
	Cells []Cell `json:"cells,omitempty"` // Those that Spans name; all of them if no Position was given.

	// Ranges are of the copies in this cell alone. There may be gaps just after a split.
	Ranges []Route `json:"ranges"`

	// More says that Ranges is only the first page. See NextPage.
	More bool `json:"more,omitempty"`

	// Encoded, if set, has the JSON of each of Ranges, which saves Frame the work.
	Encoded [][]byte `json:"-"`

	// Inventory is set if it was asked for, and the table is that of an inventory's carts.
	Inventory *Inventory `json:"inventory,omitempty"`
}

// An Inventory is what a client must know of one. It may gain cells, and only Durable, Kept and Owners change besides.
type Inventory struct {
	Cells     []string          `json:"cells"`             // Those that have shards.
	Regions   map[string]string `json:"regions,omitempty"` // By cell.
	Shards    int               `json:"shards"`            // In each cell.
	NoStandby bool              `json:"no_standby,omitempty"`
	Durable   bool              `json:"durable,omitempty"`
	Kept      bool              `json:"kept,omitempty"`
	Restored  bool              `json:"restored,omitempty"`
	Owners    bool              `json:"owners,omitempty"`
}

// Frame returns the answer as a KindRoutes frame.
func (r Routes) Frame() []byte {
	if r.Encoded == nil {
		return JSONFrame(KindRoutes, r)
	}
	// A json.RawMessage would be simpler, but checking one costs as much as encoding it.
	encoded := r.Encoded[:len(r.Ranges)]
	r.Ranges = nil
	rest, _ := json.Marshal(r) // Plain data always encodes.
	before, after, _ := bytes.Cut(rest, []byte(`"ranges":null`))
	return SealFrame(slices.Concat(StartFrame(nil, KindRoutes), before, []byte(`"ranges":[`), bytes.Join(encoded, []byte(",")), []byte("]"), after))
}

// routesPageSize is about the most that the Ranges of one answer take. It leaves the rest of a frame to the spans and cells.
const routesPageSize = 4 << 20

// Paginate cuts Ranges, which must be in order of position, to what fits in one answer.
func (r *Routes) Paginate() {
	const routeOverhead, replicaOverhead = 256, 32 // The names of the fields, and the longest numbers.
	size := 0
	for i, route := range r.Ranges {
		size += routeOverhead + len(route.Leader)
		for _, replica := range route.Replicas {
			size += replicaOverhead + len(replica.Name) + len(replica.Addr)
		}
		if size > routesPageSize {
			r.Ranges = r.Ranges[:i]
			r.More = true
			return
		}
	}
}

// NextPage returns the question for the rest of an answer to q, if there is more.
func (r *Routes) NextPage(q Locate) (next Locate, more bool) {
	if !r.More || len(r.Ranges) == 0 {
		return next, false
	}
	last, end := r.Ranges[len(r.Ranges)-1].Bounds.Last, q.Bounds(0).Last
	return Locate{Call: q.Call, Table: q.Table, Local: q.Local, Position: new(last + 1), Last: end}, last < end
}

// A Span says which cells hold a run of a table's positions. Of two that overlap,
// the newer is the one with the higher Era, or else Epoch, or else Revision.
type Span struct {
	First    keyspace.Position `json:"first"`
	Last     keyspace.Position `json:"last"`
	Era      uint64            `json:"era,omitempty"`
	Epoch    uint64            `json:"epoch"`
	Revision uint64            `json:"revision"`
	Home     Copy              `json:"home"`
	Standby  Copy              `json:"standby,omitzero"`
	Incoming Copy              `json:"incoming,omitzero"` // It serves nobody yet, but may be the next home.

	// StandbyReplaced says that the span may have had another standby earlier in the epoch.
	StandbyReplaced bool `json:"standby_replaced,omitempty"`

	HasKeeper bool `json:"has_keeper,omitempty"` // A write that waits goes on without the standby.
}

// eraBits is the width of a directory's era in Span.Era. Above it is the count of the dropped tables that had the table's
// name, so that a client prefers the span to any of theirs.
const eraBits = 40

// AfterDrops returns the span of a table whose name so many dropped tables have had.
func (s Span) AfterDrops(drops uint64) Span {
	s.Era += drops << eraBits
	return s
}

// DropsInEra returns the count that AfterDrops has put in a Span.Era.
func DropsInEra(era uint64) uint64 { return era >> eraBits }

// A Copy is the local table in which one cell keeps a span.
type Copy struct {
	Cell  string           `json:"cell"`
	Table keyspace.TableID `json:"table"`
}

// A Cell says how to reach one.
type Cell struct {
	Name  string   `json:"name"`
	ID    string   `json:"id"`
	Addrs []string `json:"addrs"` // Of a few of its nodes.
}

// A Route says who holds one range. Of two routes that overlap, the one with
// the higher Generation is newer; for one range, the higher Term names the
// newer leader.
type Route struct {
	Range      uint64          `json:"range"`
	Bounds     keyspace.Bounds `json:"bounds"`
	Generation uint64          `json:"generation"`
	Replicas   []Endpoint      `json:"replicas"` // The voters.
	Leader     string          `json:"leader"`   // A replica's name, or empty if this node knows of none.
	Term       uint64          `json:"term"`
}

// An Endpoint is a node as a client sees it.
type Endpoint struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
}
