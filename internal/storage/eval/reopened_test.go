package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// The stream is complete only up to the start, so both keys are live as far as the standby knows.
func TestAStandbyThatHasBeenColdShowsNoKeyThatHadExpiredByThen(t *testing.T) {
	p := newCopyPair(t, 0)
	p.home.batch(command(kv.Op{Kind: kv.Put, Key: []byte("{t}early"), TTL: 5 * time.Second}, kv.Op{Kind: kv.Put, Key: []byte("{t}late"), TTL: time.Minute}))
	p.ship(false)
	expect := func(when string, early kv.Code) {
		t.Helper()
		for key, want := range map[string]kv.Code{"{t}early": early, "{t}late": kv.OK} {
			got := p.standby.batch(kv.Command{Ops: []kv.Op{get(key)}, Remote: true, Vouched: true, Seen: start})[0]
			if got.Code != want || want == kv.OK && !got.Items[0].Found {
				t.Errorf("%s, a read of %s got %+v", when, key, got)
			}
		}
	}
	p.wait(10 * time.Second)
	p.standby.elect()
	expect("after an election", kv.OK)

	p.standby.restartCold()
	p.wait(time.Hour)
	expect("while the range is cold", kv.Lagging)

	p.standby.leader.CountReopening()
	p.standby.batch()
	p.standby.elect()
	expect("once it is warm", kv.Lagging)
}
