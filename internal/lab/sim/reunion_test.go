package sim

import (
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// The nemesis's faults are short, and independent of each other. So a node that has missed a move soon hears of it, and
// a cut almost never has just the voters of a past generation on one side. These runs draw from faults that last: nodes
// are stranded while ranges move and split, the disks of present and former members are wiped or put back, and a
// reunion cuts off the voters of any generation that a range has had.

// TestReunionSeeds keeps to f bad disks in each generation of a range, but lets any former member be wiped.
func TestReunionSeeds(t *testing.T) { sweepReunions(t, everyGeneration) }

// TestWipedMajoritySeeds ends each such run by wiping most of a range's voters. It may then wait, but not be wrong.
func TestWipedMajoritySeeds(t *testing.T) { sweepReunions(t, wipedMajority) }

// An allowance says which disks may go bad.
type allowance int

const (
	everyGeneration allowance = iota
	wipedMajority
	presentVoters // As docs/promises/assumptions.md words it. The metadata range keeps to everyGeneration, since no rule can do better.
)

const (
	reunionSeeds = 24

	reunited     Happening = "the voters of a past generation met behind a cut"
	formerWiped  Happening = "a former voter's disk was wiped"
	formerOld    Happening = "a former voter's disk was put back"
	presentWiped Happening = "a member's disk was wiped"
	presentOld   Happening = "a member's disk was put back"
)

func sweepReunions(t *testing.T, allowed allowance) {
	if testing.Short() {
		t.Skip("each seed takes about a second")
	}
	wanted := Happenings{reunited, formerWiped, formerOld, presentWiped, presentOld, rangeSplit, votersSwapped, writeAcknowledged}
	run := func(seed uint64, trace io.Writer) Outcome {
		w := newWorld(seed, trace)
		nodes := pick(w.dice, 6, 7, 8, 9)
		settings := plainSettings(nodes, pick(w.dice, 3, 5, nodes))
		settings.clients, settings.logSize = 1, pick[int64](w.dice, 64<<10, 1<<20)
		return play(w, settings, func(s *site) { newReunions(s, allowed).run() })
	}
	sweep(t, run, seedsToRun(reunionSeeds), reunionSeeds, wanted)
}

type reunions struct {
	*site
	allowed    allowance
	meddler    *meddler
	client     *client
	stranded   []*machine
	remembered []cell.Range // The generations that those nodes were in.
	images     map[*machine][]*drive
	oldMaps    []*cell.Map // A new disk may get any of them, from a node that is as far behind.
	lapses     map[*machine]*lapse
}

// A lapse is a machine's latest loss of data.
type lapse struct {
	generations map[cell.RangeID]cell.Generation // At the time.
	harmless    map[cell.RangeID]bool            // It was wiped when it was no member.
	repaid      map[cell.RangeID]bool
}

func newReunions(s *site, allowed allowance) *reunions {
	return &reunions{
		site: s, allowed: allowed, meddler: newMeddler(s), client: s.clients.newClient(),
		images: map[*machine][]*drive{}, oldMaps: []*cell.Map{s.latest}, lapses: map[*machine]*lapse{},
	}
}

func (r *reunions) run() {
	if r.chance(0.25) {
		r.createWideTable()
		r.until(patience, func() bool { return len(r.latest.Tables) == 2 })
	}
	r.converge()
	r.wait(2 * time.Second) // The metadata range grows.
	r.converge()
	r.unguided = r.chance(0.8)
	r.clients.start()
	for range 4 {
		r.photograph()
		r.takeSteps(r.IntN(3))
		r.strand(r.anyFree())
		r.takeSteps(1 + r.IntN(6))
		r.reunite()
	}
	if r.allowed == wipedMajority {
		r.wipeMajority()
	}
	r.heal()
}

func (r *reunions) takeSteps(count int) {
	another := func() {
		if len(r.stranded) == 1 {
			r.strand(r.anyFree())
		}
	}
	for range count {
		pick(r.dice, r.vacate, r.vacate, r.vacate, r.vacate, r.meddler.meddle, r.split, r.restart, r.damageAnyone, another)()
		r.wait(r.around(ms, 500*ms))
	}
}

func (r *reunions) split() {
	if h := pick(r.dice, r.ranges.all[1:]...); r.meddler.splits > 0 {
		r.meddler.splits--
		r.meddler.split(h, r.meddler.usedPosition(h))
	}
}

func (r *reunions) photograph() {
	r.oldMaps = append(r.oldMaps, r.latest)
	for _, m := range r.machines {
		if m.forgetful == nil || m.forgetful.indexes != nil {
			r.images[m] = append(r.images[m], m.drive.image())
		}
	}
}

func (r *reunions) anyFree() *machine { return pick(r.dice, r.besides(r.stranded...)...) }

// strand keeps a node from learning anything until it is released. If it is paused while it leads, it wakes as a leader.
func (r *reunions) strand(m *machine) {
	r.photograph()
	for _, h := range r.ranges.all {
		if votesIn(h.Range, m) {
			r.remembered = append(r.remembered, h.Range)
		}
	}
	r.stranded = append(r.stranded, m)
	pick(r.dice, m.pause, m.pause, m.kill, m.cutPower, func() {})()
	r.network.isolate(m)
}

// release ends every cut, and wakes every node.
func (r *reunions) release() {
	r.network.reconnect(r.network.all)
	r.stranded, r.remembered = nil, nil
	r.wake(r.machines)
}

func (r *reunions) wake(machines []*machine) {
	for _, m := range machines {
		m.start()
		m.resume()
	}
}

func (r *reunions) restart() {
	m := r.anyFree()
	m.cutPower()
	m.start()
}

// vacate moves some or all ranges off a node, and gives up on those that do not move soon.
func (r *reunions) vacate() {
	leaving, share := r.anyMachine(), pick(r.dice, 0.5, 1, 1)
	if len(r.remembered) > 0 && r.chance(0.8) {
		leaving = r.machine(pick(r.dice, pick(r.dice, r.remembered...).Voters()...).Node())
	}
	orders := map[*history]cell.Order{}
	for _, h := range r.ranges.all {
		if voters := r.goal(h, leaving); voters != nil && r.chance(share) {
			orders[h] = cell.Order{Voters: voters}
		}
	}
	for deadline := r.now + 2*time.Second; len(orders) > 0 && r.now < deadline; r.wait(50 * ms) {
		for _, h := range r.ranges.all {
			if _, stays := h.ReplicaOn(leaving.id); !stays {
				delete(orders, h)
			} else if order, ok := orders[h]; ok {
				r.meddler.order(h, order)
			}
		}
	}
}

// goal returns a range's voters with one replaced, or nil if it has no such voter or nowhere to go.
func (r *reunions) goal(h *history, leaving *machine) []cell.NodeID {
	var voters []cell.NodeID
	for _, id := range h.With(cell.Voter, cell.Incoming) {
		voters = append(voters, id.Node())
	}
	i := slices.Index(voters, leaving.id)
	spares := r.those(func(spare *machine) bool {
		crowd := r.those(func(m *machine) bool {
			return m != leaving && m.domain == spare.domain && slices.Contains(voters, m.id)
		})
		return !slices.Contains(voters, spare.id) && !slices.Contains(r.stranded, spare) && len(crowd) < len(voters)/2
	})
	if i < 0 || len(spares) == 0 {
		return nil
	}
	voters[i] = pick(r.dice, spares...).id
	return voters
}

func (r *reunions) damageAnyone() {
	m := r.anyFree()
	r.damage(m, r.anyRange())
	m.start()
}

func (r *reunions) anyRange() *history { return pick(r.dice, r.ranges.all...) }

// damage wipes a disk or puts it back, if that is allowed. It is counted as what it is for one range.
func (r *reunions) damage(m *machine, h *history) bool {
	_, member := h.ReplicaOn(m.id)
	empty := r.chance(0.25) == member
	next := r.lapseNow(m, empty)
	if !r.allows(m, next) {
		return false
	}
	r.lapses[m] = next
	former := !member && slices.ContainsFunc(h.generations, func(g cell.Range) bool { return votesIn(g, m) })
	onEmpty, onOld := Happening(""), Happening("")
	if member {
		onEmpty, onOld = presentWiped, presentOld
	} else if former {
		onEmpty, onOld = formerWiped, formerOld
	}
	if empty {
		r.wipe(m)
		r.tally[onEmpty]++
	} else {
		images := r.images[m]
		m.restore(pick(r.dice, images[len(images)-1], pick(r.dice, images...)))
		r.tally[onOld]++
	}
	return true
}

func (r *reunions) wipe(m *machine) {
	if m.wipe(); r.chance(0.5) {
		m.drive.known = pick(r.dice, r.oldMaps...)
	}
}

func votesIn(g cell.Range, m *machine) bool {
	return slices.ContainsFunc(g.Voters(), func(id cell.ReplicaID) bool { return id.Node() == m.id })
}

func (r *reunions) lapseNow(m *machine, empty bool) *lapse {
	l := &lapse{map[cell.RangeID]cell.Generation{}, map[cell.RangeID]bool{}, map[cell.RangeID]bool{}}
	for _, h := range r.ranges.all {
		_, member := h.ReplicaOn(m.id)
		l.generations[h.ID], l.harmless[h.ID] = h.Generation, empty && !member && h.ID != cell.GroupRange
	}
	return l
}

// noteRepayments finds where bad disks have caught up. A member has if its log has, and any other node if its map has.
func (r *reunions) noteRepayments() {
	for _, m := range r.those(func(m *machine) bool { return r.lapses[m] != nil && m.up() && m.forgetful.indexes != nil }) {
		l, held := r.lapses[m], m.replicas()
		for _, h := range r.ranges.all {
			member, isMember := h.ReplicaOn(m.id)
			replica, holds := held[h.ID]
			own, _ := replica.Range.ReplicaOn(m.id)
			mapped, _ := m.drive.known.RangeAt(h.Bounds)
			_, listed := mapped.ReplicaOn(m.id)
			inStep := holds && own.ID == member.ID && replica.Leader != 0 && replica.Applied >= m.forgetful.indexes[h.ID]
			gone := !holds && !listed && mapped.ID == h.ID && mapped.Generation >= l.generations[h.ID]
			l.repaid[h.ID] = l.repaid[h.ID] || isMember && inStep || !isMember && gone
		}
	}
}

// allows reports whether one more lapse would keep every range within the allowance. Learners count as voters.
func (r *reunions) allows(m *machine, next *lapse) bool {
	r.noteRepayments()
	lapses := maps.Clone(r.lapses)
	lapses[m] = next
	for _, h := range r.ranges.all {
		bad := func(ids []cell.ReplicaID, present bool) (count int) {
			for _, id := range ids {
				if l := lapses[r.machine(id.Node())]; l != nil && !l.repaid[h.ID] && (present || !l.harmless[h.ID]) {
					count++
				}
			}
			return count
		}
		if bad(h.Members(), true) > (len(h.With(cell.Voter, cell.Outgoing))-1)/2 {
			return false
		}
		if r.allowed == presentVoters && h.ID != cell.GroupRange {
			continue
		}
		for _, g := range h.generations {
			if slices.ContainsFunc(g.Electorates(), func(voters []cell.ReplicaID) bool { return bad(voters, false) > max(1, len(voters)/2) }) {
				return false
			}
		}
	}
	return true
}

// reunite cuts off the voters of some generation, after damage to those of their disks that can take it.
func (r *reunions) reunite() {
	past := pick(r.dice, r.anyRange().generations...)
	outdated := slices.DeleteFunc(r.remembered, func(g cell.Range) bool { return g.Generation == r.ranges.byID[g.ID].Generation })
	if len(outdated) > 0 && r.chance(0.9) { // One that a stranded node remembers is the most likely to come back.
		past = pick(r.dice, outdated...)
	}
	h := r.ranges.byID[past.ID]
	side := r.those(func(m *machine) bool { return votesIn(past, m) || r.chance(0.05) })
	var damaged []*machine
	r.Shuffle(len(side), func(i, j int) { side[i], side[j] = side[j], side[i] })
	for _, m := range slices.Concat(side, side) {
		if !slices.Contains(r.stranded, m) && !slices.Contains(damaged, m) && r.chance(0.9) && r.damage(m, h) {
			if damaged = append(damaged, m); r.chance(0.3) { // It may have time to catch up, which allows the next.
				m.start()
				r.wait(r.around(100*ms, time.Second))
			}
		}
	}
	if past.Generation < h.Generation {
		r.note(reunited, nil)
	}
	r.network.reconnect(r.network.all)
	r.network.isolate(side...)
	r.Shuffle(len(side), func(i, j int) { side[i], side[j] = side[j], side[i] })
	for _, m := range side {
		r.wake([]*machine{m})
		r.wait(r.around(ms, 500*ms))
	}
	r.probe(h, side, r.around(300*ms, 2*time.Second))
	r.release()
	r.wait(r.around(100*ms, 2*time.Second))
}

// probe writes to a range at each of some nodes, and at its latest leader.
func (r *reunions) probe(h *history, side []*machine, length time.Duration) {
	for deadline := r.now + length; r.now < deadline; r.wait(100 * ms) {
		if h.ID == cell.GroupRange || h.leader == 0 {
			continue
		}
		family := r.clients.workload.within(h.Bounds)
		for _, m := range append(slices.Clip(side), r.machine(h.leader)) {
			r.clients.present(r.client.request(family, count(family)), m, func(kv.Result) {})
		}
	}
}

// wipeMajority ends the run, since the cell may now have to wait for an operator.
func (r *reunions) wipeMajority() {
	r.release()
	r.clients.running = false
	r.unguided = false
	r.converge()
	r.unguided = true
	r.photograph()
	for range r.IntN(3) {
		r.vacate()
	}
	h := pick(r.dice, r.ranges.all[1:]...)
	voters := r.those(func(m *machine) bool { return votesIn(h.Range, m) })
	r.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	laggards, victims := voters[:len(voters)/2], voters[len(voters)/2:]
	for _, m := range laggards {
		r.strand(m)
	}
	r.probe(h, nil, r.around(100*ms, 2*time.Second))
	for _, m := range victims {
		r.wipe(m)
	}
	r.network.reconnect(r.network.all)
	for _, m := range slices.Concat(victims, laggards) {
		r.wake([]*machine{m})
		r.wait(r.around(ms, 500*ms))
	}
	r.probe(h, voters, 4*time.Second)
	if err := r.clients.ledger.Check(); err != nil {
		r.failf("%v", err)
	}
	panic(stopped{})
}
