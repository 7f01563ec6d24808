package sim

import (
	"testing"
	"time"
)

func TestReplacementSeeds(t *testing.T) {
	const seeds = 8
	sweep(t, RunWithReplacements, seedsToRun(seeds), seeds, replacementHappenings)
}

// In every other telling, the peer on the old machine's side has lost its own record of the replacement.
func TestStoryAReplacedProcessThatReturnsMakesNoMajority(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		a, b, c := st.cast()
		cut := st.network.isolate(b)
		old := b.replace()
		b.start()
		st.follows(b)
		st.wait(time.Second)
		if st.telling%2 == 1 {
			c.cutPower()
			c.drive.processes = nil
			c.start()
			st.follows(c)
		}
		st.network.reconnect(cut)
		st.network.part([]*machine{a, b}, []*machine{old, c})
		served := st.serving([]*machine{a, b}, []*machine{old, c})
		st.must(served[0] && !served[1], "the replacement's side served: %v; the old machine's: %v", served[0], served[1])
	})
}
