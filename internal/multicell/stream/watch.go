package stream

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// The watermark needs every range of the home to close, again and again, even those that nobody writes to. A receiver
// with many ranges does not ask the quiet ones itself. It hands each group of them to a node of the home, which asks them
// there, and answers for them all at once. A range with any news is handed back, and its feed is then pulled as usual.
// So a quiet range costs the receiver and the link nothing, and every check for lost data stays in the receiver.
// See journal/3451.

const (
	// defaultWatchFrom is the number of ranges from which a stream uses watches. A write to a watched range reaches the
	// standby a round trip later, which is not worth it for fewer.
	defaultWatchFrom = 24

	// watchSize is the number of neighboring ranges in a group.
	watchSize = 128

	// A range is quiet if its writes are usually further apart than quietAfter, and than two round trips, or if it
	// has had none for four times as long.
	quietAfter = 500 * time.Millisecond
)

// A watch is the receiver's end of one group's quiet ranges.
//
// A feed that has been added stays among its member's feeds until a reply has covered it, and all its entries have been
// applied. It is then set aside, and all stands for it.
type watch struct {
	id    uint64
	run   uint64 // Of the watcher that has answered.
	group int
	at    actor.Address
	ended bool

	feeds   map[int]*feed  // By number.
	present []*feed        // Those that have not been set aside.
	pending []watchedRange // From the number covered on.
	covered int
	returns int

	all   feed // It has what the feeds that are set aside have in common.
	aside int

	rounds, heardRound int
}

// sources yields what the watermark and the lag go by: the member's feeds, and one for each watch and partition.
func (m *member) sources(yield func(*feed) bool) {
	for _, f := range m.feeds {
		if !yield(f) {
			return
		}
	}
	for _, w := range m.watches {
		if w.aside > 0 && !yield(&w.all) {
			return
		}
	}
	for _, p := range m.partitions {
		if !yield(&p.all) {
			return
		}
	}
}

// ranges returns how many of the home's ranges the member knows of. That is zero until its copy can take shipments.
func (m *member) ranges() int {
	count := len(m.feeds)
	for _, w := range m.watches {
		count += w.aside
	}
	for _, p := range m.partitions {
		count += p.ranges
	}
	return count
}

func (r *receiver) ranges() (count int) {
	for _, m := range r.members {
		count += m.ranges()
	}
	return count
}

// mayWatch reports whether a member's feeds may be handed to watches.
func (r *receiver) mayWatch(m *member, now time.Duration) bool {
	return !r.broken && !m.Lost && !m.Frozen && now >= m.unwatchedTo && r.ranges() >= r.watchFrom()
}

func (f *feed) quiet() bool {
	return !f.behind() && max(f.writeGap, max(f.closed, f.time).Sub(f.last)/4) >= max(quietAfter, 2*f.took)
}

// watchIfQuiet is called once a feed has taken an answer.
func (r *receiver) watchIfQuiet(m *member, f *feed) {
	settled := f.watch == nil && f.claim.made && len(f.inFlight) == 0 && f.comparing == 0 && !f.shared && f.closed >= max(1, f.last)
	if !settled || m.Backfilling != nil && !f.acknowledged || !f.quiet() || !m.watchable {
		return
	}
	i := slices.IndexFunc(m.watches, func(w *watch) bool { return w.group == f.group })
	if i < 0 {
		w := &watch{id: r.receiverSet.config.Rand.Uint64(), group: f.group, feeds: map[int]*feed{}}
		w.at = actor.Address{Cell: r.home, Table: f.bounds.Table, Position: f.bounds.First}
		w.all = feed{time: f.time, heardAt: f.heardAt, took: f.took, leaps: f.leaps}
		i, m.watches = len(m.watches), append(m.watches, w)
	}
	w := m.watches[i]
	f.watch, f.number, f.uncompared = w, w.covered+len(w.pending), false
	w.feeds[f.number], w.present = f, append(w.present, f)
	w.pending = append(w.pending, watchedRange{
		bounds: f.bounds, leadership: f.leadership, landmarks: r.landmarks.of(m, f.bounds.First), last: f.last, closed: f.closed, time: f.time,
		countedIn: f.countedIn,
	})
}

// askWatches begins a round of every watch, if it is time. They go together, since the watermark waits for the last.
func (r *receiver) askWatches(t *actor.Task, busy bool) {
	if busy && r.watchedBusy && t.Now()-r.watchedAt < r.watchInterval(t.Now())-r.receiverSet.config.Interval/2 {
		return
	}
	r.watchedAt, r.watchedBusy = t.Now(), busy
	for _, m := range r.members {
		if !r.mayWatch(m, t.Now()) {
			m.unwatch()
		}
		for _, w := range m.watches {
			if len(w.feeds) > 0 && w.all.asking < maxAsking {
				r.askWatch(t, m, w, busy)
			}
		}
	}
}

func (r *receiver) askWatch(t *actor.Task, m *member, w *watch, busy bool) {
	w.rounds++
	req := watchRequest{Watch: w.id, Round: w.rounds, Pull: r.newPull(t, m, busy), Through: m.Through, FirstAdded: w.covered, Returns: w.returns}
	req.Pull.After, req.Pull.Limit, req.Pull.Room = w.all.closed, minLimit, 1
	for i := range w.pending {
		req.Added = w.pending[i].append(req.Added)
	}
	if offset, ok := r.confirmation(t, m, &w.all); ok {
		req.ConfirmedRound, req.ConfirmedOffset = w.heardRound, offset
	}
	askedAt := t.Now()
	w.all.asking++
	m.task.Go(func(t *actor.Task) {
		reply, err := actor.Call[watchReply](t, w.at, methodWatch, req, pullTimeout)
		w.all.asking--
		switch {
		case w.ended || req.Round < w.heardRound:
		case err != nil || w.heardRound > 0 && reply.Run != w.run:
			m.endWatch(w)
			r.urgent = true
		case r.knows(reply.Pulled.EpochSum) && reply.Added >= w.covered && reply.FirstReturn+len(reply.Returns) >= w.returns:
			w.run, w.heardRound = reply.Run, req.Round
			r.hearWatch(m, w, &reply, askedAt, t.Now())
		}
	})
}

func (r *receiver) hearWatch(m *member, w *watch, reply *watchReply, askedAt, now time.Duration) {
	all, answer := &w.all, &reply.Pulled
	if answer.Time != kv.MaxTimestamp {
		all.noteLeap(answer.Time, askedAt, now)
		all.time, all.heardAt = answer.Time, now
	}
	for _, returned := range reply.Returns[w.returns-reply.FirstReturn:] {
		f := w.feeds[returned.Number]
		m.takeBack(f)
		if returned.Round == w.heardRound {
			f.note(sample{askedAt, returned.Last})
		}
		f.noteLeap(returned.Time, askedAt, now)
		f.time, f.heardAt, f.timeIn = returned.Time, now, f.leadership
		w.returns++
		r.urgent, r.returnedAt = true, now
	}
	w.pending, w.covered = w.pending[reply.Added-w.covered:], reply.Added
	defer r.refresh()
	if answer.To == kv.MaxTimestamp { // It covers no range.
		all.closed = 0
		return
	}
	all.closed, r.highest = answer.To, max(r.highest, answer.To)
	all.fresh = moment{at: askedAt, known: true}
	if reply.Serving {
		all.served = all.served.orLater(askedAt)
	}
	w.present = slices.DeleteFunc(w.present, func(f *feed) bool {
		if f.number >= w.covered {
			return false
		}
		if reply.Serving {
			f.served = f.served.orLater(askedAt)
		}
		f.closed = max(f.closed, all.closed)
		f.note(sample{askedAt, f.last})
		if m.countsInLag() {
			f.confirm(m.applied.Through)
		}
		if f.aside = len(f.waiting) == 0 && len(f.samples) == 0; f.aside {
			all.served = all.served.orEarlier(f.served)
			w.aside++
		}
		return f.aside
	})
	m.feeds = slices.DeleteFunc(m.feeds, func(f *feed) bool { return f.aside })
}

// takeBack has the receiver pull a watched feed itself again.
func (m *member) takeBack(f *feed) {
	w := f.watch
	if f.aside {
		f.closed, f.fresh, f.served = max(f.closed, w.all.closed, m.Through), w.all.fresh, w.all.served
		m.feeds = append(m.feeds, f)
		w.aside--
	} else {
		w.present = slices.DeleteFunc(w.present, func(other *feed) bool { return other == f })
	}
	delete(w.feeds, f.number)
	f.watch, f.aside, f.onward, f.urgent = nil, false, false, true

	// Its own time is too old to confirm anything by, or to show a freeze.
	f.time, f.timeIn, f.heardAt, f.took, f.leaps = w.all.time, 0, w.all.heardAt, w.all.took, w.all.leaps
}

func (m *member) endWatch(w *watch) {
	for _, number := range slices.Sorted(maps.Keys(w.feeds)) {
		m.takeBack(w.feeds[number])
	}
	w.ended = true
	m.watches = slices.DeleteFunc(m.watches, func(other *watch) bool { return other == w })
}

// unwatch makes the member's feeds cover its span again.
func (m *member) unwatch() {
	m.watchable = false
	for len(m.watches) > 0 {
		m.endWatch(m.watches[0])
	}
}

// unwatchForCall is unwatch for a call that must hear from every range itself.
func (m *member) unwatchForCall(now time.Duration) {
	m.unwatch()
	m.unwatchedTo = now + compareTimeout
}
