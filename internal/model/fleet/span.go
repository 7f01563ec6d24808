package fleet

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// IDs are random, so that a directory restored from an old disk gives none out twice.
type (
	SpanID   uint32
	StreamID uint32
)

// An Epoch counts a span's homes, from 1.
type Epoch uint64

// In each cell, a span's copy is a local table of its own, with an ID from
// FirstCopy up. A copy that is being backfilled, or kept for salvage, therefore
// never touches the one that serves.
const FirstCopy keyspace.TableID = 1 << 20

// StreamTable is the local table in which a standby cell logs its streams.
const StreamTable = FirstCopy - 1

// StreamHeadSuffix ends the key of a stream's head in StreamTable. The stream's other rows hold entries.
const StreamHeadSuffix = "}head"

// JobsTable is the fleet's own table, which holds its jobs. No user's table can
// have the name. Its copies have IDs from FirstSystemCopy up, and streams of their own.
const (
	JobsTable                        = "(jobs)"
	FirstSystemCopy keyspace.TableID = 1 << 31
)

// IsSystem reports whether a local table is a copy of the fleet's own.
func IsSystem(table keyspace.TableID) bool { return table >= FirstSystemCopy }

// A Copy is where one cell keeps a span. The halves of a split span share it.
type Copy struct {
	Cell  string           `json:"cell"`
	Table keyspace.TableID `json:"table"`
}

// A Follower is a copy that a stream keeps up to date.
type Follower struct {
	Copy
	Stream StreamID `json:"stream"`

	// Backfill says that the copy started empty when the home was not. Otherwise the
	// two were equal when the epoch began.
	Backfill bool `json:"seed,omitempty"`

	// Added is the revision that began the backfill of a copy with Backfill. A home whose role is older has never had it.
	Added Revision `json:"added,omitempty"`

	// Replaces says that the span may have had another standby earlier in the epoch, which remote readers may have seen
	// further than this copy. Of the copies with Backfill, only the first of a new table is known not to.
	Replaces bool `json:"replaces,omitempty"`

	// HomeRanges is how many ranges the home had as the backfill began. See Holding.Ranges.
	HomeRanges int `json:"home_ranges,omitempty"`

	// Due says that an Incoming copy is about to replace a Standby in its own cell.
	Due bool `json:"due,omitempty"`

	// Candidacy is set for an Incoming copy that was added beside a Standby in another cell.
	Candidacy Candidacy `json:"candidacy,omitempty"`
}

// A Phase is what is happening to a span's home.
type Phase string

// Either of the last two ends in a new epoch, or is called off.
const (
	Serving Phase = "serving"
	Frozen  Phase = "frozen" // For a planned move: the home stops, and its followers catch up.
	Fenced  Phase = "fenced" // For a failover: nobody who knows of this renews the home's lease.
)

// A Span is a run of one table's positions, and the cells that hold it. Treat it
// as immutable.
type Span struct {
	ID       SpanID            `json:"id"`
	Table    string            `json:"table"`
	First    keyspace.Position `json:"first"`
	Last     keyspace.Position `json:"last"`
	Epoch    Epoch             `json:"epoch"`
	Revision Revision          `json:"revision"`
	Phase    Phase             `json:"phase"`
	Began    kv.Timestamp      `json:"began,omitempty"` // The epoch, on the directory's wall clock.

	Incarnation Incarnation `json:"incarnation,omitempty"` // Of its table.

	// Handover is the revision in which the last epoch was frozen, if this one began with a move. Every range of
	// the Home had that revision, and so had those of a Standby that is no Backfill.
	Handover Revision `json:"handover,omitempty"`

	// Inherited comes with a Handover, unless it is unknown. No write of an earlier epoch has a higher version, and all of this one's do.
	Inherited kv.Version `json:"inherited,omitempty"`

	// Emptied is the latest epoch that began with no keys, because an operator had given up the span's only copy. If an
	// earlier copy turns up after all, it is kept as a Stray.
	Emptied Epoch `json:"emptied,omitempty"`

	// LossEpoch is the latest epoch that began with anything but a move, and so may lack writes that had been acknowledged:
	// after a failover, an adoption, or the loss of the only copy. It is zero if there has been none. See kv.IfLossEpoch.
	LossEpoch Epoch `json:"loss_epoch,omitempty"`

	// Whole has the latest run of failovers that lost no write that had waited. Read it through WholeSince.
	Whole WholeFailovers `json:"whole,omitzero"`

	// Lossless lists the latest adoptions of a shard's home that lost nothing, by the old standby's word or the directory's.
	Lossless []Adoption `json:"lossless,omitempty"`

	// Overtaken is an epoch in which an incoming copy had writes that the home had lost. The home stays closed until the next.
	Overtaken Epoch `json:"overtaken,omitempty"`

	// HomeHad is a revision that every range of the Home is known to have had. It is set only while the span has lost the standby
	// of its epoch, or has EarlierKeepers. A range with an older role has gone back, and can no longer ask those what it lacks, so it stays closed.
	HomeHad Revision `json:"home_had,omitempty"`

	// StandbyLeaving says that the table's policy has no more place for the Standby, so no write may count on it. Disks with
	// the last record that names that standby then have every write that has waited for it.
	StandbyLeaving bool `json:"standby_leaving,omitempty"`

	// WentBackIn is the latest epoch that began from a copy which may lack writes of any age, or zero.
	WentBackIn Epoch `json:"went_back_in,omitempty"`

	// Uncounted is for a span that CountsUnits. It is the last revision that found that the span may have lost a write
	// which had waited, or zero once a repair has begun since. Its home is closed meanwhile, or it could free a unit twice.
	// UncountedBy is set if all that rests on one failover, which left a prefix. Its old home can still show that nothing was lost.
	Uncounted   Revision   `json:"uncounted,omitempty"`
	UncountedBy FailoverID `json:"uncounted_by,omitempty"`

	// Recounting says that the span was opened for a repair, and that no repair is known to have finished since. Only the marks
	// in its inventory's shards keep its units from being sold twice, so no new shard may begin.
	Recounting bool `json:"recounting,omitempty"`

	// GivenUp lists the latest incoming copies that were dropped in this epoch. Uncompared lists the latest followers, of any
	// epoch, that may have writes which their home had lost. A later home's cut-off says nothing about those.
	GivenUp    []keyspace.TableID `json:"given_up,omitempty"`
	Uncompared []keyspace.TableID `json:"uncompared,omitempty"`

	// These two are only for a cell's own record of a copy that has lost its place. An Unproven copy may have writes that its
	// span's home lacks. With Overtook, it lacks only those that a failover dropped. See Unplaced and Strands.
	Unproven bool `json:"unproven,omitempty"`
	Overtook bool `json:"overtook,omitempty"`

	// Unwitnessed is an epoch that began with an adoption, and that two cells are not yet known to have stored. See AwaitsWitness.
	Unwitnessed Epoch `json:"unwitnessed,omitempty"`

	// Unshared is an epoch that began with an adoption, and that no second cell is known to have stored. See NeedsDirectory.
	Unshared Epoch `json:"unshared,omitempty"`

	// HomeBehind says that a span of jobs is Frozen because its home has lost changes that its standby has, or one of its
	// KeptJobCopies. That becomes the home as it is, and whatever the home has written since is dropped.
	HomeBehind bool `json:"home_behind,omitempty"`

	// AwaitsStandby says that a span of a table with a lag limit has no standby, and refuses writes until it has one. It is
	// cleared once an operator has given up the last cell that could hold one.
	AwaitsStandby bool `json:"awaits_standby,omitempty"`

	Home Copy `json:"home"`

	// Standby can be promoted at any moment. Incoming is being backfilled, to take
	// over as the standby or as the home. The home needs its Grantors for a write that waits,
	// and for its lease. So once Incoming is among those, is backfilled, and has MemberReport.CountedIn,
	// it can become the Standby without the home's knowing.
	Standby  *Follower `json:"standby,omitempty"`
	Incoming *Follower `json:"incoming,omitempty"`

	// A write that waits may count on the Keeper in place of the Standby. The OldKeeper no longer counts, but may have
	// acknowledged writes that the Standby lacks, until SpanReport.OldKeeperCovered.
	Keeper    *Keeper `json:"keeper,omitempty"`
	OldKeeper *Keeper `json:"old_keeper,omitempty"`

	// EarlierKeepers were the OldKeeper before, the oldest first, and go with it. The home's ranges no longer know of them, so no
	// failover can apply their logs or be whole meanwhile.
	EarlierKeepers []Keeper `json:"earlier_keepers,omitempty"`

	RetiredCopies []RetiredCopy `json:"remnants,omitempty"`
	RetiredLogs   []RetiredLog  `json:"retired_logs,omitempty"`

	// Holders gives, for the name of each cell that has a copy or a log, that cell's ID. A cell that is founded again under an
	// old name has none of the old one's data, so the name alone must never make it a home or a standby.
	Holders map[string]string `json:"holders,omitempty"`
}

// A RetiredCopy is a home that a failover replaced. It is kept, serving nobody,
// until an operator has dealt with the writes that were dropped.
type RetiredCopy struct {
	Copy
	Epoch   Epoch    `json:"epoch"`
	NewHome Follower `json:"heir"` // The standby that was promoted. It has no Stream if it was a Fallback.

	Failover FailoverID `json:"failover,omitempty"` // The one that replaced it. Zero if none did.

	// Stated is the watermark of NewHome on which that failover's cut-off and possible loss rest, or zero if they rest on none.
	// A new home that has less stays closed.
	Stated kv.Timestamp `json:"stated,omitempty"`

	// PriorLoss is the span's LossEpoch before that failover, or with ByAdoption before the adoption that retired this standby.
	// HomeWentBack says that the copy's cell was known to be on old disks at that failover, so that the copy may lack writes
	// which were dropped. Only the spans of inventories record the last two.
	PriorLoss    Epoch `json:"prior_loss,omitempty"`
	ByAdoption   bool  `json:"by_adoption,omitempty"`
	HomeWentBack bool  `json:"home_went_back,omitempty"`

	Unread UnreadLogs `json:"unread,omitzero"` // With ByAdoption. See Adoption.

	// Fence is the revision that fenced the span, if that failover counted on NewHome to have all that it had confirmed. A new
	// home that cannot show that stays closed too. See Verification.
	Fence Revision `json:"fence,omitempty"`

	// Keepers are those of the epoch that failed, the older first. The new home applies the tail of each one's log before
	// it opens. They are dropped as the Cut is recorded, or become RetiredLogs if it is Uncertain.
	Keepers []Keeper `json:"keepers,omitempty"`

	// The writes after Cut were dropped. Until the new home has reported it, any
	// write that the retired copy never saw copied may have been.
	Cut      kv.Timestamp `json:"cut"`
	CutKnown bool         `json:"cut_known"`

	BoundaryEntries []BoundaryEntry `json:"straddles,omitempty"`

	// StreamedTo is where the standby's own stream was cut, if a keeper's tail took it further. Otherwise it is zero.
	StreamedTo kv.Timestamp `json:"streamed_to,omitempty"`

	// Inherited is the span's in the epoch that failed, if NewHome took part in that move. It then has those writes, whatever the Cut.
	Inherited kv.Version `json:"inherited,omitempty"`

	// NewHomeBegan bounds the versions that the new home had when it took over. It comes with the Cut, and is zero if unknown.
	NewHomeBegan kv.Version `json:"new_home_began,omitempty"`

	// Uncertain says that the new home's copy had a gap, or could not be checked for one. Its Cut is then zero, so writes
	// that were kept lie beyond it too.
	Uncertain bool `json:"uncertain,omitempty"`

	// Doubted says that the span has gone on from older data since the copy was retired. The Cut then no longer shows what the home
	// has, so a salvage compares the rows from before it too. Read it through Span.Doubts.
	Doubted bool `json:"doubted,omitempty"`

	// DoubtKnown says that Doubted is kept up to date. Folder formats 6 and 7 have neither field.
	DoubtKnown bool `json:"doubt_known,omitempty"`

	// A Stray was the home in a history that the directory forgot or gave up, and has no new home.
	// All that it wrote was dropped. A copy that a failover replaced becomes one too, and keeps its new home and its Cut,
	// if it is restored to before it had that new home. In either case a salvage reads its rows, and not its backlog.
	Stray bool `json:"stray,omitempty"`

	// Streamed says that a Stray was restored to when it had a follower that has since been replaced. It kept no
	// tombstones, and its backlog lacks whatever deletes that follower has copied.
	Streamed bool `json:"streamed,omitempty"`

	// Ahead says that the copy was a follower, and had writes that its home lost. It has no new home and no Cut. Those
	// writes are among its rows within the BoundaryEntries. There, From is the first version that the home may have lost, and
	// the home's versions beyond At were written after it went back.
	Ahead bool `json:"ahead,omitempty"`

	// Overtook says that an Ahead copy was an incoming one, and may have had more than the standby that a failover promoted.
	// Unless it is Doubted, the home lacks only its writes within the BoundaryEntries.
	Overtook bool `json:"overtook,omitempty"`

	// Unchecked is set if the copy is a standby that was replaced, and nobody knows yet whether it
	// is really Ahead. It is the stream that the copy followed, whose receiver can tell how far it had come.
	Unchecked StreamID `json:"unchecked,omitempty"`

	// FirstWrites name the leaders in the History. The check tells which of them the copy had seen.
	FirstWrites []kv.Version `json:"first_writes,omitempty"`

	// History has the home's entries that an Unchecked copy had not acknowledged. It is Ahead if it has any others.
	History History `json:"history,omitempty"`

	// Certain says that an Unchecked copy may have writes that the span lacks even if its home had them all. Only a
	// failover's cut-off can then free it.
	Certain bool `json:"certain,omitempty"`

	// Provisional says that an Unchecked copy awaits its home's FinalFigure. Its BoundaryEntries cover all that it could have.
	Provisional bool `json:"provisional,omitempty"`

	// Fallback says that the copy was the span's last standby, and that there has been none since. It has every write that
	// waited for a standby, and a failover can still promote it. A span has at most one.
	Fallback bool `json:"fallback,omitempty"`

	// Whole says that the span has since been given up, and has started again empty. Its home lacks every row of this
	// copy, whatever the Cut and the BoundaryEntries say.
	Whole bool `json:"whole,omitempty"`
}

// Checked returns an Unchecked retired copy as it is kept, with no proof against its being ahead. Unseen is from SpanReport.Unseen.
// Its BoundaryEntries then begin where the copy is last known to have agreed with its home.
func (r RetiredCopy) Checked(unseen kv.Version) RetiredCopy {
	agreed := r.History.Agreed()
	r.History = nil
	r.Unchecked = 0
	r.FirstWrites = nil
	r.Certain, r.Provisional = false, false
	r.BoundaryEntries = slices.Clone(r.BoundaryEntries)
	for i, s := range r.BoundaryEntries {
		r.BoundaryEntries[i].Unseen = min(cmp.Or(s.Unseen, unseen), cmp.Or(unseen, s.Unseen))
		if agreed < s.From {
			r.BoundaryEntries[i].From = agreed + 1
		}
	}
	return r
}

// A BoundaryEntry is an entry that lies beyond a cut while its first writes do not:
// an entry is stamped after its writes. Within its positions, the versions from
// From on are beyond the cut too.
type BoundaryEntry struct {
	First keyspace.Position `json:"first"`
	Last  keyspace.Position `json:"last"`
	From  kv.Version        `json:"from"`
	At    kv.Timestamp      `json:"at"`

	// Unseen is for an Ahead retired copy. It is the home's first version that the copy may never have been sent, or zero. That
	// is usually the first write of a leader that the copy does not know of. A version from there up to At shows no delete.
	Unseen kv.Version `json:"unseen,omitempty"`
}

// IsUncompared reports whether an Ahead retired copy was never compared with its home at a position, and is only presumed
// to be ahead there.
func (s BoundaryEntry) IsUncompared(p keyspace.Position) bool {
	return s.First <= p && p <= s.Last && s.From == 1 && s.At == 0
}

// ShowsDelete reports whether the copy of an Ahead retired copy is known to have had a version that its home still has at a
// position. If the copy lacks that key, it has deleted it.
func (s BoundaryEntry) ShowsDelete(p keyspace.Position, version kv.Version) bool {
	return s.First <= p && p <= s.Last && version <= s.At && (s.Unseen == 0 || version < s.Unseen)
}

// A Cut is what a new home reports for a RetiredCopy's fields.
type Cut struct {
	At              kv.Timestamp    `json:"at"`
	BoundaryEntries []BoundaryEntry `json:"straddles,omitempty"`
	Uncertain       bool            `json:"uncertain,omitempty"`
	NewHomeBegan    kv.Version      `json:"new_home_began,omitempty"`
	Streamed        kv.Timestamp    `json:"streamed,omitempty"` // See RetiredCopy.StreamedTo.
}

// WithCut returns a retired copy with the cut that its new home has reported.
func (r RetiredCopy) WithCut(c Cut) RetiredCopy {
	r.Cut, r.BoundaryEntries, r.Uncertain, r.CutKnown = c.At, c.BoundaryEntries, c.Uncertain, true
	r.NewHomeBegan, r.StreamedTo = c.NewHomeBegan, c.Streamed
	return r
}

// Drops reports whether a write lies beyond the cut.
func (c Cut) Drops(p keyspace.Position, version kv.Version) bool {
	return version > c.At || slices.ContainsFunc(c.BoundaryEntries, func(s BoundaryEntry) bool { return s.First <= p && p <= s.Last && version >= s.From })
}

// KeepsAllUpTo reports whether no write of some version or an earlier one lies beyond the cut.
func (c Cut) KeepsAllUpTo(version kv.Version) bool {
	return version <= c.At && !slices.ContainsFunc(c.BoundaryEntries, func(s BoundaryEntry) bool { return version >= s.From })
}

// AwaitsWitness reports whether the home has been adopted, and must stay closed until two cells have stored that.
func (s Span) AwaitsWitness() bool { return s.Unwitnessed != 0 && s.Unwitnessed == s.Epoch }

// NeedsDirectory reports whether the home needs a lease even with no follower, which only the directory can then grant. A
// restored directory could forget its adoption, and promote the standby that it had before.
func (s Span) NeedsDirectory() bool { return s.Unshared != 0 && s.Unshared == s.Epoch }

// System reports whether the span is of the fleet's own table.
func (s Span) System() bool { return s.Table == JobsTable }

// OfUsers leaves out the spans that are System, as operators expect in a count or a list.
func OfUsers(spans []Span) []Span { return slices.DeleteFunc(slices.Clone(spans), Span.System) }

// Bounds returns the span's positions in one of its copies.
func (s Span) Bounds(c Copy) keyspace.Bounds {
	return keyspace.Bounds{Table: c.Table, First: s.First, Last: s.Last}
}

// Followers returns the standby and the incoming copy, where there are any.
func (s Span) Followers() (followers []Follower) {
	for _, f := range []*Follower{s.Standby, s.Incoming} {
		if f != nil {
			followers = append(followers, *f)
		}
	}
	return followers
}

// Relieved reports whether the standby's copy must serve no more reads. All that is said of a
// standby is said of its cell, so the old copy stops before anybody speaks for the new one.
func (s Span) Relieved() bool { return s.Incoming != nil && s.Incoming.Due }

// Copies returns every copy that must be kept.
func (s Span) Copies() []Copy {
	copies := []Copy{s.Home}
	for _, f := range s.Followers() {
		copies = append(copies, f.Copy)
	}
	for _, r := range s.RetiredCopies {
		copies = append(copies, r.Copy)
	}
	return copies
}

// Disowns reports whether the span's copies under a cell's name belong to another cell of that name.
func (s Span) Disowns(name, cellID string) bool {
	holder, named := s.Holders[name]
	return named && holder != cellID
}

func (s Span) overlaps(other Span) bool {
	return s.Table == other.Table && s.First <= other.Last && other.First <= s.Last
}
