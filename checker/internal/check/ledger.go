package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cellstone/checker/internal/history"
)

// A ledger is one tag's calls, beside the order of writes that its rows give at the end.
type ledger struct {
	history.Ledger
	key      int
	calls    []*history.Call         // By End.
	sent     map[int64]*history.Call // The first call of each request.
	acks     map[int64]*history.Call // The first ok of each version.
	homes    map[uint64]string       // By epoch.
	pos      map[int64]int           // How many rows there were at a version that was kept.
	possible map[int64]bool          // By request: whether it may have been applied.
	stock    []int64                 // Before the first row, and after each.
	balanced bool                    // If not, it has no order to hold its answers to.
	dropped  []drop
	undone   []drop // By a setback of their home, with no failover.
}

// A drop is an acknowledged write that a failover did not keep.
type drop struct {
	*history.Call
	by   *failover
	heir string
}

func (l *ledger) kept(c *history.Call) bool { _, ok := l.pos[c.Version]; return ok }

// heir returns the home of the first epoch after this one that answered anything.
func (l *ledger) heir(epoch uint64) string {
	for e := epoch + 1; e < epoch+64; e++ {
		if l.homes[e] != "" {
			return l.homes[e]
		}
	}
	return ""
}

// excuse returns the failover that may have dropped what a home answered.
func (l *ledger) excuse(call *history.Call, failovers []*failover) *failover {
	i := sort.Search(len(l.calls), func(i int) bool { return l.calls[i].End > call.End })
	ended := history.Never // By when a later epoch had answered.
	for _, later := range l.calls[i:] {
		if later.Epoch > call.Epoch {
			ended = later.End
			break
		}
	}
	var found *failover
	for _, f := range failovers {
		if f.Cell != call.Cell || f.End < call.Begin || f.Begin > ended {
			continue
		}
		if slices.ContainsFunc(f.Streams, func(s history.Stream) bool { return s.Standby == l.heir(call.Epoch) }) {
			return f
		}
		found = f
	}
	return found
}

func (c *checker) checkLedger(key int, calls []*history.Call, failovers []*failover) *ledger {
	l := &ledger{Ledger: c.Ledgers[key], key: key, calls: calls, sent: map[int64]*history.Call{}, acks: map[int64]*history.Call{},
		homes: map[uint64]string{}, pos: map[int64]int{0: 0}, possible: map[int64]bool{}}
	c.findHomes(l)
	l.indexWrites()
	if c.checkBooks(l); l.balanced {
		c.checkRedis(l, c.withSetbacks(failovers))
	}
	l.calls = slices.DeleteFunc(slices.Clone(calls), func(call *history.Call) bool { return call.Protocol == history.Redis })
	differed := c.checkRetries(l, failovers)
	var atHome []*history.Call
	for _, call := range l.calls {
		if !call.Answered() {
			continue
		}
		if c.checkAnswer(l, call); call.Kind == history.Remote {
			c.checkShownIsKept(l, call)
		} else {
			c.checkKept(l, call, differed[call.ID], failovers)
			atHome = append(atHome, call)
		}
	}
	c.checkEpochs(atHome)
	c.checkFreshness(l, atHome)
	return l
}

func (c *checker) findHomes(l *ledger) {
	for _, call := range l.calls {
		if !call.Answered() || call.Kind == history.Remote || call.Protocol == history.Redis {
			continue
		}
		if l.homes[call.Epoch] == "" {
			l.homes[call.Epoch] = call.Cell
		}
		if !c.expect("fence", l.homes[call.Epoch] == call.Cell) {
			c.fail("fence", "%s is this epoch's home too: %v", l.homes[call.Epoch], call)
		}
	}
}

func (l *ledger) indexWrites() {
	for _, call := range l.calls {
		if call.Kind != history.Write && call.Kind != history.RedisWrite {
			continue
		}
		if first := l.sent[call.ID]; first == nil || call.Begin < first.Begin {
			l.sent[call.ID] = call
		}
		if call.Wrote() && l.acks[call.Version] == nil {
			l.acks[call.Version] = call
		}
		l.possible[call.ID] = l.possible[call.ID] || call.Outcome == history.OK || call.Outcome == history.Unknown
	}
}

// checkBooks replays the rows, and compares the result with the count and the stock.
func (c *checker) checkBooks(l *ledger) {
	l.stock = []int64{0}
	for i, row := range l.Rows {
		l.pos[row.Version] = i + 1
		if !c.expect("refused", l.possible[row.ID]) {
			c.fail("refused", "ledger %d has the row %d of %v", l.key, row.ID, l.sent[row.ID])
		}
		sent := cmp.Or(l.sent[row.ID], new(history.Call))
		if l.stock = append(l.stock, l.stock[i]+sent.Arg); !c.expect("books", l.stock[i+1] >= 0 || sent.Arg > 0) {
			c.fail("books", "ledger %d was oversold by %v", l.key, sent)
		}
	}
	rows := len(l.Rows)
	if l.balanced = l.Count == int64(rows) && l.Stock == l.stock[rows] && len(l.pos) == rows+1; !c.expect("books", l.balanced) {
		c.fail("books", "ledger %d has count %d and stock %d, but %d rows that add up to %d", l.key, l.Count, l.Stock, rows, l.stock[rows])
	}
}

// checkRetries returns the requests that were answered in two ways.
func (c *checker) checkRetries(l *ledger, failovers []*failover) (differed map[int64]bool) {
	answers, differed := map[int64]*history.Call{}, map[int64]bool{}
	for _, call := range l.calls {
		if call.Kind != history.Write || !call.Answered() {
			continue
		}
		if first := answers[call.ID]; first != nil {
			// A failover drops the request ids within the lag. A failed guard leaves no row to tell by.
			gone := call.Epoch > first.Epoch && (first.Outcome == history.Failed || !l.kept(first)) &&
				(l.excuse(first, failovers) != nil || c.setbackBehind(l, first) != nil)
			// Of two calls at once, the one that ends first may be the repeat.
			repeat := call.Duplicate || first.Duplicate && call.Begin < first.End
			if !c.expect("retry", sameAnswer(first, call) && repeat || gone) {
				c.fail("retry", "%v and then %v", first, call)
				differed[call.ID] = true
			}
		}
		answers[call.ID] = call
	}
	return differed
}

func sameAnswer(a, b *history.Call) bool {
	return a.Outcome == b.Outcome && a.Version == b.Version && a.Count == b.Count && a.Stock == b.Stock
}

// checkAnswer holds an answer to its guard, and to the rows up to its version.
func (c *checker) checkAnswer(l *ledger, call *history.Call) {
	if !c.expect("books", call.Stock >= 0 && (call.Outcome == history.OK || call.Stock+call.Arg < 0)) {
		c.fail("books", "the guard is wrong in %v", call)
	}
	pos, kept := l.pos[call.Version]
	if !kept || !l.balanced {
		return
	}
	fits := call.Stock == l.stock[pos] && (call.Outcome == history.Failed || call.Count == int64(pos))
	if pos > 0 {
		row := l.Rows[pos-1]
		fits = fits && (!call.Wrote() || row.ID == call.ID) && (l.sent[row.ID] == nil || l.sent[row.ID].Begin < call.End)
	}
	if !c.expect("order", fits) {
		c.fail("order", "%v, but that version is row %d with stock %d", call, pos, l.stock[pos])
	}
}

// checkShownIsKept looks at a remote read. If either end has gone back since the write, checkSetbacks or checkFailovers judges its loss.
func (c *checker) checkShownIsKept(l *ledger, call *history.Call) {
	written := history.Time(call.Version)
	back := c.setbackOf(l.homes[call.Epoch], written-history.DateError, written+history.DateError) != nil ||
		c.setbackOf(call.Cell, call.Begin, call.End) != nil
	if !c.expect("dropped-safe", l.kept(call) || !l.balanced || back) {
		c.fail("dropped-safe", "a standby showed what is not there at the end: %v", call)
	}
}

// checkKept demands that what a home answered is there at the end, or else puts it down to a failover or a setback.
func (c *checker) checkKept(l *ledger, call *history.Call, differed bool, failovers []*failover) {
	if c.expect("lost", l.kept(call)) || !l.balanced && (!call.Wrote() || differed) { // A row that was written twice hides its first version.
		return
	}
	f, heir, first := l.excuse(call, failovers), l.heir(call.Epoch), l.acks[call.Version] == call
	switch {
	case (f == nil || heir == call.Cell) && c.setbackBehind(l, call) != nil:
		if first {
			l.undone = append(l.undone, drop{Call: call})
		}
	case f == nil:
		c.fail("lost", "%v", call)
	case first:
		l.dropped = append(l.dropped, drop{call, f, heir})
	}
}

// checkEpochs demands that each epoch has one history, and is silent once a later one has answered.
func (c *checker) checkEpochs(answers []*history.Call) {
	type place struct {
		epoch uint64
		count int64
	}
	var epochs frontier[*history.Call]
	taken := map[place]*history.Call{}
	for _, call := range answers {
		if at := (place{call.Epoch, call.Count}); call.Wrote() && !call.Duplicate {
			if !c.expect("order", taken[at] == nil) {
				c.fail("order", "two writes in one place: %v and %v", taken[at], call)
			}
			taken[at] = call
		}
		if e := epochs.before(call.Begin); !c.expect("fence", int64(call.Epoch) >= e.value) {
			c.fail("fence", "%v after %v", call, e.why)
		}
		epochs.add(call.End, int64(call.Epoch), call)
	}
}

// checkFreshness demands that no answer is older than one that ended before it began.
func (c *checker) checkFreshness(l *ledger, answers []*history.Call) {
	var newest frontier[*history.Call]
	inEpoch := map[uint64]*frontier[*history.Call]{}
	for _, call := range answers {
		begin := call.Begin
		if call.Kind == history.Write { // A repeat may be answered as of any time since its request was first sent.
			begin = l.sent[call.ID].Begin
		}
		seen := newest.before(begin)
		if s := entry(inEpoch, call.Epoch).before(begin); s.value > seen.value {
			seen = s
		}
		if !c.expect("stale", call.Version > seen.value || call.Version == seen.value && !call.Wrote()) {
			c.fail("stale", "%v after %v", call, seen.why)
		}
		if inEpoch[call.Epoch].add(call.End, call.Version, call); l.kept(call) {
			newest.add(call.End, call.Version, call)
		}
	}
	for _, row := range l.Rows { // Writes that nobody heard back from have their place in time too.
		if sent := l.sent[row.ID]; sent != nil && l.acks[row.Version] == nil {
			if seen := newest.before(sent.Begin); !c.expect("stale", row.Version > seen.value) {
				c.fail("stale", "%v got version %d after %v", sent, row.Version, seen.why)
			}
		}
	}
}
