package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// leaveAStoppedVoter moves the watched range off a node that is down. Its nodes hold nothing else.
func (st *stage) leaveAStoppedVoter() (former *machine) {
	h := st.watched()
	st.vacate(st.holders(h), h)
	st.write()
	st.wait(2 * time.Second)
	former = pick(st.dice, st.holders(h)...)
	former.kill()
	st.wait(2 * time.Second)
	st.replace(h, former, st.neighbor(former))
	st.wait(2 * time.Second)
	return former
}

// keeps reports whether a node has the data of a former voter of a range.
func (m *machine) keeps(id cell.RangeID) bool {
	return m.up() && slices.ContainsFunc(m.process.host.Survey().FormerVoters, func(s cell.ReplicaSurvey) bool { return s.Range.ID == id })
}

// stores reports whether a node's store has a replica of a range.
func (m *machine) stores(id cell.RangeID) (found bool) {
	m.process.guard(func() {
		m.process.chores.finishWrite()
		states, _, err := m.process.store.Replicas()
		m.process.check(err)
		for _, state := range states {
			found = found || state.Range.ID == id
		}
	})
	return found
}

// The range loses all three of its disks. The operator trusts only the nodes that status names.
func TestStoryStatusLeadsToTheCopyOfAFormerVoter(t *testing.T) {
	tell(t, plainSettings(9, 3), func(st *stage) {
		former, h, s := st.leaveAStoppedVoter(), st.watched(), &saga{stage: st}
		st.vacate(st.holders(h), h)
		s.loseDisks(st.holders(h))
		if st.chance(0.5) {
			former.cutPower()
			former.start()
		}
		st.mustNotTakeAWrite(st.machines...)
		st.must(former.keeps(h.ID), "%v has not kept its copy", former)

		st.unguided = false
		m := &mishap{stage: st}
		var trusted []*machine
		for !st.until(3*time.Second, m.isSettled) {
			advice := strings.Join(s.followAdvice(), "\n")
			named := st.those(func(node *machine) bool { return strings.Contains(advice, "node trust "+node.String()+"`") })
			st.must(len(trusted) < 10 && (len(named) > 0 || m.isSettled()), "after trusts of %v, status says %q", trusted, advice)
			trusted = append(trusted, named...)
			m.trust(named...)
		}
		st.must(trusted[0] == former, "status named %v, and the copy was on %v", trusted, former)
	})
}

// The former voter hears of the move from the map, while it cannot reach the voters. It needs no controller's order.
func TestStoryAFormerVoterErasesItsCopyOnceItHearsFromAVoter(t *testing.T) {
	tell(t, plainSettings(9, 3), func(st *stage) {
		former, h := st.leaveAStoppedVoter(), st.watched()
		st.vacate(st.holders(h), h)
		cut := st.network.part([]*machine{former}, st.holders(h))
		former.start()
		st.expect("the node learned that the range had left", func() bool { return former.keeps(h.ID) })
		st.mustNotServe(former)
		st.must(former.stores(h.ID), "%v erased its copy unheard", former)

		if st.chance(0.5) { // The range is already on its way back.
			voters := st.holders(h)
			voters[slices.IndexFunc(voters, func(m *machine) bool { return m.domain == former.domain })] = former
			st.command(h, moveTo(voters...), func() bool { return !h.Settled() })
			st.network.reconnect(cut)
			st.move(h, voters...)
			return
		}
		st.network.reconnect(cut)
		st.wait(2 * time.Second)
		st.must(!former.keeps(h.ID) && !former.stores(h.ID), "%v still has its copy", former)
	})
}
