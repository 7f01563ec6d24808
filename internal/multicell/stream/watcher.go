package stream

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// This file is the home's end of a watch; see watch.go. A watcher decides nothing and stores nothing. It sends each of its
// ranges the pull that the receiver would have sent, and hands back any range whose answer has the least news in it.

const (
	// watchTimeout is how long a silent range holds up its watch, before it is handed back.
	watchTimeout = time.Second

	// A watcher is forgotten if it gets no request for watcherLife.
	watcherLife = 2 * pullTimeout
)

// A watchRequest asks for one round of pulls. Requests and replies repeat whatever the other end has yet to acknowledge,
// so several can be on their way at once.
type watchRequest struct {
	Watch uint64 `json:"watch"` // Random.
	Round int    `json:"round"`

	// Pull has the fields that all the ranges share. Its After is how far the receiver knows them all to have closed.
	Pull    eval.Pull    `json:"pull"`
	Through kv.Timestamp `json:"through"` // The member's.

	// Ranges are numbered from 0, as they are added. Added holds the watchedRanges from the number FirstAdded on.
	FirstAdded int    `json:"first_added,omitempty"`
	Added      []byte `json:"added,omitempty"`
	Returns    int    `json:"returns,omitempty"` // How many of the watch's returnedRanges the receiver has had.

	// Pull.Confirmed is a range's time in the round ConfirmedRound, plus ConfirmedOffset. That round is zero for none.
	ConfirmedRound  int           `json:"confirmed_round,omitempty"`
	ConfirmedOffset time.Duration `json:"confirmed_offset_ns,omitempty"`
}

// A watchReply is about every range with a number below Added that has not been returned. Each has answered a pull since
// the request came, with the leader, the bounds, the last entry and the CountedIn that it was added with.
type watchReply struct {
	Run         uint64          `json:"run"` // Random. The first requests can begin a watcher on more than one node.
	Added       int             `json:"added"`
	FirstReturn int             `json:"first_return,omitempty"`
	Returns     []returnedRange `json:"returns,omitempty"` // All since the first FirstReturn.

	// Of their answers, Pulled has the least To and Time, and the greatest EpochSum.
	Pulled eval.Pulled `json:"pulled"`

	Serving bool `json:"serving,omitempty"` // Every answer had kv.Result.Serving.
}

type returnedRange struct {
	Number int          `json:"n"`
	Time   kv.Timestamp `json:"t"` // In the last answer from the leader that it was added with.

	// Round is set if the range's only news was an entry. Last is from its answer in that round.
	Round int          `json:"r,omitempty"`
	Last  kv.Timestamp `json:"l,omitempty"`
}

// A watchedRange is what the receiver knew of a range as it added it.
type watchedRange struct {
	bounds     keyspace.Bounds
	leadership time.Duration
	landmarks  eval.Landmarks
	last       kv.Timestamp
	closed     kv.Timestamp
	time       kv.Timestamp
	countedIn  fleet.Revision

	// The watcher adds these.
	number   int
	reached  kv.Timestamp // How far it has closed for this watcher, with no new entry.
	times    []roundTime
	returned bool
}

type roundTime struct {
	round int
	time  kv.Timestamp
}

func (w *watchedRange) stamps() []*kv.Timestamp {
	return []*kv.Timestamp{&w.time, &w.closed, &w.last, &w.landmarks.Entry, &w.landmarks.FirstWrite}
}

func (w *watchedRange) append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendWord(codec.AppendWord(b, w.bounds.First), w.bounds.Last), w.leadership)
	b = codec.AppendUint(b, w.countedIn)
	var previous kv.Timestamp
	for _, stamp := range w.stamps() {
		b, previous = codec.AppendInt(b, *stamp-previous), *stamp
	}
	return b
}

func readWatchedRange(in *codec.Reader, table keyspace.TableID) *watchedRange {
	w := &watchedRange{bounds: keyspace.Bounds{Table: table, First: keyspace.Position(in.Word()), Last: keyspace.Position(in.Word())}}
	w.leadership, w.countedIn = time.Duration(in.Int()), fleet.Revision(in.Uint())
	var previous kv.Timestamp
	for _, stamp := range w.stamps() {
		previous += kv.Timestamp(in.Int())
		*stamp = previous
	}
	return w
}

type watcher struct {
	run         uint64
	ranges      []*watchedRange
	added       int
	returns     []returnedRange // From the number firstReturn on.
	firstReturn int
	usedAt      time.Duration
}

var errWatchLost = adminapi.Errorf(adminapi.Refused, "watch_lost", "this node does not have the earlier part of the watch")

func (d *ReceiverSet) serveWatch(t *actor.Task, req watchRequest) (watchReply, error) {
	maps.DeleteFunc(d.watchers, func(_ uint64, w *watcher) bool { return t.Now()-w.usedAt > watcherLife })
	if d.watchers[req.Watch] == nil && req.FirstAdded == 0 {
		d.watchers[req.Watch] = &watcher{run: d.config.Rand.Uint64()}
	}
	w := d.watchers[req.Watch]
	if w == nil || req.FirstAdded > w.added || req.Returns > w.firstReturn+len(w.returns) {
		return watchReply{}, errWatchLost
	}
	w.usedAt = t.Now()
	for in, number := codec.NewReader(req.Added), req.FirstAdded; in.More(); number++ {
		added := readWatchedRange(in, req.Pull.Bounds.Table)
		if in.Err() != nil {
			return watchReply{}, in.Err()
		}
		if added.number = number; number == w.added {
			w.ranges, w.added = append(w.ranges, added), number+1
		}
	}
	if had := req.Returns - w.firstReturn; had > 0 {
		w.returns, w.firstReturn = w.returns[had:], req.Returns
	}
	w.ranges = slices.DeleteFunc(w.ranges, func(r *watchedRange) bool { return r.returned })

	reply := watchReply{Run: w.run, Added: w.added, Serving: true, Pulled: eval.Pulled{To: kv.MaxTimestamp, Time: kv.MaxTimestamp}}
	actor.Each(t, w.ranges, func(t *actor.Task, r *watchedRange) {
		if answer, serving, usual := r.pull(t, d.config.Cell, &req); usual && answer.Last == r.last {
			reply.Serving, r.reached = reply.Serving && serving, max(r.reached, answer.To)
			all := &reply.Pulled
			all.To, all.Time, all.EpochSum = min(all.To, answer.To), min(all.Time, answer.Time), max(all.EpochSum, answer.EpochSum)
		} else if !r.returned {
			r.returned = true
			returned := returnedRange{Number: r.number, Time: r.time}
			if usual {
				returned.Round, returned.Last = req.Round, answer.Last
				reply.Pulled.EpochSum = max(reply.Pulled.EpochSum, answer.EpochSum)
			}
			w.returns = append(w.returns, returned)
		}
	})
	reply.FirstReturn, reply.Returns = w.firstReturn, w.returns
	return reply, nil
}

// pull reports whether the range's answer has no news, other than its entries and how far it has closed.
func (r *watchedRange) pull(t *actor.Task, cell string, req *watchRequest) (answer eval.Pulled, serving, usual bool) {
	p := req.Pull
	p.Bounds, p.Leadership, p.Landmarks, p.After = r.bounds, r.leadership, r.landmarks, r.closed
	if r.number < req.FirstAdded {
		// The request may go by another watcher's reply, which had handed this range back. The range would then take
		// itself to have lost what it never sent. See journal/bugs/8402.
		p.After = max(p.After, min(req.Pull.After, r.reached))
	}
	if i := slices.IndexFunc(r.times, func(at roundTime) bool { return at.round == req.ConfirmedRound }); i >= 0 {
		p.Confirmed = r.times[i].time.Add(req.ConfirmedOffset)
	}
	result := t.Exec(cell, eval.Control{Pull: &p}.Command(p.Bounds, nil), watchTimeout)
	_, err := eval.ParseAnswer(result, &answer)
	usable := err == nil && answer.Ready && !answer.Lost && !answer.Ahead && !answer.Uncompared && answer.Copied <= req.Through
	if !usable || answer.Bounds != r.bounds || answer.Leadership != r.leadership || answer.Frozen != 0 || answer.CountedIn > r.countedIn {
		return answer, false, false
	}
	r.time = max(r.time, answer.Time)
	r.times = append(r.times[max(0, len(r.times)-2*maxAsking):], roundTime{req.Round, answer.Time})
	answer.To = max(answer.To, p.After)
	return answer, result.Serving, true
}
