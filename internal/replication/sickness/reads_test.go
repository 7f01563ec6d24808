package sickness

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestOnlyReadsThatAreFarSlowerThanThePeersMakeANodeSick(t *testing.T) {
	for _, c := range []struct {
		own, peers time.Duration
		want       cell.Sickness
	}{
		{400 * ms, 0, cell.SlowDisk},
		{400 * ms, 30 * ms, cell.SlowDisk},
		{400 * ms, 300 * ms, ""},
		{200 * ms, 0, ""},
	} {
		r := newRig(t, 3)
		for _, m := range r.machines {
			m.readTime = c.peers
		}
		r.machines[0].readTime = c.own
		r.run(5 * time.Second)
		if got := r.machines[0].wasSick; got != c.want || r.machines[1].wasSick != "" {
			t.Errorf("with reads of %v beside %v, the node is %q and its peer is %q", c.own, c.peers, got, r.machines[1].wasSick)
		}
	}
}
