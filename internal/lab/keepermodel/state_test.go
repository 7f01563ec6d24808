package keepermodel

const (
	cells      = 4
	maxRecords = 10
)

// A clock counts writes, and write n has the clock n. A writeSet has a bit for each.
type (
	clock    = uint8
	writeSet = uint8
)

func upTo(c clock) writeSet { return 1<<c - 1 }

// A ref names a copy or a log. The zero ref is none.
type ref struct{ id, cell uint8 }

// The places of a home's followers.
const (
	standby = iota
	incoming
	keeper
	oldKeeper // It no longer counts, but may have writes that the standby lacks.
	places
)

func isLog(place int) bool { return place >= keeper }

// A record is one decision of the directory. Its index in state.records is its revision.
type record struct {
	epoch     uint8
	home      ref
	followers [places]ref
	tails     [2]ref // The last epoch's keepers, until the new home has read them.
	retired   bool   // The tails are only kept for a salvage.
	fallback  ref    // A standby that an adoption has set aside.
	fellBack  bool   // The epoch began with the promotion of such a copy.
	candidate bool   // The keeper confirms nothing, and no failover reads it.
	fenced    bool
	frozen    bool
}

// A store is a copy of the rows, or a keeper's log.
type store struct {
	id         uint8
	writes     writeSet
	floor      clock // A log has the entries after this.
	through    clock
	complete   bool // A copy has been backfilled.
	cold       bool // Its cell has restarted, perhaps on old disks, and it has not caught up with its home since.
	wentBack   bool // Its home has shown that it lost what it had confirmed.
	unverified bool // A new log has yet to reach its home, so it cannot be told from one that has gone back.
}

// A follower is what a home knows of one.
type follower struct {
	start, copied clock
	lost          bool // The backlog has dropped entries that it needs.
	uncompared    bool // The home is cold, and waits for it.
}

// A role is what a copy has because it is a home.
type role struct {
	open      bool // It has read its tails, and has not been retired.
	revision  uint8
	followers [places]follower
	floor     clock // Of the backlog.
	changed   clock // The last write before the keeper was changed.
	read      uint8 // The tails that it has applied.
}

// A disk is what a restore brings back.
type disk struct {
	revision uint8
	rows     store
	role     role
	logs     [2]store // By the parity of the epoch.
}

// A message is a pull's answer or a confirmation that has been held up.
type message struct {
	follower     ref
	home         uint8 // Its cell.
	confirmation bool
	writes       writeSet
	floor, to    clock
}

// A budget counts what has been used of each bound.
type budget struct{ decisions, writes, delays, overflows, restores uint8 }

type state struct {
	records [maxRecords]record
	disks   [cells]disk
	image   disk
	imageOf uint8 // One more than the cell whose disks were copied.
	delayed message
	used    budget
	lastID  uint8

	expired uint8    // Nobody holds a lease for this epoch or an earlier one.
	polled  [2]clock // The ends of the logs before the leases ran out. Only a wrong variant uses them.

	// Only the invariants read these.
	acknowledged  writeSet
	ofEpoch       writeSet    // Those written in the latest epoch.
	excused       writeSet    // An operator was told that they might be dropped.
	before        [4]writeSet // What the home had when it took each write.
	gap           bool        // An overflowing backlog has dropped an entry that neither a copy nor a keeper had.
	erased        bool        // A log has been dropped, with an acknowledged write that neither the home nor the standby had.
	countedAtOnce bool        // A keeper was named with no standby, and so was never a candidate.
}

func (s *state) latest() *record     { return &s.records[s.used.decisions] }
func (s *state) known(c int) *record { return &s.records[s.disks[c].revision] }

// held returns the store that a ref names, or nil if its cell does not have it.
func (s *state) held(r ref) *store {
	d := &s.disks[r.cell]
	for _, st := range [...]*store{&d.rows, &d.logs[0], &d.logs[1]} {
		if r.id != 0 && st.id == r.id {
			return st
		}
	}
	return nil
}

func (r *record) placeOf(f ref) int {
	for place, other := range r.followers {
		if f.id != 0 && other == f {
			return place
		}
	}
	return -1
}

func (r *record) has(place int) bool { return r.followers[place].id != 0 }

// Each field of a variant breaks one rule of the design. The zero variant is the design.
type variant struct {
	keeperNeverCounts  bool
	noTail             bool
	tailAsPolled       bool
	keeperStartsNow    bool
	dropUnheard        bool
	dropUncopied       bool
	trimPastIncoming   bool
	trimWithBacklog    bool
	noGapCheck         bool
	noLeaseCheck       bool
	incomingCounts     bool
	compareStandbyOnly bool
	skipOldKeeper      bool
	trustColdKeeper    bool
	trustColdStandby   bool
	moveOnKeepersWord  bool
	moveWhileCold      bool
	adoptionDropsLogs  bool
	freeUnreadTails    bool
	fallbackTakesTail  bool
	fallbackIsWhole    bool
	noCandidates       bool
	candidateConfirms  bool
	countUnverified    bool
	dropCountedKeeper  bool
}

type world struct {
	variant
	bounds budget

	moves, adoptions, candidates bool // Each makes the search several times as large.
}
