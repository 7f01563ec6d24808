package stream

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/backfill"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	methodReport  = "report"
	methodRelease = "release"
	methodDismiss = "dismiss"
	methodFresh   = "fresh"
	methodWake    = "wake"
	methodVerify  = "verify"
	methodCompare = "compare"
	methodReopen  = "reopen"
	methodShipped = "shipped"
	methodWork    = "work"
	methodWatch   = "watch"

	methodCheckHistory = "check-seen-writes"
)

// Methods returns what the ReceiverSet's receivers serve.
func (d *ReceiverSet) Methods() actor.Methods {
	return d.keepers.addMethods(actor.Methods{
		backfill.Method: d.backfiller.Serve(),
		methodWork:      actor.Typed(d.serveWorker),
		methodWatch:     actor.Typed(d.serveWatch),

		methodReport:  withMap(d, d.report),
		methodRelease: withMap(d, d.release),
		methodDismiss: withMap(d, d.dismiss),
		methodWake:    actor.Typed(d.wake),
		methodFresh:   actor.Typed(d.fresh),
		methodVerify:  withMap(d, d.verify),
		methodCompare: actor.Typed(d.compare),
		methodReopen:  actor.Typed(d.reopen),
		methodShipped: withMap(d, d.shipped),

		methodCheckHistory: withMap(d, d.checkHistory),
	})
}

// withMap makes a method that first waits until the node has the caller's map, or a later one.
func withMap[Reply any](d *ReceiverSet, serve func(*actor.Task, request) (Reply, error)) actor.Method {
	return actor.Typed(func(t *actor.Task, req request) (none Reply, _ error) {
		if d.serial < req.Serial {
			d.config.AskForMap()
		}
		if !t.Until(actor.Timeout, func() bool { return d.serial >= req.Serial }) {
			return none, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the receiver's node has yet to get the fleet's map")
		}
		return serve(t, req)
	})
}

type request struct {
	Stream fleet.StreamID `json:"stream"`

	Serial uint64 `json:"serial,omitempty"` // The receiver first waits for this map.

	Clocks Clocks `json:"clocks,omitzero"`

	Copy     keyspace.TableID  `json:"copy,omitempty"`
	Epoch    fleet.Epoch       `json:"epoch,omitempty"`
	Position keyspace.Position `json:"position,omitempty"`
	Last     keyspace.Position `json:"last,omitempty"`
	MaxLag   time.Duration     `json:"max_lag_ns,omitempty"`

	Frozen fleet.Revision `json:"frozen,omitempty"`

	History     fleet.History `json:"history,omitempty"`
	FirstWrites []kv.Version  `json:"first_writes,omitempty"`
}

// Report asks a stream's receiver how far it has come. It will leave marks on the clocks that have been read.
func Report(t *actor.Task, cell string, id fleet.StreamID, serial uint64, clocks Clocks) (fleet.StreamReport, error) {
	return actor.Call[fleet.StreamReport](t, Address(cell, id), methodReport, request{Stream: id, Serial: serial, Clocks: clocks}, time.Second)
}

func (d *ReceiverSet) report(t *actor.Task, req request) (fleet.StreamReport, error) {
	if p := d.post(req.Stream); p != nil {
		p.witnesses.hear(req.Clocks.Latest, t.Now())
		p.witnesses.freezes = t.Freezes()
	}
	return visit(d, t, req.Stream, func(t *actor.Task, r *receiver) (fleet.StreamReport, error) {
		r.auditFenced(t)
		// A receiver that has been replaced would take its successor's work for a loss. And one that was frozen with its
		// clock learns that only from its peers, so without this round trip it would understate its lag.
		if err := r.record.Confirm(t); err != nil {
			return fleet.StreamReport{}, err
		}
		r.recallThrough(t, req.Clocks.Near)
		done := r.applied
		report := fleet.StreamReport{Stream: r.id, Home: d.homeOf(r.id, done.Home), Watermark: done.Complete, Broken: done.Broken, Bytes: r.received}
		report.Lag, report.Marks = r.lag(t), done.Marks
		report.Advancing = r.advancing(t)
		report.Buffered = r.mostBuffered()
		report.WentBack = len(r.losses) > 0
		report.Comparing = r.comparing()
		for _, p := range done.Members {
			if !d.keeps(p.Bounds.Table, p.Bounds.First) || !d.keeps(p.Bounds.Table, p.Bounds.Last) {
				continue
			}
			m := r.memberAt(p.Epoch, p.Bounds.Table, p.Bounds.First)
			share, left := m.backfillProgress(p.Backfilling, t.Now())
			reported := fleet.MemberReport{
				Span: p.Span, Epoch: p.Epoch, Copy: p.Bounds.Table, Backfilled: share, TimeLeft: left, Lost: p.Lost,
				Ready: p.ready(done.Watermark) && !r.damaged(p), Damaged: r.damaged(p), Ahead: r.ahead(p),
				CountedIn: m.countedIn(), Verification: r.verification(p),
			}
			if m != nil && !r.isSealing(p, m.audited) {
				reported.Audited = m.audited
			}
			report.Members = append(report.Members, reported)
		}
		return report, nil
	})
}

// Release returns once a stream has let go of the copies that a map no longer
// gives it, and will never write to them again. It says where they were cut.
func Release(t *actor.Task, cell string, id fleet.StreamID, serial uint64) ([]End, error) {
	return actor.Call[[]End](t, Address(cell, id), methodRelease, request{Stream: id, Serial: serial}, actor.Timeout)
}

func (d *ReceiverSet) release(t *actor.Task, req request) ([]End, error) {
	return visit(d, t, req.Stream, func(t *actor.Task, r *receiver) ([]End, error) {
		if !t.Until(actor.Timeout, func() bool { return r.applied.Serial >= req.Serial }) {
			return nil, errBusy
		}
		return r.applied.Ends, nil
	})
}

// Shipped returns what the ranges of a copy that a failover is promoting had applied. Its stream must have released it.
func Shipped(t *actor.Task, s fleet.Span, r fleet.RetiredCopy, serial uint64) ([]eval.Shipped, error) {
	promoted := r.NewHome
	req := request{Stream: promoted.Stream, Serial: serial, Copy: promoted.Table, Epoch: r.Epoch, Position: s.First, Last: s.Last}
	return actor.Call[[]eval.Shipped](t, Address(promoted.Cell, promoted.Stream), methodShipped, req, actor.Timeout)
}

func (d *ReceiverSet) shipped(t *actor.Task, req request) ([]eval.Shipped, error) {
	return visit(d, t, req.Stream, func(_ *actor.Task, r *receiver) (all []eval.Shipped, _ error) {
		for _, rc := range r.receipts.within(req.Epoch, keyspace.Bounds{Table: req.Copy, First: req.Position, Last: req.Last}) {
			all = append(all, eval.Shipped{Bounds: rc.bounds, Number: rc.number})
		}
		return all, nil
	})
}

var (
	errBusy     = adminapi.Errorf(adminapi.Refused, "stream_busy", "the standby is still applying the stream")
	errNotReady = adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the standby has not caught up with its stream yet")
)

// Dismiss deletes the rows of a stream that a map no longer has, and with them
// all that Release could tell.
func Dismiss(t *actor.Task, cell string, id fleet.StreamID, serial uint64) error {
	_, err := actor.Call[struct{}](t, Address(cell, id), methodDismiss, request{Stream: id, Serial: serial}, actor.Timeout)
	return err
}

func (d *ReceiverSet) dismiss(t *actor.Task, req request) (none struct{}, err error) {
	if d.Review(); d.posts[req.Stream] != nil {
		return none, errBusy
	}
	own, err := d.claim(t, tag(req.Stream))
	if err != nil {
		return none, err
	}
	if err := deleteSlots(t, &own, req.Stream); err != nil {
		return none, err
	}
	if err := own.record.Beside(t, deleteTableRows(req.Stream, own.record.Value)...); err != nil {
		return none, err
	}
	for slot := 1; slot <= own.record.Value.PartitionSlots; slot++ {
		partition, err := d.claim(t, partitionTag(req.Stream, slot))
		if err == nil {
			err = partition.delete(t)
		}
		if err != nil {
			return none, err
		}
	}
	return none, own.delete(t)
}

// Verify checks every range of a span's follower, and of its home, for data that it has lost. It fails if there is any,
// if a range does not answer, or if the follower does not have all that the frozen home has written.
func Verify(t *actor.Task, s fleet.Span, f fleet.Follower, serial uint64) error {
	req := request{Stream: f.Stream, Serial: serial, Copy: f.Table, Epoch: s.Epoch, Position: s.First, Frozen: s.Revision}
	_, err := actor.Call[struct{}](t, Address(f.Cell, f.Stream), methodVerify, req, actor.Timeout)
	return err
}

func (d *ReceiverSet) verify(t *actor.Task, req request) (struct{}, error) {
	return visit(d, t, req.Stream, func(t *actor.Task, r *receiver) (none struct{}, _ error) {
		began := t.Now()
		r.rouse(t)
		m := r.memberAt(req.Epoch, req.Copy, req.Position)
		if m != nil {
			m.unwatchForCall(t.Now())
		}
		complete := func() bool { return m.comparedSince(began) && m.hasAllOf(req.Frozen) }
		if m == nil {
			return none, errBusy
		}
		if audited, _ := r.audit(t, m.applied); !audited || !t.Until(actor.Timeout, complete) {
			return none, errBusy
		}
		if r.broken || m.Lost {
			return none, errNotReady
		}
		return none, r.record.Confirm(t)
	})
}

// Wake tells a follower's stream that its home has been written to.
func Wake(t *actor.Task, f fleet.Follower) {
	actor.Call[struct{}](t, Address(f.Cell, f.Stream), methodWake, request{Stream: f.Stream}, restInterval)
}

func (d *ReceiverSet) wake(t *actor.Task, req request) (struct{}, error) {
	if p := d.posts[req.Stream]; p != nil {
		if r, running := p.Agent(); running {
			r.rouse(t)
		}
	}
	return struct{}{}, nil
}

// Freshness is what can be said of a standby's copy from now on.
type Freshness struct {
	Watermark kv.Timestamp  `json:"watermark"`
	Lag       time.Duration `json:"lag_ns"` // Or kv.LagUnknown.

	// Through is how far the range at the position had come. If a read then finds less, the range has gone back.
	Through kv.Timestamp `json:"through,omitempty"`

	// ShownExpired is the latest expiry that an earlier standby may have shown to have passed.
	ShownExpired kv.Timestamp `json:"shown_expired,omitempty"`
}

// Fresh returns once a copy holds all that any copy in its stream showed before
// the call. Reads that each wait for this never go backward, in any range.
func Fresh(t *actor.Task, standby fleet.Follower, epoch fleet.Epoch, p keyspace.Position, maxLag time.Duration) (Freshness, error) {
	req := request{Stream: standby.Stream, Copy: standby.Table, Epoch: epoch, Position: p, MaxLag: maxLag}
	return actor.Call[Freshness](t, Address(standby.Cell, standby.Stream), methodFresh, req, actor.Timeout)
}

func (d *ReceiverSet) fresh(t *actor.Task, req request) (Freshness, error) {
	return visit(d, t, req.Stream, func(t *actor.Task, r *receiver) (Freshness, error) {
		// A stream at rest is not as far behind as it seems, and can soon show it.
		resting := !r.busy(t.Now())
		if r.rouse(t); resting && req.MaxLag > 0 {
			t.Until(restInterval, func() bool { return r.fresh.known && r.lag(t) <= req.MaxLag })
		}
		// The range that will be read is checked now, because the last audit may be from before it lost data.
		var held eval.Applied
		audited := false
		auditing := t.Go(func(t *actor.Task) {
			if m := r.memberAt(req.Epoch, req.Copy, req.Position); m != nil && m.applied.joined() {
				held, audited = r.auditPiece(t, m.applied, at(req.Copy, req.Position))
			}
		})
		err := r.confirm(t)
		t.Until(actor.Forever, auditing.Ended)
		if err != nil {
			return Freshness{}, err
		}
		begun := r.begun
		if !t.Until(actor.Timeout, func() bool { return r.applied.Segment >= begun }) {
			return Freshness{}, errBusy
		}
		done := r.applied
		i := slices.IndexFunc(done.Members, func(p progress) bool {
			return p.Epoch == req.Epoch && p.Bounds.Contains(req.Copy, req.Position) && p.ready(done.Watermark) && !p.Relieved && !r.damaged(p)
		})
		if !audited || !d.keeps(req.Copy, req.Position) || i < 0 {
			return Freshness{}, errNotReady
		}
		lag := r.lagForReaders(t, r.memberAt(req.Epoch, req.Copy, req.Position))
		return Freshness{Watermark: done.Complete, Lag: lag, Through: held.Through, ShownExpired: done.Members[i].ShownExpired}, nil
	})
}
