package inventorymodel

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/lab/statesearch"
)

const (
	shards       = 2
	cartsEach    = 2
	maxFailovers = 2
)

// A scenario bounds a search.
type scenario struct {
	stock, restocks int8
	grants, returns int8        // The highest running totals, for each shard.
	carts           [shards]int // How many ids each shard has.
	failovers       int8        // In all.

	holds       bool // Carts may be held first, and holds expire.
	cancels     bool // Orders, and ids that have no cart yet, may be canceled.
	counts      bool // A caller counts the stock, and may answer sold_out.
	archives    bool // The finished carts of shard 0 move to the archive.
	refunds     bool // An order's unit may be returned to the stock. The order stands.
	lateChanges bool // So it may, or the order may be canceled, once it is sealed or archived.
	oldCells    bool // A failed cell stays away for a while, and its copy is freed after a reopening.
	acceptLoss  bool // An operator may reopen a shard without its dropped writes.
	durable     bool // Shard 0 may be made durable, and plain again.

	mistake mistake
}

// A cartState only rises, so it stands for the cart's version too. It is also a bit's number in a cartStates.
type cartState = int8

const (
	absent cartState = iota
	held
	placed
	returned // Its unit is back in stock.
	ended    // Canceled or expired.

	sealed cartState = 8 // Added to the state of a finished cart: it may be copied to the archive.
)

// cartStates is a set.
type cartStates uint16

func (set cartStates) has(s cartState) bool { return set&(1<<s) != 0 }
func (set *cartStates) add(s cartState)     { *set |= 1 << s }

// homeRows are one copy of the item's rows at its home.
type homeRows struct {
	stocked, free      int8
	granted, reclaimed [shards]int8
}

// These index the rows of a shard that a reopening replays, one at a time.
const (
	rowFree = iota
	rowReceived
	rowReturned
	rowHorizon // No new cart may have an id that is dated this early. Cart c is dated c+1.
	rowCart    // The first cart's state. The others follow it.
	rowCount   = rowCart + cartsEach
)

// shardRows are one copy of a shard's rows.
type shardRows struct {
	row           [rowCount]int8
	settled, open int8
	replaying     bool
	durability    generation // A reopening does not replay it.
}

// A retiredCopy is what a failover leaves in the old cell.
type retiredCopy struct {
	row     [rowCount]int8
	dropped uint8 // A bit for each row in which the standby differed.
	away    bool  // The cell has not come back.
}

// A reopening is one attempt to reopen a shard.
type reopening struct {
	lossEpoch, settled int8  // As it found them. A lossEpoch of zero means that none is running.
	replayed           uint8 // A bit for each row that it has written.
}

// A shard is all the copies of one.
type shard struct {
	primary, standby shardRows
	lossEpoch        int8                      // How many failovers it has had.
	retired          [maxFailovers]retiredCopy // By the loss epoch that the failover ended.
	reopening        reopening

	generation, failedOverIn generation // The map's, now and at the last failover.
}

func (s *shard) isOpen() bool { return s.primary.open == s.lossEpoch }

type state struct {
	home, homeStandby       homeRows
	shard                   [shards]shard
	archive, archiveStandby [cartsEach]cartState // For the carts of shard 0.
	failovers               int8

	told  told
	count count

	// For the checker: the carts that a shopper was told are placed, and has not canceled.
	acknowledged [shards][cartsEach]bool
	refunded     [cartsEach]cartState // The last return or cancel that was shown in shard 0, in a scenario with durable.
}

// told is what the answers so far may have said to any caller.
type told struct {
	granted, returned [shards]int8          // The highest totals. Any lower total may have been told too.
	mayCopy           [cartsEach]cartStates // What may be written to the archive.
	archived          [cartsEach]cartStates // What the archive has acknowledged.

	// What a caller may have read in the archive, if the cart's row has been absent ever since that caller read the shard.
	foundArchived [cartsEach]cartStates

	// These are used only with a mistake.
	forgotten [shards]int8 // The grants up to this total will never be delivered again.
	everHeld  [shards][cartsEach]bool
}

// noteAnswers tells callers all that a write with wait_remote could have answered by now.
func (sc *scenario) noteAnswers(st *state) {
	home := waitedFor(&st.home, &st.homeStandby, sc.mistake == grantWithoutStandby)
	for s := range st.shard {
		sh := &st.shard[s]
		st.told.granted[s] = max(st.told.granted[s], home.granted[s])
		if rows := waitedFor(&sh.primary, &sh.standby, sc.mistake == returnWithoutStandby); rows.open == sh.lossEpoch {
			st.told.returned[s] = max(st.told.returned[s], rows.row[rowReturned])
		}
	}
	if sc.archives {
		sc.noteArchiveAnswers(st)
	}
	if sc.durable {
		sc.noteConfirmedCarts(st)
	}
}

// waitedFor returns the copy that a write has reached when it is answered.
func waitedFor[Rows any](primary, standby *Rows, skipsWait bool) *Rows {
	if skipsWait {
		return primary
	}
	return standby
}

// mayFailOver spends one of the scenario's failovers, if any is left.
func (sc *scenario) mayFailOver(st *state) bool {
	if st.failovers == sc.failovers {
		return false
	}
	st.failovers++
	return true
}

type steps []statesearch.Step[state]

// add lists a step. It must leave a state as it is if it cannot happen there.
func (all *steps) add(name string, take func(*state)) {
	*all = append(*all, statesearch.Step[state]{Name: name, Take: take})
}

// addInShard lists a transaction on a shard's rows, which happens only while the shard is open.
func (all *steps) addInShard(s int, name string, take func(st *state, row *[rowCount]int8)) {
	all.add(fmt.Sprintf("shard %d %s", s, name), func(st *state) {
		if st.shard[s].isOpen() {
			take(st, &st.shard[s].primary.row)
		}
	})
}

func (sc *scenario) search() statesearch.Finding[violation] {
	var all steps
	sc.homeSteps(&all)
	for s := range shards {
		sc.grantSteps(&all, s)
		sc.returnSteps(&all, s)
		sc.failoverSteps(&all, s)
		sc.reopenSteps(&all, s)
		for c := range sc.carts[s] {
			sc.cartSteps(&all, s, c)
		}
	}
	if sc.archives {
		sc.archiveSteps(&all)
	}
	if sc.durable {
		sc.durabilitySteps(&all)
	}
	if sc.counts {
		sc.countSteps(&all)
	}
	home := homeRows{stocked: sc.stock, free: sc.stock}
	return statesearch.Model[state, violation]{
		First: state{home: home, homeStandby: home},
		Steps: all,
		AfterStep: func(before, after *state) {
			sc.noteAnswers(after)
			sc.noteChanges(before, after)
		},
		Check: sc.check,
	}.Search()
}
