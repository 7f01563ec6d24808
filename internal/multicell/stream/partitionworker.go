package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A worker serves one partition; see partition.go. It is a receiver whose only member is that part of a span, so it pulls,
// checks and applies as any receiver does. But it cuts no segment of its own, and answers nobody but its coordinator.
type worker struct {
	*receiver
	id     uint64
	member *member
	span   keyspace.Bounds // The whole of it, at the home.

	task, pulling *actor.Task

	polledAt    time.Duration
	clock       clockLog       // For its fresh.
	servedClock clockLog       // For its member's served, which may be earlier.
	streamFresh moment         // The coordinator's fresh.
	epochSum    fleet.EpochSum // The highest in any answer. Only the coordinator can tell if that is known.
	unfit       bool
	skipped     bool // It has left out shipments, because its node's map no longer has the copy.

	turns           actor.Turnstile // For the requests that store or apply.
	prepared        preparedSegment
	staging         *stager // Nil unless the last commitment asked for that.
	toldFirstWrites []byte
	lastReceipts    []byte // Those that the last commitment changed.
}

// A preparedSegment is a worker's part of the next segment, which may never be committed. So its entries stay in their feeds
// until then. Only the member's Through moves on, because another worker may tell a range of the home that it has come so far.
type preparedSegment struct {
	number    uint64
	shipments []shipment
	progress  progress // The member's, once it is committed.

	// took leaves out the wait for the other workers. Otherwise each would take itself for slow, and slow down.
	took time.Duration
}

const (
	// A worker stops if it has not been polled for workerLease.
	workerLease = 2 * actor.Timeout

	// workerTimeout is how long a worker may take over its part of a segment.
	workerTimeout = 4 * actor.Timeout
)

// A workerRequest has one of its last seven fields.
type workerRequest struct {
	Worker uint64        `json:"worker"`          // Random.
	Owner  uint64        `json:"owner,omitempty"` // See adoption.go.
	Now    time.Duration `json:"now_ns"`

	Connect *connection  `json:"connect,omitempty"` // It needs no worker.
	Start   *assignment  `json:"start,omitempty"`
	Adopt   *adoption    `json:"adopt,omitempty"`
	Terms   *workerTerms `json:"terms,omitempty"`
	Prepare *preparation `json:"prepare,omitempty"`
	Commit  *commitment  `json:"commit,omitempty"`
	Stop    bool         `json:"stop,omitempty"`
}

// An assignment is what a worker needs of the stream's head.
type assignment struct {
	storedPartition
	Stream    fleet.StreamID `json:"stream"`
	Home      string         `json:"home"`
	Member    progress       `json:"member"`
	Serial    uint64         `json:"serial"`
	Number    uint64         `json:"number"`
	Watermark kv.Timestamp   `json:"watermark"`
	Received  int            `json:"received"` // See pace.inherit.

	Landmarks      []byte     `json:"landmarks,omitempty"`
	Receipts       []byte     `json:"receipts,omitempty"`
	FirstWrites    []byte     `json:"first_writes,omitempty"`
	ForgottenWrite kv.Version `json:"forgotten_write,omitempty"`
}

type workerTerms struct {
	Busy    bool           `json:"busy,omitempty"`
	AtLeast kv.Timestamp   `json:"at_least"`
	Fresh   *time.Duration `json:"fresh_ns,omitempty"` // On the worker's clock.
}

type preparation struct {
	Segment uint64       `json:"segment"`
	Through kv.Timestamp `json:"through"`
	Number  uint64       `json:"number"` // The last that has been given out.
}

type commitment struct {
	Segment   uint64         `json:"segment"`
	Serial    uint64         `json:"serial"`
	Watermark kv.Timestamp   `json:"watermark"`
	Complete  kv.Timestamp   `json:"complete"`
	SealedIn  fleet.Revision `json:"sealed_in,omitempty"` // The member's.

	Stage *preparation `json:"stage,omitempty"` // What will probably be asked next; see staging.go.
}

// workerNews answer every workerRequest.
type workerNews struct {
	Now      time.Duration  `json:"now_ns"`
	Fresh    *time.Duration `json:"fresh_ns,omitempty"`  // On the coordinator's clock.
	Served   *time.Duration `json:"served_ns,omitempty"` // Likewise. See vouched.go.
	Closed   kv.Timestamp   `json:"closed"`              // What it has received up to here makes one segment at most.
	Need     kv.Timestamp   `json:"need"`
	Highest  kv.Timestamp   `json:"highest"`
	EpochSum fleet.EpochSum `json:"epoch_sum"`
	Buffered int            `json:"buffered,omitempty"` // Of the whole stream, on this node.
	Ranges   int            `json:"ranges"`

	// These count the bytes since the last poll, before and after they were inflated.
	Received uint64 `json:"received,omitempty"`
	Written  int    `json:"written,omitempty"`

	Losses []loss `json:"losses,omitempty"`
	Broken bool   `json:"broken,omitempty"`
	Unfit  bool   `json:"unfit,omitempty"`  // The partition needs what only a receiver does.
	Narrow bool   `json:"narrow,omitempty"` // Its answers are few and late.

	// These answer a preparation.
	Number          uint64                `json:"number,omitempty"`
	Complete        kv.Timestamp          `json:"complete,omitempty"`
	BoundaryEntries []fleet.BoundaryEntry `json:"boundary_entries,omitempty"`
	Landmarks       []byte                `json:"landmarks,omitempty"` // Those that have changed.
	FirstWrites     []byte                `json:"first_writes,omitempty"`
	ForgottenWrite  kv.Version            `json:"forgotten_write,omitempty"`

	// So do these. Next is what Closed will be once the segment is committed, and Backlog says that it is worth staging.
	Next    kv.Timestamp `json:"next,omitempty"`
	Backlog bool         `json:"backlog,omitempty"`

	Receipts []byte `json:"receipts,omitempty"` // Those that a commitment has changed.
}

func (m moment) encode() *time.Duration {
	if !m.known {
		return nil
	}
	return &m.at
}

var errNoWorker = adminapi.Errorf(adminapi.Refused, "no_worker", "this node does not have that partition's worker")

func (d *ReceiverSet) serveWorker(t *actor.Task, req workerRequest) (news workerNews, err error) {
	if req.Connect != nil {
		req.Connect.open(t)
		return news, nil
	}
	if req.Start != nil {
		return news, d.startWorker(t, req.Worker, req.Owner, req.Start)
	}
	w := d.workers[req.Worker]
	if w != nil && req.Adopt != nil {
		w.owner, w.clock, w.servedClock = req.Owner, clockLog{}, clockLog{}
	}
	if w == nil || w.owner != req.Owner {
		return news, errNoWorker
	}
	w.clock.hear(req.Now, t.Now())
	w.servedClock.hear(req.Now, t.Now())
	err = errNoWorker
	t.Until(actor.Forever, w.task.Go(func(t *actor.Task) { err = w.serve(t, &req, &news) }).Ended)
	if w.owner != req.Owner {
		return workerNews{}, errNoWorker // Its times would be on another's clock.
	}
	w.describe(t, &news)
	return news, err
}

func (d *ReceiverSet) startWorker(t *actor.Task, id, owner uint64, a *assignment) error {
	rows, err := d.claim(t, partitionTag(a.Stream, a.Slot))
	if err != nil {
		return err
	}
	r := d.newReceiver(a.Stream, rows)
	r.record.Value.Serial, r.record.Value.Number = a.Serial, a.Number
	r.home, r.opened, r.owner, r.applied.Watermark = a.Home, true, owner, a.Watermark
	r.pace.limit = maxLimit
	if err := cmp.Or(r.landmarks.byRange.load(a.Landmarks, nil), r.receipts.load(a.Receipts, nil), r.firstWrites.addEncoded(a.FirstWrites, a.ForgottenWrite)); err != nil {
		return err
	}
	// A range that reached into another partition would be sent the same numbers twice. It must refuse them.
	r.loadLayout(t, a.Bounds)

	w := &worker{receiver: r, id: id, span: a.Member.homeBounds(), polledAt: t.Now()}
	r.worker, d.workers[id] = w, w
	w.task = d.task.Go(func(t *actor.Task) {
		defer delete(d.workers, id)
		for t.Now()-w.polledAt < workerLease {
			t.Sleep(workerLease - (t.Now() - w.polledAt))
		}
	})
	a.Member.Bounds = a.Bounds
	w.member = r.admit(w.task, a.Member)
	r.members = []*member{w.member}
	r.rouse(t)
	w.pulling = w.task.Go(func(t *actor.Task) {
		if a.Received > baseWindow {
			// If the window had to outlast that, it would close, and the link would seem narrow. See journal/6760.
			(&connection{Home: a.Home, Bounds: a.Member.homeBounds()}).open(t)
		}
		r.pace.inherit(a.Received, t.Now())
		r.keepPulling(t)
		t.Sleep(actor.Forever)
	})
	return nil
}

// resign ends a worker that no call reaches any more. Its pulls would disturb those of its successor. But it finishes what it
// has been asked, or the receiver would have to read its segment and apply it again.
func (w *worker) resign() {
	if !w.pulling.Ended() {
		w.pulling.Stop()
		w.task.Go(func(t *actor.Task) {
			w.turns.Enter(t)
			w.task.Stop()
		})
	}
}

func (w *worker) serve(t *actor.Task, req *workerRequest, news *workerNews) error {
	if req.Adopt != nil || req.Prepare != nil || req.Commit != nil {
		defer w.turns.Enter(t)()
	}
	switch {
	case w.owner != req.Owner:
		return errNoWorker
	case req.Stop:
		w.task.Stop()
	case req.Adopt != nil:
		return w.adopt(t, req.Adopt, news)
	case req.Prepare != nil:
		return w.prepare(t, req.Prepare, news)
	case req.Commit != nil:
		return w.commit(t, req.Commit, news)
	case req.Terms != nil:
		w.polledAt, w.highest = t.Now(), max(w.highest, req.Terms.AtLeast)
		if req.Terms.Busy {
			w.busyTo = max(w.busyTo, t.Now()+2*restingPoll)
		}
		if fresh := req.Terms.Fresh; fresh != nil {
			w.streamFresh = moment{at: *fresh, known: true}
		}
		news.Received, news.Written = w.received, w.member.written.Within(t.Now(), actor.Forever)
		w.received, w.member.written = 0, stats.RecentBytes{}
	}
	return nil
}

func (w *worker) describe(t *actor.Task, news *workerNews) {
	news.Now, news.Fresh = t.Now(), w.clock.translate(w.fresh).encode()
	news.Served = w.servedClock.translate(w.member.lastServed()).encode()
	news.Need, news.Highest, news.EpochSum, news.Ranges = w.need, w.highest, w.epochSum, w.member.ranges()
	if closed, ok := w.closed(); ok {
		news.Closed = fit(w.members, closed, w.segmentLimit())
	}
	narrow := w.linkIsNarrow(t.Now())
	news.Narrow = narrow && release.IsActive(release.Protocol15)
	w.unfit = w.unfit || w.homeWaits || w.mustSpill() || narrow && !news.Narrow
	news.Buffered = w.receiverSet.buffered(w.receiver.id)
	news.Losses, news.Broken, news.Unfit = w.losses, w.broken, w.unfit
}

// linkIsNarrow reports whether the stream needs one window for all its ranges, which goes to the one that is furthest behind.
// What the workers have received is lost when they give the span back, so they do that as soon as a backlog forms. One slow
// range does not show a narrow link, since the others' answers then come in time.
func (w *worker) linkIsNarrow(now time.Duration) bool {
	allQueue := now-w.pace.clearAt > flightTime
	held := func(f *feed) bool { return f.took > maxStrideTrip || allQueue && f.behind() && f.took > congested }
	return w.linkIsSlow(now) && slices.ContainsFunc(w.member.feeds, held)
}

func (w *worker) prepare(t *actor.Task, p *preparation, news *workerNews) (err error) {
	m, began := w.member, t.Now()
	var staged stagedSegment
	if staging := w.staging; staging != nil {
		w.staging = nil
		if staged, err = staging.finish(t); err != nil {
			return err
		}
	}
	shipments, rest := m.preview(p.Through)
	rest.noteBoundaryEntries()
	w.prepared = preparedSegment{number: p.Segment, shipments: shipments, progress: rest.progress}
	m.Through = max(m.Through, p.Through)
	news.Number, news.Complete = number(shipments, p.Number), complete([]*member{rest}, p.Through)
	news.BoundaryEntries = rest.BoundaryEntries
	news.Landmarks = w.landmarks.byRange.takeChanges()
	news.FirstWrites, news.ForgottenWrite = receipts(w.firstWrites.latest).encode(), w.firstWrites.forgotten
	if slices.Equal(news.FirstWrites, w.toldFirstWrites) {
		news.FirstWrites = nil
	} else {
		w.toldFirstWrites = news.FirstWrites
	}
	if len(shipments) > 0 {
		err = w.storeRows(t, &head{Worker: w.id, Segment: p.Segment, Number: news.Number, Receipts: w.lastReceipts}, shipments, staged)
	}
	w.prepared.took = t.Now() - began
	if release.IsActive(release.Protocol15) {
		news.Next, news.Backlog = w.expectAfter(p.Through)
	}
	return err
}

func (w *worker) commit(t *actor.Task, c *commitment, news *workerNews) error {
	done, began := w.prepared, t.Now()
	if done.number != c.Segment {
		return adminapi.Errorf(adminapi.Refused, "not_prepared", "the worker has not stored segment %d", c.Segment)
	}
	w.prepared = preparedSegment{}
	w.member.take(done.progress.Through)
	w.record.Value.Serial, w.record.Value.Complete = c.Serial, c.Complete
	if c.Stage != nil {
		w.startStaging(c.Stage)
	}
	if w.apply(t, done.shipments); w.skipped {
		// The coordinator's map may be older, and it would then state a lag for the copy as if it had the segment.
		return adminapi.Errorf(adminapi.Refused, "copy_given_up", "the fleet's map no longer has the partition's copy")
	}
	w.noteSegment(done.shipments, done.took+t.Now()-began, t.Now())
	w.member.BoundaryEntries, w.member.SealedIn = done.progress.BoundaryEntries, c.SealedIn
	applied := w.member.progress
	applied.Through = done.progress.Through
	w.settle(head{Watermark: c.Watermark, Members: []progress{applied}}, t.Now())
	w.lastReceipts = w.receipts.takeChanges()
	news.Receipts = w.lastReceipts
	return nil
}
