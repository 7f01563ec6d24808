package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A backfill's least pace rises over two minutes to four times that at which its span is written.
// Every page says here that its home is overloaded, and takes 800 ms to come.
func TestStoryABackfillFromAFarAndOverloadedHomeOvertakesItsSpansWrites(t *testing.T) {
	const perSecond, size, measured = 8, 4 << 10, 15 * time.Second
	settings := plainFleet()
	settings.cell.policy.SplitSize = 1 << 30
	tellOfFleet(t, settings, func(sc *scene) {
		sc.shoppers.running = false
		sc.fill(sc.span(), 3600, size)
		sc.wait(2 * time.Second)
		sc.home.destroy()
		for _, r := range sc.routes.bothWays(sc.standby, sc.third) {
			r.delay = 400*ms - settings.farDelay
		}
		home, paged, changed := sc.span().Standby.Table, 0, map[*rangeCall]bool{}
		sc.routes.detained = func(p *rangeCall) bool {
			if pull, done := pullIn(&p.cmd), p.done; pull != nil && pull.Page != nil && p.cmd.Table == home && !changed[p] {
				changed[p] = true
				p.done = func(result kv.Result) {
					var answer eval.Pulled
					if page, err := eval.ParseAnswer(result, &answer); err == nil {
						answer.Crowded, paged = true, paged+len(page)
						result = eval.Answer(answer, page)
					}
					delete(changed, p)
					done(result)
				}
			}
			return false
		}
		sc.failOver(sc.home, anyLoss)
		load := sc.loadSteadily(sc.span(), perSecond, size)
		sc.expect("a backfill had begun", func() bool { return paged > 0 })
		sc.wait(2 * time.Minute)
		paged = 0
		sc.wait(measured)
		sc.must(sc.span().Standby == nil, "the scene is not set: the backfill has ended")
		pace, due := paged/int(measured/time.Second), 4*perSecond*size
		sc.must(pace >= due*9/10, "the backfill takes %d KiB a second, where %d are due", pace>>10, due>>10)
		load.stopped = true
		sc.routes.heal()
	})
}
