package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A move has only added a learner when the range loses its disks. One older disk is trusted behind a cut, and gives out the
// learner's generation and ID again once the move is repeated.
func TestStoryALearnerThatATrustGaveUpIsDiscardedAndItsNodeRunsOn(t *testing.T) {
	tell(t, plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		st.vacate(st.holders(h), h)
		st.write()
		st.wait(2 * time.Second)
		voters := st.holders(h)
		laggard, leaving := voters[0], voters[1]
		learner := st.neighbor(leaving)
		laggard.kill()
		st.wait(2 * time.Second)

		st.command(h, moveTo(laggard, learner, voters[2]), func() bool { return learner.replicas()[h.ID].Applied > 0 })
		for _, m := range voters[1:] {
			m.wipe()
		}
		st.wait(time.Second)
		st.must(len(learner.replicas()[h.ID].Range.With(cell.Learner)) == 1, "%v is not a learner", learner)
		boots := learner.boots

		st.meetBehindACut(voters...)
		st.forgetHistory()
		m := &mishap{stage: st, parts: []*history{h}}
		m.trustUntil("the range went on", m.wentOn(0), voters...)
		st.must(learner.stores(h.ID), "%v has not kept its copy", learner)
		st.network.reconnect(st.network.all)
		st.expect("the learner was gone", func() bool { return !learner.up() || learner.replicas()[h.ID].Applied == 0 })
		st.wait(2 * time.Second)
		st.must(learner.up() && learner.boots == boots, "%v was stopped", learner)

		st.forgetHistory()
		st.until(90*time.Second, m.isSettled) // The trust may hold a replica that had left the laggard; see journal/bugs/1000.
		m.trustUntil("the cell settled", m.isSettled, voters...)
		st.replace(st.watched(), leaving, learner)
		st.write()
	})
}

// The move is called off while the learner is down. Its node is then trusted before it has heard so.
func TestStoryATrustedLearnerThatItsRangeHasLeftIsErased(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		h := st.watched()
		voters := st.holders(h)
		learner := st.neighbor(voters[0])
		st.command(h, moveTo(learner, voters[1], voters[2]), func() bool { return learner.replicas()[h.ID].Applied > 0 })
		learner.kill()
		st.move(h, voters...)
		st.wait(2 * time.Second)

		st.meetBehindACut(learner)
		st.wait(2 * time.Second)
		(&mishap{stage: st}).trust(learner)
		st.wait(time.Second)
		own := learner.replicas()[h.ID]
		st.must(cell.TrustEpochOf(own.Term) > 0 && len(own.Range.With(cell.Learner)) == 1, "%v has no trusted learner: %+v", learner, own)
		st.network.reconnect(st.network.all)
		st.must(st.until(90*time.Second, func() bool { return learner.replicas()[h.ID].Applied == 0 }), "%v keeps its learner", learner)
	})
}
