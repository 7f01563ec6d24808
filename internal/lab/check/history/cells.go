package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

// The checks that need many cells.
const (
	OrderForked      Check = "order_forked"           // Two entries had one place in a list, or one had two.
	AppliedTwice     Check = "applied_twice"          // A list is longer than its entries.
	NotFenced        Check = "not_fenced"             // An old home answered a call that was sent after a new one had answered.
	WrongCell        Check = "wrong_cell"             // A pinned call was answered elsewhere, or a home read by a standby.
	NotAPrefix       Check = "not_a_prefix"           // A standby or a new home had a later write without an earlier one.
	WentBackward     Check = "remote_went_backward"   // A remote read lacked what an earlier one had shown.
	LagUnderstated   Check = "lag_understated"        // A standby lacked a write that was older than a lag that was stated.
	LagLimitIgnored  Check = "lag_limit_ignored"      // A reader or a table was served beyond its limit.
	CutOffBroken     Check = "cut_off_broken"         // A write was dropped that was said to be copied.
	LossUnderstated  Check = "loss_understated"       // A failover lost more than it stated, or was allowed.
	WaitingWriteLost Check = "waiting_write_lost"     // A write that waited for the standby was dropped.
	DroppedReturned  Check = "dropped_write_returned" // A write that a failover had dropped came back.
	SalvageWrong     Check = "salvage_wrong"          // Salvage left out a dropped write, or listed one that was kept.
)

// CellCounts say how much the checks between cells rest on.
type CellCounts struct {
	Appends     int `json:"appends"`
	Waited      int `json:"waited"` // Appends that waited for the standby.
	RemoteReads int `json:"remote_reads"`
	Polls       int `json:"surveys"`
	Moves       int `json:"moves"`    // New epochs, summed over the lists.
	Dropped     int `json:"dropped"`  // Appends that somebody saw, and a failover dropped.
	Salvaged    int `json:"salvaged"` // Those of them that were found in a salvage.
}

func (c CellCounts) String() string {
	if c == (CellCounts{}) {
		return ""
	}
	return fmt.Sprintf("; %d appends (%d waited), %d remote reads, %d statuses, %d new epochs of lists, %d appends dropped, %d salvaged",
		c.Appends, c.Waited, c.RemoteReads, c.Polls, c.Moves, c.Dropped, c.Salvaged)
}

// ordinaryCalls leaves out the lists, and the tags that a failover may have set back,
// which takes a new epoch. All others must be linearizable, across planned moves too.
func (c *checker) ordinaryCalls() []Call {
	lastEpoch := map[string]uint64{}
	for i := range c.Calls {
		tag := c.Calls[i].tag()
		lastEpoch[tag] = max(lastEpoch[tag], c.Calls[i].Epoch)
	}
	exposed, lastFailover := map[string]bool{}, c.lastFailovers()
	for i := range c.Calls {
		if call := &c.Calls[i]; call.settled() && call.Sent < lastFailover[call.Cell] && call.Epoch < lastEpoch[call.tag()] {
			exposed[call.tag()] = true
		}
	}
	maps.Copy(exposed, c.exposedThroughRedis(lastEpoch))
	return slices.DeleteFunc(slices.Clone(c.Calls), func(call Call) bool { return call.onList() || exposed[call.tag()] })
}

// exposedThroughRedis returns the tags in which a failover may have dropped a write that the Redis listener
// acknowledged or showed. A Redis answer names no cell and no epoch. It is safe from a failover only if it was sent
// after the last one, or after another answer had come from the tag's last epoch.
func (c *checker) exposedThroughRedis(lastEpoch map[string]uint64) map[string]bool {
	lastEpochSeen := map[string]time.Duration{}
	for i := range c.Calls {
		call := &c.Calls[i]
		if tag := call.tag(); call.settled() && call.Epoch == lastEpoch[tag] {
			lastEpochSeen[tag] = min(cmp.Or(lastEpochSeen[tag], forever), call.Returned)
		}
	}
	exposed, failoversOver := map[string]bool{}, c.failoversOver()
	for i := range c.Calls {
		call := &c.Calls[i]
		if call.Via != Redis || call.Outcome == Refused {
			continue
		}
		if tag := call.tag(); lastEpoch[tag] > 1 && call.Sent < min(failoversOver, lastEpochSeen[tag]) {
			exposed[tag] = true
		}
	}
	return exposed
}

// failoversOver returns the time by which the failovers of all cells were over, or zero if there were none.
func (c *checker) failoversOver() time.Duration {
	return slices.Max(append(inOrder(c.lastFailovers()), 0))
}

// lastFailovers returns the time by which each cell's failovers were over.
func (c *checker) lastFailovers() map[string]time.Duration {
	last := map[string]time.Duration{}
	for _, f := range c.Failovers {
		if f.Outcome != Refused && !f.Request.DryRun {
			last[f.Request.Cell] = max(last[f.Request.Cell], c.endOf(f))
		}
	}
	for _, cell := range c.failedByOthers() {
		last[cell] = forever
	}
	return last
}

// checkCells judges the lists.
func (c *checker) checkCells() ([]Loss, []LagSample) {
	lists := c.readLists()
	if len(lists) == 0 {
		return nil, nil
	}
	for _, l := range lists {
		c.checkOrder(l)
		c.checkRealTime(l)
		c.checkFence(l)
		c.gatherClaims(l)
		c.checkListInBackups(l)
	}
	c.checkPolls()
	lags := c.checkRemoteReads(lists)
	losses := c.checkLosses(lists)
	if c.counts.Cells.Polls = len(c.Polls); c.counts.Cells.Appends == 0 || c.counts.Cells.RemoteReads == 0 {
		c.found.Add(NoProgress, "%d appends and %d remote reads succeeded", c.counts.Cells.Appends, c.counts.Cells.RemoteReads)
	}
	return losses, lags
}

const forever = time.Duration(math.MaxInt64)

// A mark is a level that was known to have been reached by some time.
type mark struct {
	at    time.Duration
	level int64
	by    fmt.Stringer
}

// marks answer: what is the highest level that was known before a time? Add them
// all first.
type marks struct {
	all    []mark
	summed bool
}

func (m *marks) add(at time.Duration, level int64, by fmt.Stringer) {
	m.all = append(m.all, mark{at, level, by})
}

func (m *marks) before(t time.Duration) mark {
	if !m.summed {
		m.sum()
	}
	if i := sort.Search(len(m.all), func(i int) bool { return m.all[i].at >= t }); i > 0 {
		return m.all[i-1]
	}
	return mark{level: math.MinInt64}
}

func (m *marks) sum() {
	slices.SortStableFunc(m.all, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	rising := m.all[:0]
	for _, next := range m.all {
		if len(rising) == 0 || next.level > rising[len(rising)-1].level {
			rising = append(rising, next)
		}
	}
	m.all, m.summed = rising, true
}

// at returns a map's value for a key, which it makes if need be.
func at[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}

func inOrder[K cmp.Ordered, V any](m map[K]V) (values []V) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}
