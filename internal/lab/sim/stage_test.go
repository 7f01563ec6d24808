package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// tellings is how many seeds each story is told with. They vary its timing.
const tellings = 8

// quickTellings is how many of those seeds `scripts/test quick` has time for.
const quickTellings = 2

// A stage is a settled cell with no load and no orders but a story's own, and
// one family of keys to watch. Every check of a seeded run is at work in it,
// and it ends the same way: healed, converged and read back.
type stage struct {
	*site
	client  *client
	meddler *meddler
	family  cellcheck.Family
	telling int // From zero. Stories use it to choose among their variants.
	choice  operatorsChoice
}

func tell(t *testing.T, settings settings, story func(*stage)) {
	usual := uint64(tellings)
	if testing.Short() {
		usual = quickTellings
	}
	tellSeeds(t, *firstSeed, seedsToRun(usual), settings, story)
}

func tellSeeds(t *testing.T, first, count uint64, settings settings, story func(*stage)) {
	t.Parallel()
	for seed := first; seed < first+count; seed++ {
		outcome := playStory(seed, openTrace(t), settings, story)
		if outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

func playStory(seed uint64, trace io.Writer, settings settings, story func(*stage)) Outcome {
	return play(newWorld(seed, trace), settings, func(s *site) {
		st := &stage{site: s, client: s.clients.newClient(), meddler: newMeddler(s), telling: int(seed - 1)}
		st.family = s.clients.workload.family("story")
		s.converge()
		s.wait(2 * time.Second) // The metadata range grows.
		s.converge()
		s.unguided = true
		st.write()
		story(st)
		s.heal()
	})
}

func threeNodes() settings { return plainSettings(3, 3) }
func sixNodes() settings   { return plainSettings(6, 6) }

func withShortLog(s settings) settings {
	s.logSize = 32 << 10
	return s
}

func (st *stage) position() keyspace.Position { return keyspace.PositionOf([]byte(st.family.Prefix)) }

// watched returns the range that holds the family.
func (st *stage) watched() *history { return st.ranges.at(st.family.Table, st.position()) }

func (st *stage) leader() *machine { return st.machine(st.watched().leader) }

// cast returns the watched range's leader and two other voters.
func (st *stage) cast() (leader, b, c *machine) {
	followers := slices.DeleteFunc(st.holders(st.watched()), func(m *machine) bool { return m == st.leader() })
	return st.leader(), followers[0], followers[1]
}

func (st *stage) holders(h *history) (machines []*machine) {
	for _, id := range h.Members() {
		machines = append(machines, st.machine(id.Node()))
	}
	return machines
}

func (st *stage) outsiders() []*machine { return st.besides(st.holders(st.watched())...) }

func (st *stage) expect(what string, done func() bool) {
	st.must(st.until(patience, done), "the story waited in vain until %s", what)
}

// next runs until something has happened, and returns where.
func (st *stage) next(awaited Happening) (at *machine) {
	st.ambush = func(what Happening, m *machine) {
		if what == awaited && at == nil {
			at = m
		}
	}
	st.expect(string(awaited), func() bool { return at != nil })
	return at
}

// count adds to the family's counter, which would show any loss or repeat.
func count(f cellcheck.Family) kv.Op {
	return kv.Op{Kind: kv.Add, Key: f.Key(cellcheck.Counter), By: 1}
}

// write fails unless some node takes a write, and read unless one answers a read.
func (st *stage) write() { st.insist([]cellcheck.Family{st.family}, count) }
func (st *stage) read()  { st.insist([]cellcheck.Family{st.family}, scan) }

// outrunLog writes until the leader's short log has lost all that it held before.
func (st *stage) outrunLog() {
	for range 150 {
		st.write()
	}
	trimmed := false // A snapshot puts that off, even one that has ended.
	st.ambush = func(what Happening, m *machine) { trimmed = trimmed || what == logTrimmed && m == st.leader() }
	for !trimmed {
		st.write()
	}
}

// An answer is what one node has said to one request, so far.
type answer struct {
	kv.Result
	given bool
}

func (a *answer) ok() bool { return a.given && a.Code == kv.OK }

func (st *stage) send(r *request, to *machine) *answer {
	a := new(answer)
	st.clients.present(r, to, func(result kv.Result) { a.Result, a.given = result, true })
	return a
}

func (st *stage) ask(to *machine, op kv.Op) *answer {
	return st.send(st.client.request(st.family, op), to)
}

func (st *stage) answered(answers ...*answer) {
	st.expect("a node answered", func() bool { return !slices.ContainsFunc(answers, func(a *answer) bool { return !a.given }) })
}

// serving offers reads and writes to each side for a while, and reports which
// took any. Every request must get some answer soon after.
func (st *stage) serving(sides ...[]*machine) []bool {
	answers := make([][]*answer, len(sides))
	for range 30 {
		for i, side := range sides {
			for _, m := range side {
				answers[i] = append(answers[i], st.ask(m, scan(st.family)), st.ask(m, count(st.family)))
			}
		}
		st.wait(100 * ms)
	}
	st.wait(3 * time.Second)
	served := make([]bool, len(sides))
	for i := range sides {
		st.must(!slices.ContainsFunc(answers[i], func(a *answer) bool { return !a.given }), "%v left a request unanswered", sides[i])
		served[i] = slices.ContainsFunc(answers[i], (*answer).ok)
	}
	return served
}

func (st *stage) mustNotServe(side ...*machine) {
	st.must(!st.serving(side)[0], "%v served, and should have waited", side)
}

// command repeats an order until it has been carried out, as a controller would.
func (st *stage) command(h *history, order cell.Order, done func() bool) {
	deadline := st.now + patience
	for st.meddler.order(h, order); !st.until(50*ms, done); st.meddler.order(h, order) {
		st.must(st.now < deadline, "r%d did not obey %+v", h.ID, order)
	}
}

func moveTo(machines ...*machine) (order cell.Order) {
	for _, m := range machines {
		order.Voters = append(order.Voters, m.id)
	}
	return order
}

func (st *stage) move(h *history, to ...*machine) {
	st.command(h, moveTo(to...), func() bool {
		return h.Settled() && !slices.ContainsFunc(st.holders(h), func(m *machine) bool { return !slices.Contains(to, m) })
	})
}

// beginMove returns as the leader proposes one of a move's steps, from zero.
func (st *stage) beginMove(step int, to ...*machine) {
	before := st.tally[changeProposed]
	st.command(st.watched(), moveTo(to...), func() bool { return st.tally[changeProposed] > before+step })
}

func (st *stage) lead(h *history, m *machine) {
	st.command(h, cell.Order{Lead: m.id}, func() bool { return h.leader == m.id })
}

// splitOff puts the family in a new range, and returns its parent.
func (st *stage) splitOff() (parent *history) {
	parent = st.watched()
	st.meddler.lastRange++
	st.command(parent, cell.Order{Split: &cell.Split{At: st.position(), Right: st.meddler.lastRange}}, func() bool { return st.watched() != parent })
	st.write()
	return parent
}

// follows waits until a node's replica knows the leader and has applied all that
// the leader had.
func (st *stage) follows(m *machine) {
	id := st.watched().ID
	applied := st.leader().replicas()[id].Applied
	st.await(m.String()+" following", func() error {
		if replica := m.replicas()[id]; replica.Leader == 0 || replica.Applied < applied {
			return fmt.Errorf("it has %+v", replica)
		}
		return nil
	})
}

func (st *stage) blackOut() {
	for _, m := range st.machines {
		m.cutPower()
	}
}

// hangStore leaves a follower's log at work, and its store stuck on a write that
// the other follower lacks. It returns the link that keeps that one behind.
// The cell must be withNoBuffer.
func (st *stage) hangStore(m, other *machine) []*link {
	st.wait(time.Second)
	lagging := st.network.block([]*machine{st.leader()}, []*machine{other})
	st.answered(st.ask(st.leader(), count(st.family)))
	m.sickness.share = 1 // It has synced the entry, so its next chore is to spill it.
	st.expect("its store hung", m.process.chores.jammed)
	m.sickness.share = 0
	st.answered(st.ask(st.leader(), count(st.family)))
	return lagging
}

// withNoBuffer makes each update wait until the one before has been spilled.
func withNoBuffer(s settings) settings {
	s.bufferSize = 1
	return s
}
