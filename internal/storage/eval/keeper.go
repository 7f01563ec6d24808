package eval

import (
	"math"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Keepers is what a home's range knows of its span's logs in other cells. A write that waits is answered once the standby or
// the Current keeper has it. Keepers are no followers: no lease, move or backup waits for one.
// See journal/6300-the-keepers-log.md.
type Keepers struct {
	Current, Old Keeper

	// Replaced is the backlog's last entry when the Old keeper stopped counting.
	Replaced kv.Timestamp

	// Gap bounds the entries that left the backlog while no other cell had them. It is zero once the standby has them.
	Gap kv.Timestamp

	// Fresh is a Time before which the standby or a keeper has all that the range wrote.
	Fresh kv.Timestamp
}

// A Keeper is one log.
type Keeper struct {
	Log    keyspace.TableID // Zero for none.
	Copied kv.Timestamp     // It has confirmed the entries up to this.
	Ahead  bool             // It has entries that the range has lost.
}

func (k *Keepers) list() [2]Keeper { return [2]Keeper{k.Current, k.Old} }

func (k *Keepers) any() bool { return k.Current.Log != 0 || k.Old.Log != 0 }

func (k *Keepers) ahead() bool { return k.Current.Ahead || k.Old.Ahead }

func (k *Keepers) find(log keyspace.TableID) *Keeper {
	switch log {
	case 0:
	case k.Current.Log:
		return &k.Current
	case k.Old.Log:
		return &k.Old
	}
	return nil
}

// oldMustHave returns the clock up to which a failover needs the Old keeper's entries. An earlier leader may have counted on
// more than Copied, and not have stored that. But the backlog kept all that follows Copied, so a successor that counts has it.
func (k *Keepers) oldMustHave() kv.Timestamp {
	if k.Current.Copied == 0 {
		return k.Replaced
	}
	return min(k.Old.Copied, k.Replaced)
}

// kept reports whether the range has a keeper that counts.
func (o *Backlog) kept() bool { return o.Keepers.Current.Log != 0 }

// logged reports whether the range keeps its entries for anybody.
func (o *Backlog) logged() bool { return o.followed() || o.kept() }

// keep sets the keepers. A new one begins at the backlog's floor, since the standby may lack all that follows.
func (o *Backlog) keep(current, old keyspace.TableID) {
	before, next := o.Keepers, Keepers{Current: Keeper{Log: current}, Old: Keeper{Log: old}}
	for _, k := range []*Keeper{&next.Current, &next.Old} {
		if known := before.find(k.Log); known != nil {
			*k = *known
		}
	}
	if old != 0 {
		if next.Replaced = o.Last; old == before.Old.Log {
			next.Replaced = before.Replaced
		}
	}
	switch {
	case current == 0:
	case before.Current.Log != 0:
		next.Gap, next.Fresh = before.Gap, before.Fresh
	case o.Floor > o.Start:
		next.Gap = o.Floor
	}
	o.Keepers = next
}

// standbyHas returns the clock up to which every copy that a failover could promote has the entries. An incoming copy
// counts too if it may become the standby without this range's knowing; see successor.go.
func (s *Span) standbyHas() kv.Timestamp {
	standby, incoming := &s.Backlog.Followers[0], &s.Backlog.Followers[1]
	if incoming.Copy == 0 || s.Role.HasCandidate || incoming.unanswered() {
		return standby.Copied
	}
	return min(standby.Copied, incoming.Copied)
}

// keeperMaySkip returns the clock up to which a log needs no entries. It is no later than the last entry, which any copy has
// passed before it becomes the standby.
func (s *Span) keeperMaySkip() kv.Timestamp {
	if !s.Backlog.Followers[0].Reported {
		return 0
	}
	return min(s.standbyHas(), s.Backlog.Last)
}

// keeperNeeds returns the clock after which the backlog must hold entries for the keeper. It may skip what the standby has,
// and an incoming copy holds the backlog itself.
func (o *Backlog) keeperNeeds() kv.Timestamp {
	if !o.kept() {
		return math.MaxInt64
	}
	return max(o.Keepers.Current.Copied, o.Keepers.Gap, o.Followers[0].Copied)
}

func (s *Span) hasGap() bool { return s.Backlog.Keepers.Gap > s.standbyHas() }

// keeperBoundsLoss reports whether a failover would keep all that the keeper has confirmed.
func (s *Span) keeperBoundsLoss() bool { return s.Backlog.kept() && !s.hasGap() }

// Confirmed reports whether the entries up to a clock are in another cell: in the standby, or in the keeper's log. After a gap,
// the keeper vouches only for later entries, so exact must say that the caller's write is in the very entry of that clock.
func (s *Span) Confirmed(clock kv.Timestamp, exact bool) bool {
	o := &s.Backlog
	if s.countsOnStandby() && s.standbyHas() >= clock {
		return true
	}
	return o.kept() && o.Keepers.Current.Copied >= clock && (!s.hasGap() || exact && clock > o.Keepers.Gap)
}

// coversOldKeeper reports whether the standby has every entry for which the range may have counted on its Old keeper.
func (s *Span) coversOldKeeper() bool {
	o := &s.Backlog
	return o.Keepers.Old.Log != 0 && o.protected() && s.standbyHas() >= o.Keepers.Replaced
}

// The flags of encoded Keepers.
const (
	_ = 1 << iota // Ignored.
	withKeeper
	keeperAhead
	withOldKeeper
	oldKeeperAhead
	keeperFlags = 1<<iota - 1
)

// appendKeepers writes some clocks as differences, because they are close to the backlog's last entry.
func appendKeepers(b []byte, o *Backlog) []byte {
	k := &o.Keepers
	b = codec.AppendUint(b, codec.Flag(k.Current.Log != 0, withKeeper)|codec.Flag(k.Current.Ahead, keeperAhead)|
		codec.Flag(k.Old.Log != 0, withOldKeeper)|codec.Flag(k.Old.Ahead, oldKeeperAhead))
	if k.Current.Log != 0 {
		b = codec.AppendInt(codec.AppendUint(b, k.Current.Log), k.Current.Copied-o.Last)
		b = codec.AppendInt(codec.AppendInt(b, k.Fresh-o.Last), k.Gap)
	}
	if k.Old.Log != 0 {
		b = codec.AppendInt(codec.AppendInt(codec.AppendUint(b, k.Old.Log), k.Old.Copied), k.Replaced)
	}
	return b
}

func readKeepers(r *codec.Reader, o *Backlog) (k Keepers) {
	flags := r.UintUpTo(keeperFlags)
	if flags&withKeeper != 0 {
		k.Current = Keeper{Log: readLogID(r), Copied: o.Last + kv.Timestamp(r.Int()), Ahead: flags&keeperAhead != 0}
		k.Fresh, k.Gap = o.Last+kv.Timestamp(r.Int()), kv.Timestamp(r.Int())
	}
	if flags&withOldKeeper != 0 {
		k.Old = Keeper{Log: readLogID(r), Copied: kv.Timestamp(r.Int()), Ahead: flags&oldKeeperAhead != 0}
		k.Replaced = kv.Timestamp(r.Int())
	}
	return k
}

// readLogID never returns zero, so that whatever is read can be written again.
func readLogID(r *codec.Reader) keyspace.TableID {
	return max(1, keyspace.TableID(r.UintUpTo(math.MaxUint32)))
}
