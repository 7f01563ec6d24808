package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cellstone/checker/internal/history"
)

type stream struct{ home, standby string }

// horizons returns, for each stream, the times up to which status said that its standby had everything.
func (c *checker) horizons() map[stream]*frontier[history.Time] {
	all := map[stream]*frontier[history.Time]{}
	for _, s := range c.Statuses {
		for _, st := range s.Streams {
			if st.Lag != nil {
				entry(all, stream{st.Home, st.Standby}).add(s.End, int64(s.Begin-history.Millis(*st.Lag)), s.Begin)
			}
		}
	}
	return all
}

// missing returns the first to be acknowledged of a client's (or with -1, anyone's) writes above a version, in an epoch.
func (l *ledger) missing() func(epoch uint64, client int, version int64) *history.Call {
	type group struct {
		epoch  uint64
		client int
	}
	acks, first := map[group][]*history.Call{}, map[group][]*history.Call{}
	for _, a := range l.acks {
		acks[group{a.Epoch, -1}] = append(acks[group{a.Epoch, -1}], a)
		if g := (group{a.Epoch, a.Client}); a.Protocol == history.Go && !a.Duplicate {
			acks[g] = append(acks[g], a)
		}
	}
	for g, list := range acks {
		slices.SortFunc(list, func(a, b *history.Call) int { return cmp.Compare(a.Version, b.Version) })
		first[g] = slices.Clone(list)
		for i := len(list) - 2; i >= 0; i-- {
			if first[g][i+1].End < first[g][i].End {
				first[g][i] = first[g][i+1]
			}
		}
	}
	return func(epoch uint64, client int, version int64) *history.Call {
		g := group{epoch, client}
		if i := sort.Search(len(acks[g]), func(i int) bool { return acks[g][i].Version > version }); i < len(acks[g]) {
			return first[g][i]
		}
		return nil
	}
}

// A remoteRead is an answer of a standby.
type remoteRead struct {
	*history.Call
	l       *ledger
	missing func(epoch uint64, client int, version int64) *history.Call
}

func (r remoteRead) stream() stream { return stream{r.l.homes[r.Epoch], r.Cell} }

func (c *checker) checkStandbys(all []*ledger) {
	var reads []remoteRead
	clients, worst := 0, history.Time(0)
	for _, l := range all {
		missing := l.missing()
		for _, call := range l.calls {
			clients = max(clients, call.Client+1)
			if call.Kind == history.Remote && call.Outcome == history.OK {
				reads, worst = append(reads, remoteRead{call, l, missing}), max(worst, call.Lag)
			}
		}
	}
	slices.SortStableFunc(reads, func(a, b remoteRead) int { return cmp.Compare(a.End, b.End) })
	c.fact("the highest lag in a remote read was %.1fs", worst.Seconds())
	c.checkReadsAdvance(reads)
	c.checkPrefixes(reads, clients)
	horizons := c.horizons()
	for _, r := range reads {
		c.checkStatedLag(r, entry(horizons, r.stream()))
	}
}

func (c *checker) checkReadsAdvance(reads []remoteRead) {
	type reader struct {
		key, client int
		epoch       uint64
	}
	seen := map[reader]*frontier[*history.Call]{}
	for _, r := range reads {
		mine := entry(seen, reader{r.Key, r.Client, r.Epoch})
		if s := mine.before(r.Begin); r.Protocol == history.Go && !c.expect("backward", r.Version >= s.value) {
			c.fail("backward", "%v after %v", r.Call, s.why)
		}
		mine.add(r.End, r.Version, r.Call)
	}
}

// checkStatedLag holds a read to its watermark, to its lag, and to the lags that status had given.
func (c *checker) checkStatedLag(r remoteRead, horizon *frontier[history.Time]) {
	if pos, ok := r.l.pos[r.Version]; ok && pos < len(r.l.Rows) {
		if a := r.l.acks[r.l.Rows[pos].Version]; a != nil && a.Epoch == r.Epoch && !a.Duplicate && !c.expect("watermark", a.Version > r.Watermark) {
			c.fail("watermark", "%v with watermark %d lacks %v", r.Call, r.Watermark, a)
		}
	}
	if a := r.missing(r.Epoch, -1, r.Version); a != nil {
		if r.Lag >= 0 && !c.expect("lag", a.End >= r.Begin-r.Lag) {
			c.fail("lag", "%v lacks %v", r.Call, a)
		}
		if c.LagLimit > 0 {
			c.checkLagLimit(r.l, r.Call, a)
		}
		if s := horizon.before(r.Begin); !c.expect("lag", int64(a.End) >= s.value || c.outdated(r.Cell, s.why, r.End)) {
			c.fail("lag", "%v lacks %v, though status at %v said that it had all up to %v", r.Call, a, s.why, history.Time(s.value))
		}
	}
}

func (c *checker) checkPrefixes(reads []remoteRead, clients int) {
	type writer struct {
		stream
		client int
	}
	shown := map[writer]*frontier[*history.Call]{}
	for _, r := range reads {
		st := r.stream()
		for client := range clients {
			if a := r.missing(r.Epoch, client, r.Version); a != nil {
				if s := entry(shown, writer{st, client}).before(r.Begin); !c.expect("prefix", int64(a.End) >= s.value ||
					c.setbackOf(r.Cell, s.why.Begin, r.End) != nil) {
					c.fail("prefix", "%v lacks %v, though the standby had shown %v", r.Call, a, s.why)
				}
			}
		}
		if b := r.l.acks[r.Version]; b != nil && b.Epoch == r.Epoch && !b.Duplicate {
			entry(shown, writer{st, b.Client}).add(r.End, int64(b.Begin), b)
		}
	}
}

// checkLagLimit looks at the last write that a home took before a remote read that lacked an older one.
func (c *checker) checkLagLimit(l *ledger, read, lacked *history.Call) {
	const slack = 2 * history.Second // A standby confirms a write before it shows it.
	i := sort.Search(len(l.calls), func(i int) bool { return l.calls[i].End >= read.Begin })
	for _, w := range slices.Backward(l.calls[:i]) {
		if w.Kind == history.Write && w.Outcome == history.OK && !w.Duplicate && w.Epoch == read.Epoch {
			if !c.expect("lag-limit", w.Begin < lacked.End+c.LagLimit+slack) {
				c.fail("lag-limit", "%v was taken, though %v lacks %v", w, read, lacked)
			}
			return
		}
	}
}
