package restoremodel

import "math/bits"

// A party is a cell or the directory.
type party int8

const (
	cellA party = iota
	cellB
	cellC
	cellE // D would read as the directory.
	directory
	parties

	nobody party = -1
)

func (p party) String() string { return [...]string{"A", "B", "C", "E", "the directory"}[p] }

// A set holds parties, or writes.
type set uint8

func setOf(members ...party) (s set) {
	for _, p := range members {
		s |= 1 << p
	}
	return s
}

func (s set) has(p party) bool { return s&(1<<p) != 0 }
func (s set) size() int        { return bits.OnesCount8(uint8(s)) }

// A rank numbers the directory's decisions in the order in which they were made. The later record wins any merge, as eras
// and revisions see to in the product.
type rank uint8

// maxRecords leaves room for the first record, four decisions, and the two that a recovery may take.
const maxRecords = 7

// A copyID tells a cell's present copy of the span from one that it held earlier.
type copyID uint8

type phase uint8

const (
	serving phase = iota
	frozen        // For a move.
	fenced        // For a failover.
)

// A record is the fleet's map after one decision.
type record struct {
	epoch    rank // The decision that began it.
	handover rank // The freeze, if the epoch began with a move.
	phase    phase

	home, standby         party
	homeCopy, standbyCopy copyID

	members set // The cells that have been admitted, and have not been retired.
	failed  set
	retired set
}

func (r record) standbyFailed() bool { return r.standby != nobody && r.failed.has(r.standby) }

// A word counts the starts and ends of an operator's standing words. No disk is put back while one stands.
type word uint8

// lastWord allows for two of them.
const lastWord word = 3

func (w word) stands() bool { return w%2 == 1 }

// A disk is what a restore puts back.
type disk struct {
	rank rank // Of the latest record that the party has stored.
	era  uint8

	// For a cell.
	copy     copyID
	writes   set
	verified rank // The freeze in which this copy had every write.
	word     word // The last under which its ranges were open.

	// For the directory, and for its present era. Confirmed cells have reported, or were vouched for. Excused ones were
	// failed over.
	confirmed, excused set

	vouched set // Only the variants of a vouch use this.
}

// A memory is what any restart erases.
type memory struct {
	// For a cell.
	warm      bool // Others have confirmed its record.
	open      bool // Its span manager has let its ranges serve.
	witnesses set  // The cells that have confirmed its record so far.
	lease     rank // One more than the epoch for which it holds a lease, or zero.

	// For the directory.
	waited     bool // The leases on the fenced span have run out.
	fenceAcked set  // Only the variant witnessesAskedOnce uses this.
}

// An assignment is a span manager's order to its ranges to serve. A pause can hold it up for any time.
type assignment uint8

const (
	noAssignment assignment = iota
	currentAssignment
	staleAssignment // The ranges have restarted since it was made.
)

type machine struct {
	disk   disk
	memory memory

	backup     disk
	backedUp   bool
	struck     bool // It has been restored, or destroyed.
	stopped    bool // An operator has forgotten it, and it has not reached the directory since.
	assignment assignment
}

// A state is the whole fleet at one moment. It holds no pointers, so it can be copied and compared.
type state struct {
	records [maxRecords]record
	of      [parties]machine

	// How much of the scenario's budget has been used.
	decided   rank
	written   uint8
	powerCuts uint8
	eras      uint8
	word      word

	// What clients have seen. Only the invariants read these.
	owed     set  // The acknowledged writes that the home or its standby still holds.
	answered rank // The latest epoch in which a home could answer, while any disk knows of it.
}

// known returns the record that a party has stored.
func (s *state) known(p party) record { return s.records[s.of[p].disk.rank] }

// writesIn returns the writes in the copy that a record names in a cell.
func (s *state) writesIn(c party, r record) set {
	d := s.of[c].disk
	if c == r.home && d.copy == r.homeCopy || c == r.standby && d.copy == r.standbyCopy {
		return d.writes
	}
	return 0
}

// fill stores writes in the copy that a record names in a cell.
func (s *state) fill(c party, r record, writes set) {
	d := &s.of[c].disk
	d.writes, d.copy = writes, r.standbyCopy
	if c == r.home {
		d.copy = r.homeCopy
	}
}

// A scenario says where a search starts, and how much may happen in it.
type scenario struct {
	start start

	restored, destroyed set // Each of these may be struck once, at any moment.

	decisions rank // A move or a failover takes two.
	powerCuts uint8

	pauses        bool // A's span manager may pause while it assigns.
	failsStandbys bool // An operator may fail the standby's cell over, or adopt a home.
	forgets       bool // An operator may forget a failed cell that has stopped. It may return.
	excuses       bool // A cold directory may fail over a live cell, if that is the only one that it has not heard.
	vouches       bool // An operator may vouch for a live cell, as long as the directory has only lost power.
	vouchesAnyway bool // And even after it has been restored.
	givesWords    bool // An operator may give a standing word.

	off variant
}

// A start is the first record. In each, A is the home.
type start struct {
	name  string
	cells party // How many exist, whether or not they have joined.
	first record
}

// A variant is the design with one rule switched off. The empty one is the whole design.
type variant string

const (
	// Rule 1, for a cell.
	soleCopyUngated     variant = "a cold home with no standby serves"
	standbyConfirms     variant = "the standby alone confirms a cold home"
	coldWitnesses       variant = "cold cells confirm each other"
	cellsSkipFailed     variant = "a cold cell does not wait for a failed one"
	staleAssignmentOpen variant = "ranges take an assignment from before they restarted"
	noHandoverCheck     variant = "a new home that went back during the move stays open"

	// Rule 1, for the directory.
	coldDirectoryConfirms variant = "a cold directory confirms a cell"
	directorySkipsFailed  variant = "a cold directory does not wait for a failed cell"
	vouchOutlastsEra      variant = "a vouch lasts until its cell reports"
	excuseIsVouch         variant = "a failover counts as a vouch"
	retiredAwaited        variant = "a cold directory waits for a retired cell"

	// Rule 2.
	oneCellFence       variant = "only the standby stores a fence"
	witnessesAskedOnce variant = "a witness may restart after it has stored the fence"
	vouchIsWitness     variant = "a cell that was vouched for counts as storing a fence"
	retiredIsWitness   variant = "a retired cell counts as storing a fence"
	noAdmission        variant = "a cell joins before two earlier ones know of it"
	noReadmission      variant = "a retired cell returns before two others know of it"

	// Rule 3.
	noComparison        variant = "a cold home opens without asking its standby"
	failedStandbyWaived variant = "a cold home whose standby is failed opens in its epoch"
	wordOpensAnyHome    variant = "a standing word opens a home that has not been open under it"
	endedWordCounts     variant = "a standing word opens a home that was open under an earlier one"
	noAdoption          variant = "a cold home goes on waiting for a failed standby"
	adoptionAtFailover  variant = "a home is adopted only if it is cold when its standby is failed over"
)
