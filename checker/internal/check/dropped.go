package check

import (
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// checkFailovers holds what each failover dropped to what it stated.
func (c *checker) checkFailovers(all []*ledger, failovers []*failover) {
	horizons := c.horizons()
	for _, f := range failovers {
		for _, st := range f.Streams {
			cut := &cut{failover: f, stream: st, lastKept: map[int]*history.Call{}}
			cut.vouched = history.Time(entry(horizons, stream{st.Home, st.Standby}).before(f.Begin).value)
			cut.back, cut.adopted = c.adoptedAfter(f, st.Standby)
			for _, l := range all {
				if epoch := l.epochEndedBy(f); epoch != 0 && l.heir(epoch) == st.Standby {
					c.addToCut(cut, l, epoch)
				}
			}
			c.checkCut(cut)
		}
		c.checkSalvage(all, f, failovers)
	}
	for _, l := range all {
		for _, d := range l.dropped {
			if !c.expect("dropped-more", slices.ContainsFunc(d.by.Streams, func(s history.Stream) bool { return s.Standby == d.heir })) {
				c.fail("dropped-more", "%v went to %q, and the failover stated no such stream", d.Call, d.heir)
			}
		}
	}
}

// A cut is what a failover kept and dropped of one stream.
type cut struct {
	*failover
	stream  history.Stream
	vouched history.Time // Status had said that the standby had all up to then.
	back    *setback     // Of the standby, if the operator adopted it afterwards.
	adopted []string

	dropped  []*history.Call
	givenUp  []*history.Call       // What the adopted standby had lost by going back. A salvage must still list it.
	lastKept map[int]*history.Call // By client.
}

// epochEndedBy returns 0 if the ledger was not in the failed cell, or if --partial left it there.
func (l *ledger) epochEndedBy(f *failover) (epoch uint64) {
	for _, call := range l.calls {
		switch {
		case !call.Answered() || call.Kind == history.Remote || call.Cell != f.Cell:
		case call.Begin < f.End:
			epoch = max(epoch, call.Epoch)
		case f.partial && call.Epoch == epoch && !slices.ContainsFunc(l.dropped, func(d drop) bool { return d.by == f }):
			return 0
		}
	}
	return epoch
}

// addToCut adds a ledger's writes, and demands that none was dropped that the standby was said to have.
func (c *checker) addToCut(cut *cut, l *ledger, epoch uint64) {
	safe := new(history.Call) // The acknowledgment that vouched for the most.
	for _, a := range l.calls {
		if !a.Wrote() || a.Epoch != epoch {
			continue
		}
		if a.Lag >= 0 && a.Begin-a.Lag > safe.Begin-safe.Lag {
			safe = a
		}
		if b := cut.lastKept[a.Client]; l.kept(a) && a.Protocol == history.Go && !a.Duplicate && (b == nil || a.Begin > b.Begin) {
			cut.lastKept[a.Client] = a
		}
	}
	for _, d := range l.dropped {
		if d.by != cut.failover {
			continue
		}
		copiedBy := d.End + max(0, d.Lag) + history.DateError
		if c.rangeOf(l.key, cut.adopted) != "" && d.Version <= cut.stream.CutOff.UnixMicro() {
			if cut.givenUp = append(cut.givenUp, d.Call); !c.expect("dropped-more", copiedBy > cut.back.from) {
				c.fail("dropped-more", "%v is older than the disks that %s went back to", d.Call, cut.stream.Standby)
			}
			continue
		}
		cut.dropped = append(cut.dropped, d.Call)
		// No rule can keep a write at a standby whose disks are put back to before it. It must still be stated and listed.
		restored := c.setbackOf(cut.stream.Standby, d.Begin, copiedBy) != nil
		waited := d.Wait || c.TableWaits()
		if waited && c.adoptedInstead(cut.failover, cut.stream.Standby) {
			if !c.expect("dropped-safe", !cut.endsWhole) {
				c.fail("dropped-safe", "%v had waited, and status still called the failover whole after the adoption", d.Call)
			}
			continue
		}
		if !c.expect("dropped-safe", !waited || !cut.Whole) {
			c.fail("dropped-safe", "%v had waited, and the failover called itself whole", d.Call)
		}
		if !c.expect("dropped-safe", !waited && d.End >= safe.Begin-safe.Lag && d.End >= cut.vouched || restored) {
			c.fail("dropped-safe", "%v; status had vouched for all up to %v, and an acknowledgment was %v", d.Call, cut.vouched, safe)
		}
	}
}

// adoptedInstead reports whether a cell went back or a keeper was lost in mid failover, and the operator adopted the new home because the
// command had not succeeded. That gives up a keeper's log. A salvage must still list what is gone.
func (c *checker) adoptedInstead(f *failover, heir string) bool {
	i := slices.IndexFunc(c.Notes, func(n history.Note) bool {
		return n.Begin >= f.Begin && (n.Exit == 0 && strings.Contains(n.Command, "cell failover "+f.Cell) ||
			strings.Contains(n.Command, "cell adopt "+heir))
	})
	return i >= 0 && strings.Contains(c.Notes[i].Command, "cell adopt ") &&
		(slices.ContainsFunc(c.setbacks, func(s *setback) bool { return s.cell != f.Cell && s.at > f.Begin && s.at < c.Notes[i].Begin }) ||
			c.gaveUpLog(f, heir))
}

// gaveUpLog reports whether the scene says that the operator adopted a new home whose keeper was dead.
func (c *checker) gaveUpLog(f *failover, heir string) bool {
	return slices.ContainsFunc(c.Notes, func(n history.Note) bool {
		return n.Command == "echo giving up the log of "+f.Cell+" for "+heir && n.Begin > f.Begin
	})
}

func (c *checker) checkCut(cut *cut) {
	st := cut.stream
	first, last := history.Never, history.Time(0)
	for _, d := range cut.dropped {
		first, last = min(first, d.End), max(last, d.Begin)
		if !c.expect("dropped-more", d.Version > st.CutOff.UnixMicro()) { // A version is its cell's time, in microseconds.
			c.fail("dropped-more", "%v is before the cut-off %v", d, st.CutOff)
		}
		if !c.expect("cut-off", d.End > history.Time(st.CutOff.UnixMicro())-history.Second/10) {
			c.fail("cut-off", "%v was dropped, but the cut-off is %v", d, st.CutOff)
		}
	}
	for _, d := range slices.Concat(cut.dropped, cut.givenUp) {
		if b := cut.lastKept[d.Client]; b != nil && !d.Duplicate && !c.expect("dropped-hole", b.Begin < d.End) {
			c.fail("dropped-hole", "%v was dropped, but %v was kept", d, b)
		}
	}
	length, stated := max(0, last-first), history.Time(-history.Second)
	if st.PossibleLoss != nil {
		if stated = history.Millis(*st.PossibleLoss); !c.expect("dropped-more", length <= stated) {
			c.fail("dropped-more", "%s to %s lost %.3fs, but stated %.3fs", st.Home, st.Standby, length.Seconds(), stated.Seconds())
		}
	}
	c.fact("failover at %v, %s to %s: dropped %d acknowledged writes over %.1fs; stated %.1fs",
		cut.Begin, st.Home, st.Standby, len(cut.dropped), length.Seconds(), stated.Seconds())
}
