package eval

import (
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Backlog is the entries that a home keeps, by their clocks, until every
// follower has applied them. It is part of the range's state, so it survives a
// change of leader, a move and a split, and it is what a failover salvages.
type Backlog struct {
	Followers [2]Follower // The standby and the incoming copy.
	Keepers   Keepers

	Start kv.Timestamp // When the epoch began here.
	Floor kv.Timestamp // The entries up to this are gone.
	Last  kv.Timestamp // The newest entry.
	Since kv.Timestamp // The Time at which the standby last had everything.

	Written, Trimmed uint64 // Bytes, roughly.

	FirstWrites FirstWrites
}

// A Follower is what a home knows of one copy.
type Follower struct {
	Copy      keyspace.TableID // Zero for none.
	Copied    kv.Timestamp     // It needs no entry up to this.
	Confirmed kv.Timestamp     // It has all that its stream's home acknowledged before this Time.
	Lost      bool             // Entries that it needed are gone.
	Counted   bool             // As an incoming copy, it has come close enough to replace the standby. See successor.go.

	// These let the two ends of a stream notice that one of them has lost data; see stream/history.go.
	Sent     kv.Timestamp // No answer to its pulls has reached beyond this. It is stored before the answer leaves.
	Reported bool         // Copied is what the follower has reported, and not merely where it started.
	Ahead    bool         // It has been given more than Sent, so this range has lost part of its log. See also Landmarks.
	Harmless bool         // It is Ahead, but has found that the lost part had no writes. See Pull.Harmless.
}

// behind reports whether the range may lack writes that the follower has.
func (f *Follower) behind() bool { return f.Ahead && !f.Harmless }

// returned reports whether the follower is a former one that has come back. See returningFollowers.
func (f *Follower) returned() bool { return f.Lost && f.Copied == 0 }

// agreed returns how far the follower is known to have this range's history and no other. Sent does not show that,
// because the answers may never have arrived. But it is all that is known of a former standby that has come back.
func (f *Follower) agreed() kv.Timestamp {
	if f.returned() {
		return f.Sent
	}
	return f.Copied
}

// The flags of an encoded Follower.
const (
	followerLost = 1 << iota
	followerReported
	followerAhead
	followerHarmless
	followerCounted
	followerFlags = 1<<iota - 1
)

func newBacklog(now kv.Timestamp) Backlog { return Backlog{Start: now - 1, Floor: now - 1} }

// Size estimates the bytes that the backlog holds.
func (o *Backlog) Size() uint64 { return o.Written - o.Trimmed }

func (o *Backlog) protected() bool { return o.Followers[0].Copy != 0 }
func (o *Backlog) followed() bool  { return o.protected() || o.Followers[1].Copy != 0 }

func (o *Backlog) follower(copy keyspace.TableID) *Follower {
	if i := slices.IndexFunc(o.Followers[:], func(f Follower) bool { return f.Copy == copy }); i >= 0 && copy != 0 {
		return &o.Followers[i]
	}
	return nil
}

// follow sets the followers and the keepers. A new follower needs only what comes after now: it is
// either equal to the home, or will be backfilled. It reports whether entries were dropped.
func (o *Backlog) follow(copies, logs [2]keyspace.TableID, now kv.Timestamp) bool {
	var next [2]Follower
	for i, copy := range copies {
		if known := o.follower(copy); known != nil {
			next[i] = *known
		} else if copy != 0 {
			next[i] = Follower{Copy: copy, Copied: now - 1}
		}
	}
	if !o.logged() && (next != [2]Follower{} || logs[0] != 0) {
		o.Floor = max(o.Floor, now-1) // What it wrote with no follower is in no entry.
	}
	o.Followers = next
	o.keep(logs[0], logs[1])
	return !o.logged() && o.trim(now)
}

// slowest returns the follower that holds the floor down, or nil.
func (o *Backlog) slowest() (slowest *Follower) {
	for i := range o.Followers {
		if f := &o.Followers[i]; f.Copy != 0 && !f.Lost && (slowest == nil || f.Copied < slowest.Copied) {
			slowest = f
		}
	}
	return slowest
}

// spareForFollowers returns the clock up to which no follower needs the entries.
func (o *Backlog) spareForFollowers() kv.Timestamp {
	if f := o.slowest(); f != nil {
		return min(o.Last, f.Copied)
	}
	return o.Last
}

// trim raises the floor as far as the followers and the keeper allow, and reports whether
// that dropped any entry.
func (o *Backlog) trim(now kv.Timestamp) bool {
	floor := min(o.spareForFollowers(), o.keeperNeeds(), now)
	if floor <= o.Floor {
		return false
	}
	if o.Floor = floor; floor == o.Last {
		o.Trimmed = o.Written
	}
	return true
}

// dropSlowest gives up the slowest follower, and with it the entries that only it needed. A keeper that is slower still is not
// given up, but goes on after a gap.
func (e *Evaluator) dropSlowest() {
	meta := &e.batch.Meta
	o := &meta.Span.Backlog
	if spare := o.spareForFollowers(); o.keeperNeeds() < spare {
		o.Keepers.Gap = spare
	} else if f := o.slowest(); f != nil {
		f.Lost = true
	}
	e.batch.Trim = o.trim(meta.Clock) || e.batch.Trim
	// Each follower may have the limit to itself. A keeper may not, since it can be passed over again and again.
	if o.kept() {
		if counted, _ := e.countTrimmed(); counted {
			return
		}
	}
	o.Trimmed = o.Written
}

// countTrimmed finds out how many bytes lie below the floor. It can only if the store has the next entry.
func (e *Evaluator) countTrimmed() (counted bool, _ error) {
	o := &e.batch.Meta.Span.Backlog
	for entry, err := range e.view.reader.Backlog(e.bounds, o.Floor) {
		if err != nil {
			return false, err
		}
		end := ReadMeta(codec.NewReader(entry)).Span.Backlog.Written // It may count less than the whole entry.
		o.Trimmed = min(o.Written, max(o.Trimmed, end-min(end, uint64(len(entry)))))
		return true, nil
	}
	return false, nil
}

// add accounts for an entry.
func (o *Backlog) add(meta *Meta, size int) {
	incoming := &o.Followers[1]
	copied := o.Followers[0].Copied >= o.Last && (!incoming.Counted || incoming.Copied >= o.Last)
	if copied {
		o.Since = meta.Time
	}
	if o.kept() && (copied || o.Keepers.Current.Copied >= o.Last) {
		o.Keepers.Fresh = meta.Time
	}
	o.Last, o.Written = meta.Clock, o.Written+uint64(size)
}

func (o *Backlog) drained() bool {
	return !slices.ContainsFunc(o.Followers[:], func(f Follower) bool { return f.Copy != 0 && f.Copied < o.Last })
}

// BacklogSize returns the bytes that a home keeps for its followers. What a retired copy keeps is left out: it no longer
// grows, and it must stay until the operator has salvaged it.
func (s *Span) BacklogSize() uint64 {
	if s.Role.Mode != Home && s.Role.Mode != Frozen {
		return 0
	}
	return s.Backlog.Size()
}

// KeptForStandby adds a home's delete log to its BacklogSize.
func (s *Span) KeptForStandby() uint64 {
	if s.Role.Mode != Home {
		return s.BacklogSize()
	}
	return s.BacklogSize() + s.DeleteLog.Size()
}

// SetBacklogShare limits KeptForStandby, for as long as one of the range's nodes keeps too much for all its
// ranges together. Zero leaves only Limits.BacklogSize.
func (e *Evaluator) SetBacklogShare(share uint64) { e.backlogShare = share }

// overBacklogShare reports whether the range must drop its backlog or its delete log, even if nothing more is written to it.
func (e *Evaluator) overBacklogShare() bool {
	return e.backlogShare != 0 && e.batch.Meta.Span.KeptForStandby() > e.backlogShare
}

// enforceBacklogShare runs as each batch is sealed. The backlog gives way first, since a salvage can do without it. But a small
// one that a backfill or a keeper still needs is not dropped for a larger delete log, or that backfill might never end.
func (e *Evaluator) enforceBacklogShare() {
	if !e.overBacklogShare() {
		return
	}
	span := &e.batch.Meta.Span
	deletes, needed := span.KeptForStandby()-span.BacklogSize(), span.Backlog.slowest() != nil || span.Backlog.kept()
	if deletes > span.BacklogSize() && (needed || deletes > e.backlogShare) {
		e.dropDeleteLog()
	} else {
		e.dropSlowest()
	}
	e.stamp = true
}

// Shipped returns the clock of the last sealed entry that followers need.
func (e *Evaluator) Shipped() kv.Timestamp { return e.batch.Meta.Span.Backlog.Last }

// Copied reports whether every copy that a failover could promote has the entries up to a clock.
func (e *Evaluator) Copied(clock kv.Timestamp) bool {
	span := &e.batch.Meta.Span
	return span.Backlog.protected() && span.standbyHas() >= clock
}

// Confirmed is Span.Confirmed.
func (e *Evaluator) Confirmed(clock kv.Timestamp, exact bool) bool {
	return e.batch.Meta.Span.Confirmed(clock, exact)
}

// uncopiedAge bounds the age of this range's oldest write that its standby lacks.
func (e *Evaluator) uncopiedAge() (age time.Duration) {
	o := &e.batch.Meta.Span.Backlog
	for _, f := range o.promotable() {
		if f.Copied < o.Last {
			age = max(age, e.elapsedSince(max(o.Since, f.Confirmed)))
		}
	}
	return age
}

// backlogAge bounds the age of this range's oldest write that a failover could drop.
func (e *Evaluator) backlogAge() time.Duration {
	span := &e.batch.Meta.Span
	o, age := &span.Backlog, e.uncopiedAge()
	switch {
	case !span.keeperBoundsLoss():
		return age
	case o.Keepers.Current.Copied >= o.Last:
		return 0
	case !o.protected():
		return e.elapsedSince(o.Keepers.Fresh)
	}
	return min(age, e.elapsedSince(o.Keepers.Fresh))
}

// maxBrake is the delay that writers meet just before the table's lag limit.
const maxBrake = 500 * time.Millisecond

// Brake returns how long to hold back the answer to a write. It grows from
// nothing at half the table's lag limit.
func (e *Evaluator) Brake() time.Duration {
	half := e.batch.Meta.Span.Role.LagLimit / 2
	if half == 0 || e.backlogAge() <= half {
		return 0
	}
	return time.Duration(float64(maxBrake) * min(1, float64(e.backlogAge()-half)/float64(half)))
}

func appendBacklog(b []byte, o *Backlog) []byte {
	for _, f := range o.Followers {
		b = codec.AppendInt(codec.AppendInt(codec.AppendUint(b, f.Copy), f.Copied), f.Confirmed)
		b = codec.AppendUint(b, codec.Flag(f.Lost, followerLost)|codec.Flag(f.Reported, followerReported)|
			codec.Flag(f.Ahead, followerAhead)|codec.Flag(f.Harmless, followerHarmless)|codec.Flag(f.Counted, followerCounted))
		b = codec.AppendInt(b, f.Sent-f.Copied) // The two are close, so the difference is short.
	}
	for _, t := range [...]kv.Timestamp{o.Start, o.Floor, o.Last, o.Since} {
		b = codec.AppendInt(b, t)
	}
	return codec.AppendUint(codec.AppendUint(b, o.Written), o.Trimmed)
}

func readBacklog(r *codec.Reader) (o Backlog) {
	for i := range o.Followers {
		f := &o.Followers[i]
		f.Copy = keyspace.TableID(r.UintUpTo(math.MaxUint32))
		f.Copied = kv.Timestamp(r.Int())
		f.Confirmed = kv.Timestamp(r.Int())
		flags := r.UintUpTo(followerFlags)
		f.Lost = flags&followerLost != 0
		f.Reported = flags&followerReported != 0
		f.Ahead = flags&followerAhead != 0
		f.Harmless = flags&followerHarmless != 0
		f.Counted = flags&followerCounted != 0
		f.Sent = f.Copied + kv.Timestamp(r.Int())
	}
	for _, t := range [...]*kv.Timestamp{&o.Start, &o.Floor, &o.Last, &o.Since} {
		*t = kv.Timestamp(r.Int())
	}
	o.Written, o.Trimmed = r.Uint(), r.Uint()
	return o
}
