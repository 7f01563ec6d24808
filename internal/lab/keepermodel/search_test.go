package keepermodel

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/lab/statesearch"
)

func (w *world) steps() (steps []statesearch.Step[state]) {
	add := func(do func(*state), format string, args ...any) {
		steps = append(steps, statesearch.Step[state]{Name: fmt.Sprintf(format, args...), Take: do})
	}
	for c, name := range []string{"A", "B", "C", "D", "nobody"} {
		add(func(s *state) { w.changeKeeper(s, c) }, "%s is made the keeper", name)
		add(func(s *state) { w.promote(s, c) }, "promote, with %s as keeper", name)
		if w.moves {
			add(func(s *state) { w.move(s, c) }, "move, with %s as keeper", name)
		}
		if c == cells {
			break
		}
		add(func(s *state) { w.addIncoming(s, c) }, "%s gets an incoming copy", name)
		for revision := range w.bounds.decisions {
			add(func(s *state) { w.learn(s, c, revision+1) }, "%s learns record %d", name, revision+1)
		}
		add(func(s *state) { w.write(s, c) }, "%s writes", name)
		for kind, log := range []bool{false, true} {
			part := name + []string{"'s copy", "'s log"}[kind]
			add(func(s *state) { w.pull(s, c, log, false) }, "%s pulls", part)
			add(func(s *state) { w.confirm(s, c, log, false) }, "%s confirms", part)
			if w.bounds.delays > 0 {
				add(func(s *state) { w.pull(s, c, log, true) }, "%s pulls, and the answer is held up", part)
				add(func(s *state) { w.confirm(s, c, log, true) }, "%s confirms, and that is held up", part)
			}
			add(func(s *state) { w.readTail(s, c, kind) }, "%s reads the %s", name, []string{"keeper", "old keeper"}[kind])
		}
		add(func(s *state) { w.backfill(s, c) }, "%s is backfilled", name)
		add(func(s *state) { w.overflow(s, c) }, "%s's backlog overflows", name)
		add(func(s *state) { w.open(s, c, false) }, "%s opens", name)
		add(func(s *state) { w.open(s, c, true) }, "an operator opens %s", name)
		add(func(s *state) { w.copyDisks(s, c) }, "%s's disks are copied", name)
	}
	add(w.deliver, "the message arrives")
	add(w.restore, "the disks are put back")
	add(w.dropOldKeeper, "drop the old keeper")
	add(w.giveUpIncoming, "give up the incoming copy")
	add(w.upgrade, "the incoming copy becomes the standby")
	add(w.fence, "fence")
	add(w.callOff, "call off")
	add(w.outwait, "leases run out")
	add(w.freeTails, "free the last epoch's logs")
	if w.candidates {
		add(w.countOnKeeper, "count on the candidate")
	}
	if w.moves {
		add(w.freeze, "freeze")
	}
	if w.adoptions {
		add(w.adopt, "adopt")
		add(w.fallBack, "the fallback is promoted")
	}
	return steps
}

// A start has its home in A.
type start struct {
	name      string
	followers [places]ref
	adopted   bool // A has gone on without the first write, which its fallback in B has.
}

var (
	steady     = start{name: "steady", followers: [places]ref{standby: {2, 1}, keeper: {3, 2}}}
	unkept     = start{name: "no keeper", followers: [places]ref{standby: {2, 1}}}
	replacing  = start{name: "replacing", followers: [places]ref{standby: {2, 1}, keeper: {3, 2}, incoming: {4, 3}}}
	failedOver = start{name: "failed over", followers: [places]ref{keeper: {3, 2}, incoming: {4, 1}}}
	adopted    = start{name: "adopted", followers: [places]ref{keeper: {3, 2}}, adopted: true}
)

func (w *world) first(from start) (s state) {
	s.records[0], s.lastID = record{epoch: 1, home: ref{1, 0}, followers: from.followers}, 4
	s.disks[0].rows, s.disks[0].role.open = store{id: 1, complete: true}, true
	for place, f := range from.followers {
		if f.id != 0 && isLog(place) {
			s.disks[f.cell].logs[1].id = f.id
		} else if f.id != 0 {
			s.disks[f.cell].rows = store{id: f.id, complete: place == standby}
		}
	}
	if from.adopted {
		s.records[0].fallback, s.used.writes = ref{2, 1}, 1
		s.disks[1].rows = store{id: 2, complete: true, writes: 1, through: 1}
	}
	return s
}

// search visits every state, until one breaks an invariant.
func (w *world) search(from start) statesearch.Finding[string] {
	return statesearch.Model[state, string]{
		First: w.first(from), Steps: w.steps(), Check: w.check,
		AfterStep: func(_, after *state) {
			w.settle(after)
			w.simplify(after)
		},
	}.Search()
}
