package directory

import (
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Two cells store a decision before it takes effect. A cold cell asks all the others in place of the directory, and a cold
// directory asks every cell, so each then hears of the decision whichever other party has gone back too. A move or a backfill
// involves two cells anyway. This file sees to a failover's fence, to an adoption, and to the entry of a new cell.
// See journal/3091-two-cells-store-a-fence-and-a-new-cell.md and journal/3175-two-cells-store-an-adoption.md.

const (
	CodeNoWitness = "no_witness" // A failover was refused, because too few cells could store its fence.
	CodeJoining   = "joining"    // The problem of a new cell whose entry too few cells can store, or whose shards cannot begin.
)

// witnessPatience allows for two rounds across a saturated link, or for one after a call to a hung machine has timed out. It
// is shorter than a lease, so a home whose failover is called off need not have stopped.
const witnessPatience = 2*actor.Timeout + askAgainAfter

// witnesses returns the cells whose storing of a decision counts. Every cold party is sure to learn of those.
func (l ledger) witnesses() (names []string) {
	for _, c := range l.Map.Cells {
		if c.Admitted() {
			names = append(names, c.Name)
		}
	}
	return names
}

// storeAtWitnesses reports whether there has been a moment at which enough witnesses held the present map together. It also
// returns those that have not stored it at all.
//
// One answer from each would not show that. The first witness could be restored, and be confirmed by cells that lack the
// map, before the second has stored it. So each is asked again, and counts only if the same run of its span manager answers.
func (d *Directory) storeAtWitnesses(t *actor.Task, enough int) (silent []string, stored bool) {
	names, held := d.record.Value.witnesses(), holdings{}
	done := func() bool { return held.mostAtOnce() >= enough }
	telling := t.Go(func(t *actor.Task) {
		actor.Each(t, names, func(t *actor.Task, name string) {
			for !done() {
				asked := t.Now()
				if run, stored := d.store(t, name); stored {
					held.note(name, run, asked, t.Now())
					t.Until(askAgainAfter, func() bool { return held.outdated(name) })
				} else {
					t.Sleep(askAgainAfter)
				}
			}
		})
	})
	defer telling.Stop()
	stored = t.Until(witnessPatience, done)
	return slices.DeleteFunc(names, func(name string) bool { _, answered := held[name]; return answered }), stored
}

// holdings say, for each witness that has answered, when it is known to have held a map.
type holdings map[string]holding

// A holding lasts from a run's first answer until it was last asked. So it is empty until that run has answered twice.
type holding struct {
	run         uint64
	from, until time.Duration
}

func (h holdings) note(name string, run uint64, asked, answered time.Duration) {
	if before, again := h[name]; again && before.run == run {
		h[name] = holding{run: run, from: before.from, until: asked}
	} else {
		h[name] = holding{run: run, from: answered, until: -1}
	}
}

// outdated reports whether a witness has yet to be asked since the first answer of some witness, which may be itself.
func (h holdings) outdated(name string) bool {
	for _, other := range h {
		if other.from > h[name].until {
			return true
		}
	}
	return false
}

func (h holdings) mostAtOnce() (most int) {
	for _, latest := range h {
		count := 0
		for _, other := range h {
			if other.from <= latest.from && latest.from <= other.until {
				count++
			}
		}
		most = max(most, count)
	}
	return most
}

// store sends a cell the map. It reports whether the cell has stored that one, or a later one, and which run of its span
// manager says so. A cell that knows of something else may have kept another record in place of the directory's.
func (d *Directory) store(t *actor.Task, cellName string) (run uint64, stored bool) {
	told := d.digest()
	r, err := d.tell(t, cellName, actor.Timeout)
	return r.Run, err == nil && d.history.IsNoOlder(r.Digest, told)
}

// needsWitness reports whether a fence or an adoption must wait until two cells have stored it. It need not in a fleet of two,
// where a cold cell always waits for the directory.
func (l ledger) needsWitness(othersStopped bool) bool {
	return !othersStopped && len(l.Map.Members()) > 2
}

// witnessFence returns nil once two cells have stored the map, unless a failover on these terms needs no witness.
func (d *Directory) witnessFence(t *actor.Task, othersStopped bool) error {
	if !d.record.Value.needsWitness(othersStopped) {
		return nil
	}
	silent, stored := d.storeAtWitnesses(t, 2)
	if stored {
		return nil
	}
	detail := "two cells must store a failover's fence, and fewer could"
	if len(silent) > 0 {
		detail += "; " + strings.Join(silent, ", ") + " did not answer"
	}
	return adminapi.Errorf(adminapi.Refused, CodeNoWitness, "%s", detail).
		Advise("Bring another cell back. Or, if at least one silent cell has really stopped and is not only cut off, add --others-stopped.")
}

// keepWitnessingAdoptions opens each adopted home once two cells have stored its new epoch.
func (d *Directory) keepWitnessingAdoptions(t *actor.Task) {
	for ; ; t.Sleep(askAgainAfter) {
		t.Until(actor.Forever, func() bool { return slices.ContainsFunc(d.Map().Spans, fleet.Span.AwaitsWitness) })
		adopted, era := d.record.Value.spans(fleet.Span.AwaitsWitness), d.Map().Era
		if _, stored := d.storeAtWitnesses(t, 2); !stored {
			continue
		}
		err := d.change(t, func(next *draft) error {
			for _, stored := range adopted {
				s, _ := next.Map.Span(stored.ID)
				if s.AwaitsWitness() && s.Epoch == stored.Epoch && s.Home == stored.Home && next.Map.Era == era && next.mayChange(s) {
					s.Unshared = 0
					next.openAdopted(s)
				}
			}
			return nil
		})
		if err != nil {
			return // The directory is deposed.
		}
	}
}

// lacksWitness reports whether an adoption in a cell waits for a second cell, while none answers.
func (d *Directory) lacksWitness(t *actor.Task, cellName string) bool {
	answers := func(name string) bool { return name != cellName && d.look(t).silence(name) < liveFor }
	waits := func(s fleet.Span) bool { return s.Home.Cell == cellName && s.AwaitsWitness() }
	return slices.ContainsFunc(d.Map().Spans, waits) && !slices.ContainsFunc(d.record.Value.witnesses(), answers)
}

func (d *draft) openAdopted(s fleet.Span) {
	s.Unwitnessed = 0
	d.amend(s, func(n *note) { n.OthersStopped = false })
	d.put(s, "opened after its adoption")
}

// releaseLastCell lets an adopted home do without the directory once every other cell has been forgotten.
func (d *draft) releaseLastCell(s fleet.Span) {
	if s.NeedsDirectory() && len(d.Map.Members()) == 1 {
		s.Unshared = 0
		d.put(s, "needs no lease, because no other cell is left")
	}
}

// noteOthersStopped applies what an operator has said in failing a cell over to the adoptions that wait, or that may follow.
func (d *draft) noteOthersStopped(othersStopped bool) {
	for _, s := range d.Map.Spans {
		d.amend(s, func(n *note) { n.OthersStopped = othersStopped && (n.Condemned || s.AwaitsWitness()) })
	}
}

// nextToAdmit returns a cell that is joining, and how many witnesses must store its entry. Cells are admitted one at a
// time, so only the first two of a fleet have fewer than two.
func (l ledger) nextToAdmit() (c fleet.Cell, enough int, found bool) {
	i := slices.IndexFunc(l.Map.Cells, func(c fleet.Cell) bool { return c.Joining })
	if i < 0 || !l.warm() {
		return c, 0, false
	}
	return l.Map.Cells[i], min(2, len(l.witnesses())), true
}

// keepAdmitting lets each joining cell hold copies, once the earlier cells have stored its entry.
func (d *Directory) keepAdmitting(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { _, _, found := d.record.Value.nextToAdmit(); return found })
		c, enough, _ := d.record.Value.nextToAdmit()
		era := d.Map().Era
		if _, stored := d.storeAtWitnesses(t, enough); !stored {
			continue
		}
		err := d.change(t, func(next *draft) error {
			if now, _, found := next.nextToAdmit(); found && now.CellID == c.CellID && next.Map.Era == era {
				next.endJoining(now)
			}
			return nil
		})
		if err != nil {
			return // The directory is deposed.
		}
	}
}

func (d *draft) endJoining(c fleet.Cell) {
	c.Joining = false
	d.putCell(c, "is admitted")
}

// joining reports whether a span has a copy in use in a cell that has yet to be admitted again. A move would rest on that
// cell as one of its two witnesses.
func (l ledger) joining(s fleet.Span) bool {
	joins := func(cellName string) bool { c, _ := l.Map.Cell(cellName); return c.Joining }
	return joins(s.Home.Cell) || slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return joins(f.Cell) })
}

// isAdmitting reports whether some cell is joining, and waits only for its turn.
func (d *draft) isAdmitting() bool {
	return slices.ContainsFunc(d.Map.Cells, func(c fleet.Cell) bool {
		_, heldUp := d.joiningProblem(c)
		return c.Joining && !heldUp
	})
}

// joiningProblem names the silent witnesses for which a cell's admission waits, if it does.
func (d *draft) joiningProblem(c fleet.Cell) (_ adminapi.Problem, waits bool) {
	witnesses := d.witnesses()
	silent := slices.DeleteFunc(slices.Clone(witnesses), func(name string) bool { return d.silence(name) < liveFor })
	if !c.Joining || len(witnesses)-len(silent) >= min(2, len(witnesses)) {
		return adminapi.Problem{}, false
	}
	const format = "%s is given no span until two earlier cells have stored that it joined, so it waits for %s; " +
		"if %s is gone for good, fail it over and run `cellstone cell forget %[3]s --accept-loss`"
	return problem(CodeJoining, format, c.Name, strings.Join(silent, " or "), silent[0]), true
}
