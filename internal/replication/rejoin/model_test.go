//go:build !race

package rejoin

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// This file searches every state of a small model of one range for a way to elect a leader that lacks a committed entry.
// The decision to rejoin is the real Inquiry's. The model stands in for Raft, the host and the controller.
//
// It has only committed entries: writes, and the two steps of a swap. Any step may involve any subset of the nodes, which
// covers every cut. An inquiry gets all its answers at one moment. So the model says nothing of terms, late messages,
// splits or progress. The simulation covers those.

var modelSize = flag.String("model", "4,2,2", "the model's nodes, entries and bad disks")

// A rule is a set of things that the host does.
type rule int

const (
	allShowMaps      rule = 1 << iota // Every testimony reports the node's map.
	obeysConfirmed                    // It creates, drops and becomes whole only by a confirmed map.
	newDisksConfirm                   // A new disk's word counts only once its map is confirmed.
	swapsWait                         // The old voters leave only once the map names the new.
	snapshotsAreWeak                  // See Testimony.Refilled.
	restartsConfirm                   // No restarted node's word counts until its map is confirmed.

	seals            // One node may stop in a planned way. See Seal.
	sealsEarly       // It runs on after it has made the seal, as it must if a seal is to cover a crash.
	anyWitnessWillDo // The witnesses that are silent are struck off.
	witnessesForget  // They do not say who has asked before.

	sharedMemory  // One node keeps its seal in shared memory, up to date, so that it covers a crash. See journal/6340.
	imagesAtRest  // Its whole machine, with that memory, may be saved between two processes and put back.
	imagesRunning // It may be saved while a process runs. When it is put back, that process dies before anybody hears it.
	imagesResume  // That process may also go on.

	standingWord       // An operator promises to restore no disk for a while. See WordHolder.
	savesWordEarly     // A node saves the word although it has yet to catch up.
	damageKeepsWord    // A node that finds its disk damaged leaves the word there.
	restoresOnWithdraw // The operator restores disks once the word is withdrawn.
	ownClockWillDo     // A node goes by its own clock.
	clocksGoBack       // Any number of the cell's clocks may be wrong, and not only one.
	asksOtherCells     // The cell is in a fleet, where some other cell that answers has the right time.

	fiveVoters        // The range begins with five, and not three.
	rejoinsWithoutOne // A replica goes on once all other voters but one have answered.
	commitsWithoutOne // An entry needs all voters but one.

	forGroup = allShowMaps | obeysConfirmed | swapsWait | snapshotsAreWeak
	forRange = forGroup | newDisksConfirm | restartsConfirm
)

// An assumption limits the bad disks, until they have caught up, to f in each of some sets of voters.
type assumption int

const (
	presentVoters     assumption = iota // Only the present voters count.
	exceptWipedFormer                   // Every generation counts, but not a disk that was wiped after it had left.
	everyGeneration                     // Every generation counts.
	wipedTogether                       // Any number are wiped, before one of them has rejoined.
)

func TestModel(t *testing.T) {
	for _, c := range []struct {
		name       string
		rule       rule
		assumption assumption
		safe       bool
	}{
		{"without maps, one bad disk at a time is too many", 0, everyGeneration, false},
		{"the metadata range is safe if every generation counts", forGroup, everyGeneration, true},
		{"the metadata range is not safe from a wiped former voter", forGroup, exceptWipedFormer, false},
		{"a range is safe if only its present voters count", forRange, presentVoters, true},
		{"but not if only new disks confirm their maps", forRange &^ restartsConfirm, presentVoters, false},
		{"nor if swaps do not wait for the map", forRange &^ swapsWait, presentVoters, false},
		{"a range waits if most of its disks are wiped", forRange, wipedTogether, true},
		{"but not if it obeys any map", forRange &^ obeysConfirmed, wipedTogether, false},
		{"nor if a snapshot passes for a disk", forRange &^ snapshotsAreWeak, wipedTogether, false},
		{"a range is safe with seals", forRange | seals, presentVoters, true},
		{"and so is the metadata range", forGroup | seals, everyGeneration, true},
		{"but not if a running node has one", forRange | seals | sealsEarly, everyGeneration, false},
		{"nor if any of its witnesses will do", forRange | seals | anyWitnessWillDo, everyGeneration, false},
		{"nor if they forget who has asked", forRange | seals | witnessesForget, everyGeneration, false},
		{"a seal in shared memory covers a crash", forRange | sharedMemory, presentVoters, true},
		{"even if an idle machine is put back with it", forRange | sharedMemory | imagesAtRest, presentVoters, true},
		{"but not if a running one is", forRange | sharedMemory | imagesRunning, everyGeneration, false},
		{"which does no harm without shared memory", forRange | seals | imagesRunning, presentVoters, true},
		{"unless the old process goes on", forRange | imagesRunning | imagesResume, everyGeneration, false},
		{"a range is safe with a standing word", forRange | standingWord, presentVoters, true},
		{"as is the metadata range", forGroup | standingWord, everyGeneration, true},
		{"but not if a node saves the word early", forRange | standingWord | savesWordEarly, everyGeneration, false},
		{"nor if a damaged disk keeps the word", forRange | standingWord | damageKeepsWord, everyGeneration, false},
		{"nor if a withdrawn word permits a restore", forRange | standingWord | restoresOnWithdraw, everyGeneration, false},
		{"nor if one clock can prolong the word", forRange | standingWord | ownClockWillDo, everyGeneration, false},
		{"nor if most clocks go back into the word", forRange | standingWord | clocksGoBack, everyGeneration, false},
		{"unless another cell knows that the word has ended", forRange | standingWord | clocksGoBack | asksOtherCells, presentVoters, true},
		{"four voters of five cannot do without the fifth", forGroup | fiveVoters | rejoinsWithoutOne, everyGeneration, false},
		{"unless every entry needs four", forGroup | fiveVoters | rejoinsWithoutOne | commitsWithoutOne, everyGeneration, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.safe && testing.Short() {
				t.Skip("a search that finds nothing visits over half a million states")
			}
			t.Parallel()
			m := &model{rule: c.rule, assumption: c.assumption, verdicts: map[hearing]int8{}}
			fmt.Sscanf(*modelSize, "%d,%d,%d", &m.nodes, &m.entries, &m.faults)
			if m.does(seals | sharedMemory | imagesRunning | standingWord) {
				m.nodes-- // So a move is searched only with -model, because it takes many minutes.
			}
			states, way := m.search()
			t.Logf("%s: %d states\n%s", c.name, states, strings.Join(way, "\n"))
			if safe := way == nil; safe != c.safe {
				t.Errorf("safe is %v", safe)
			}
		})
	}
}

type model struct {
	nodes, entries, faults int

	rule       rule
	assumption assumption
	verdicts   map[hearing]int8
}

func (m *model) does(r rule) bool { return m.rule&r != 0 }

type holding int8

const (
	blank holding = iota
	replica
	tombstone
)

// A map is named by the entry that made its generation. In this one the range has yet to have a leader.
const unstarted = -1

type node struct {
	holds holding
	at    int8 // The last entry of a replica, or the entry that made a tombstone.
	floor int8 // Zero unless it is beyond at.
	known int8 // Its map.
	flags nodeFlags
}

type nodeFlags uint8

const (
	mute      nodeFlags = 1 << iota
	unchecked           // It has nothing but a snapshot.
	confirmed           // The controller has confirmed the map to this process.
	whole
	bad
	sealed  // The process began with the disk that the seal describes.
	hasWord // The disk has the standing word.
	vouched // The process has acted on it.
)

func (n node) is(f nodeFlags) bool { return n.flags&f != 0 }
func (n node) sound() bool         { return n.holds == replica && !n.is(mute) && n.floor == 0 }

type set = uint8

func has(s set, n int) bool   { return s>>n&1 == 1 }
func majority(q, of set) bool { return 2*bits.OnesCount8(q&of) > bits.OnesCount8(of) }

// A config is joint if its two sets differ.
type config struct{ old, new set }

func (c config) all() set             { return c.old | c.new }
func (c config) quorum(q set) bool    { return majority(q, c.old) && majority(q, c.new) }
func (c config) outvoted(by set) bool { return majority(by, c.old) || majority(by, c.new) }

// A history has the voters after each entry. Entry 0 creates the range.
type history [6]config

// used returns the nodes that have ever been members.
func (h *history) used() (nodes set) {
	for _, c := range h {
		nodes |= c.all()
	}
	return nodes
}

// generation returns the entry that made the voters what they are at another.
func (h *history) generation(at int8) int8 {
	for at > 0 && h[at-1] == h[at] {
		at--
	}
	return max(at, 0)
}

// id returns the replica that a node has at an entry, or zero.
func (h *history) id(n int, at int8) cell.ReplicaID {
	if at = max(at, 0); !has(h[at].all(), n) {
		return 0
	}
	for at > 0 && has(h[at-1].all(), n) {
		at--
	}
	return cell.NewReplicaID(cell.Generation(at+1), cell.NodeID(n+1))
}

func (h *history) dropped(n int, id cell.ReplicaID, by int8) bool {
	return cell.Generation(by+1) > id.Added() && h.id(n, by) != id
}

func (h *history) rangeAt(at int8) *cell.Range {
	at = h.generation(at)
	r := &cell.Range{Generation: cell.Generation(at + 1)}
	for n := range 8 {
		role := cell.Voter
		if !has(h[at].old, n) {
			role = cell.Incoming
		} else if !has(h[at].new, n) {
			role = cell.Outgoing
		}
		if id := h.id(n, at); id != 0 {
			r.Replicas = append(r.Replicas, cell.Replica{ID: id, Role: role})
		}
	}
	return r
}

type state struct {
	history
	nodes  [5]node
	last   int8
	known  int8 // The controller's map.
	faults int8
	seal   seal
	image  image
	word   wordPhase
}

// A seal is the only one that any node makes. It has no witnesses until then.
type seal struct {
	node      int8
	witnesses set
	asked     set // The witnesses that have answered the node's present process.
	spoiled   set // Those that have answered another since the seal was made, or have restarted.
	at        int8
	live      bool // It is in shared memory, and its process still writes to it.
}

// restarted follows the start of a new process on a node.
func (s *seal) restarted(n int) {
	if s.spoiled |= s.witnesses & (1 << n); n == int(s.node) {
		s.spoiled, s.asked, s.live = s.spoiled|s.asked, 0, false
	}
}

// votes reports whether a node would vote for, or take entries from, a replica whose log ends at an entry.
func (s *state) votes(n int, at int8) bool {
	v := s.nodes[n]
	return v.holds == replica && !v.is(mute) && v.at <= at && v.floor <= at && s.id(n, v.at) == s.id(n, at)
}

func (m *model) those(test func(int) bool) (s set) {
	for n := range m.nodes {
		if test(n) {
			s |= 1 << n
		}
	}
	return s
}

func (m *model) electable(s *state, n int) bool {
	c := s.nodes[n]
	return c.sound() && s.history[c.at].quorum(m.those(func(v int) bool { return s.votes(v, c.at) }))
}

func (m *model) obeys(v node) bool { return v.is(confirmed) || !m.does(obeysConfirmed) }

func (m *model) awaits(h *history, n int, v node) cell.ReplicaID {
	if v.holds == replica || !v.is(whole) || !m.obeys(v) {
		return 0
	}
	return h.id(n, v.known)
}

// settle does what nodes do at once, and reports whether the state is within the assumption.
func (m *model) settle(s *state) bool {
	for n := range m.nodes {
		v := &s.nodes[n]
		if v.holds == replica && m.obeys(*v) && s.dropped(n, s.id(n, v.at), v.known) {
			v.holds, v.at, v.floor, v.flags = tombstone, v.known, 0, v.flags&^(mute|unchecked)
		}
		if !v.is(mute) {
			v.flags &^= sealed | vouched
		}
		if v.floor <= v.at {
			v.floor = 0
		}
		if m.obeys(*v) && (v.holds == replica || s.id(n, v.known) == 0) {
			v.flags |= whole
		}
		member := has(s.history[s.last].all(), n)
		if member && v.sound() && v.at == s.last || !member && v.holds != replica && v.known == s.generation(s.last) {
			v.flags &^= bad // It has caught up.
		}
	}
	if s.seal.asked &^= s.seal.spoiled; s.seal.live {
		s.seal.at = s.nodes[s.seal.node].at
	}
	bad, first := m.those(func(n int) bool { return s.nodes[n].is(bad) }), int8(0)
	if m.assumption == presentVoters {
		first = s.last
	}
	return m.assumption == wipedTogether || !slices.ContainsFunc(s.history[first:s.last+1], func(c config) bool { return c.outvoted(bad) })
}

// An attempt offers a next state, which is told by a format and two numbers.
type attempt func(next state, format string, a, b int)

func (m *model) successors(s state, yield attempt) {
	try := func(next state, format string, a, b int) {
		if m.settle(&next) {
			yield(next, format, a, b)
		}
	}
	m.commit(s, try)
	m.advanceWord(s, try)
	for n := range m.nodes {
		if !has(s.used(), n) {
			continue // Nobody asks a node that has never been a member.
		}
		m.learn(s, n, try)
		m.inquire(s, n, try)
		m.copy(s, n, try)
		m.restart(s, n, try)
		m.stop(s, n, try)
		m.crash(s, n, try)
		m.saveImage(s, n, try)
		m.restoreImage(s, n, try)
		m.useWord(s, n, try)
	}
	for next := s; next.known < s.last; {
		if next.known++; s.generation(next.known) == next.known {
			try(next, "the controller records the generation of entry %d%.0d", int(next.known), 0)
		}
	}
}

// commit has an elected leader commit a write or a step of a swap on some majority.
func (m *model) commit(s state, try attempt) {
	leaders := m.those(func(n int) bool { return s.nodes[n].at == s.last && m.electable(&s, n) })
	if int(s.last) == m.entries || leaders == 0 {
		return
	}
	now, used := s.history[s.last], s.used()
	choices := []config{now}
	if now.old != now.new && (!m.does(swapsWait) || s.known == s.generation(s.last)) {
		choices = append(choices, config{now.new, now.new})
	}
	for out := range m.nodes {
		for in := range min(m.nodes, bits.Len8(used)+1) { // Nodes that were never used are alike, and so are the first voters.
			if now.old == now.new && has(now.old, out) && !has(now.old, in) && (used != 0b111 || out == 0) {
				choices = append(choices, config{now.old, now.old&^(1<<out) | 1<<in})
			}
		}
	}
	following := m.those(func(n int) bool { return has(now.all(), n) && s.votes(n, s.last) })
	for _, c := range choices {
		for q := following; q > 0; q = (q - 1) & following {
			if !now.quorum(q) || m.does(commitsWithoutOne) && bits.OnesCount8(now.all()&^q) > 1 {
				continue
			}
			next, takers := s, q|c.all()&^now.all()
			next.last++
			next.history[next.last] = c
			for n := range m.nodes {
				if v := &next.nodes[n]; has(takers, n) {
					if v.holds, v.at, v.flags = replica, next.last, v.flags&^(mute|unchecked); !has(c.all(), n) {
						v.holds = tombstone
					}
				}
			}
			try(next, "an entry with voters %05b is committed on %05b", int(c.all()), int(takers))
		}
	}
}

// learn gives a node the controller's map. A peer's copy could only add reasons to wait, and is left out.
func (m *model) learn(s state, n int, try attempt) {
	next := s
	if next.nodes[n].known = s.known; m.does(obeysConfirmed | newDisksConfirm) {
		next.nodes[n].flags |= confirmed
	}
	try(next, "the controller gives n%d the map of entry %d", n, int(s.known))
	if v := &s.nodes[n]; v.holds == blank && v.known == unstarted && has(s.history[0].all(), n) && m.obeys(*v) {
		v.holds, v.flags = replica, v.flags|mute
		try(s, "n%d creates the range at entry %d", n, 0)
	}
}

// A hearing is all that an inquiry depends on.
type hearing struct {
	history
	nodes [5]node // Zero for those that are not heard.
	asker int8
	heard set
	seal  seal // Zero unless the asker has it.
}

const staysMute = -1

// inquire gives a replica the answers of each set of nodes in turn.
func (m *model) inquire(s state, n int, try attempt) {
	if s.nodes[n].holds != replica || s.nodes[n].sound() {
		return
	}
	others := s.used() &^ (1 << n)
	for heard := others; heard > 0; heard = (heard - 1) & others {
		h := hearing{history: s.history, asker: int8(n), heard: heard}
		if s.nodes[n].is(sealed) {
			h.seal = seal{witnesses: s.seal.witnesses, spoiled: s.seal.spoiled}
		}
		for w, v := range s.nodes {
			if v.flags &^= bad | hasWord; has(heard|1<<n, w) {
				h.nodes[w] = v
			}
		}
		floor, known := m.verdicts[h]
		if !known {
			floor = m.judge(h)
			m.verdicts[h] = floor
		}
		if next := s; floor != staysMute {
			next.nodes[n].flags &^= mute | unchecked
			next.nodes[n].floor = floor
			if n == int(s.seal.node) {
				next.seal.asked |= heard & s.seal.witnesses
			}
			try(next, "n%d rejoins on the word of %05b", n, int(heard))
		}
	}
}

func (m *model) testimony(h *hearing, n int) Testimony {
	v := h.nodes[n]
	t := Testimony{Term: 1, Sound: v.sound(), Awaits: m.awaits(&h.history, n, v), Refilled: v.is(unchecked)}
	if v.holds != blank {
		t.Range = h.rangeAt(v.at)
	}
	if v.holds == replica {
		t.Last = raftlog.Position{Term: 1, Index: uint64(v.at)}
	}
	if m.does(allShowMaps) {
		t.Mapped = h.rangeAt(v.known)
	}
	t.Unconfirmed = !v.is(confirmed) && (m.does(restartsConfirm) || m.does(newDisksConfirm) && !v.is(whole))
	return t
}

// judge returns the floor that the real Inquiry settles on.
func (m *model) judge(h hearing) int8 {
	asker := int(h.asker)
	own, self := m.testimony(&h, asker), h.id(asker, h.nodes[asker].at)
	q := Start(self, 0, 0, 0)
	if h.seal.witnesses != 0 {
		q.Unseal(m.sealOf(h, own), own)
	}
	if h.nodes[asker].is(vouched) || m.does(rejoinsWithoutOne) && bits.OnesCount8(h.history[0].all()&^h.heard) <= 2 {
		q.SetIntact()
	}
	for range 4 { // Enough rounds for unsound witnesses, and for a fence.
		question := q.Question()
		for n := range m.nodes {
			if t := m.testimony(&h, n); has(h.heard, n) {
				if t.Range != nil && t.Range.Dropped(self) {
					return staysMute
				}
				t.Nonce, t.Term = question.Nonce, max(t.Term, question.Fence)
				if t.Boot = sealedBoot; has(h.seal.spoiled, n) && !m.does(witnessesForget) {
					t.OtherAsker = sealedBoot + 1
				}
				q.Hear(cell.NodeID(n+1), t)
			}
		}
		if q.Judge(own, time.Hour); !q.Mute() {
			return int8(q.floor.Index)
		}
	}
	return staysMute
}

// sealedBoot is that of every process at the time of the seal.
const sealedBoot = 1

func (m *model) sealOf(h hearing, own Testimony) *Seal {
	s := &Seal{Boot: sealedBoot, Witnesses: map[cell.NodeID]cell.Boot{}, Replicas: map[cell.RangeID]SealedReplica{}}
	new(Inquiry).AddTo(s, own)
	for n := range m.nodes {
		if has(h.seal.witnesses, n) && (has(h.heard, n) || !m.does(anyWitnessWillDo)) {
			s.Witnesses[cell.NodeID(n+1)] = sealedBoot
		}
	}
	return s
}

// stop has a sound replica make a seal, with any nodes for its witnesses, and start again.
func (m *model) stop(s state, n int, try attempt) {
	if !m.does(seals) || s.seal.witnesses != 0 || !s.nodes[n].sound() {
		return
	}
	others := s.used() &^ (1 << n)
	for up := others; up > 0; up = (up - 1) & others {
		next := s
		if next.seal = (seal{node: int8(n), at: s.nodes[n].at, witnesses: up}); !m.does(sealsEarly) {
			next.nodes[n].flags = s.nodes[n].flags&^confirmed | mute | sealed
		}
		try(next, "n%d makes a seal with the witnesses %05b", n, int(up))
	}
}

// copy brings a node up to the log of any sound replica, which may be a leader that does not know that it was deposed.
func (m *model) copy(s state, n int, try attempt) {
	for from, l := range s.nodes {
		if from == n || !l.sound() || !has(s.history[l.at].all(), n) {
			continue
		}
		next, id := s, s.id(n, l.at)
		switch v := &next.nodes[n]; {
		case v.holds == replica && (v.is(mute) || v.at >= l.at || s.id(n, v.at) != id):
			continue
		case v.holds == replica:
			v.at = l.at
		case v.holds == tombstone && s.dropped(n, id, v.at), m.does(obeysConfirmed) && v.is(confirmed) && s.dropped(n, id, v.known):
			continue
		default:
			if v.holds, v.at, v.flags = replica, l.at, v.flags|mute; m.does(snapshotsAreWeak) && !v.is(whole) {
				v.flags |= unchecked
			}
		}
		try(next, "n%d is sent the log of n%d", n, from)
	}
}

// restart keeps a node's disk, or gives it an empty one, or any that it could have had. The oldest map is the worst.
func (m *model) restart(s state, n int, try attempt) {
	next := s
	v := &next.nodes[n]
	next.seal.restarted(n)
	if v.holds != replica { // A replica that restarts with its own disk could only add reasons to wait.
		v.flags &^= confirmed
		try(next, "n%d restarts%.0d", n, 0)
	}

	rejoined := m.those(func(w int) bool { v := s.nodes[w]; return v.is(bad) && v.holds == replica && !v.is(unchecked) })
	if next.faults++; int(next.faults) > m.faults || m.assumption == wipedTogether && rejoined != 0 {
		return
	}
	if *v = (node{flags: bad}); m.assumption == exceptWipedFormer && !has(s.history[s.last].all(), n) {
		v.flags = 0
	}
	try(next, "n%d is wiped%.0d", n, 0)
	if m.assumption == wipedTogether {
		v.known = unstarted
		try(next, "n%d is wiped, and gets a map in which the range has yet to start%.0d", n, 0)
		return
	}
	if s.word == wordStands || s.word == wordWithdrawn && !m.does(restoresOnWithdraw) {
		return
	}
	*v = node{flags: whole | bad}
	try(next, "n%d gets an old disk with no replica%.0d", n, 0)
	for at := range s.last + 1 {
		if s.id(n, at) != 0 {
			*v = node{holds: replica, at: at, flags: mute | whole | bad}
			if s.seal.witnesses != 0 && n == int(s.seal.node) && at == s.seal.at {
				v.flags |= sealed
			}
			try(next, "n%d gets an old disk that ends at entry %d", n, int(at))
			if v.flags |= hasWord; s.word != noWord {
				try(next, "n%d gets an old disk that ends at entry %d, and has the word", n, int(at))
			}
		}
	}
}

// search returns the number of states, and the shortest way to a leader that lacks a committed entry.
func (m *model) search() (int, []string) {
	first := state{history: history{{0b111, 0b111}}}
	if m.does(fiveVoters) {
		first.history[0], m.nodes = config{0b11111, 0b11111}, 5
	}
	for n := range m.nodes {
		if first.nodes[n] = (node{flags: whole}); m.does(obeysConfirmed | newDisksConfirm) {
			first.nodes[n].flags |= confirmed
		}
		if has(first.history[0].all(), n) {
			first.nodes[n].holds = replica
		}
	}
	states, parents, seen := []state{first}, []int32{0}, map[state]struct{}{first: {}}
	for i := 0; i < len(states); i++ {
		s := states[i]
		if stale := m.those(func(n int) bool { return s.nodes[n].at < s.last && m.electable(&s, n) }); stale != 0 {
			way := []string{fmt.Sprintf("n%d is elected, and lacks entry %d", bits.TrailingZeros8(stale), s.last)}
			for ; i > 0; i = int(parents[i]) {
				var step string
				m.successors(states[parents[i]], func(next state, format string, a, b int) {
					if next == states[i] && step == "" {
						step = fmt.Sprintf(format, a, b)
					}
				})
				way = append(way, step)
			}
			slices.Reverse(way)
			return len(states), way
		}
		m.successors(s, func(next state, _ string, _, _ int) {
			if _, known := seen[next]; !known {
				seen[next] = struct{}{}
				states, parents = append(states, next), append(parents, int32(i))
			}
		})
	}
	return len(states), nil
}
