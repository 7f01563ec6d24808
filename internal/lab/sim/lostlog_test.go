package sim

import (
	"testing"
	"time"
)

// A cleanup deletes the log on every node. The stores lack the last writes, and each node can tell.
func TestStoryReplicasThatHaveAllLostTheirLogsDoNotServe(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		all := []*machine{a, b, c}
		st.wait(2 * time.Second)
		st.write()
		var kept []*drive
		for _, m := range all {
			m.cutPower()
			kept = append(kept, m.drive.image())
			m.drive.log = newDrive(st.dice, nil).log
			m.forget(bitFlipped)
		}
		for range 2 { // The second start finds a log, which must still tell of the loss.
			for _, m := range all {
				m.start()
			}
			st.wait(2 * time.Second)
			st.mustNotServe(all...)
			for _, m := range all {
				m.cutPower()
			}
		}
		for i, m := range all {
			m.restore(kept[i])
		}
	})
}
