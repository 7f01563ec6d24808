package check

import (
	"slices"

	"github.com/cellstone/checker/internal/history"
)

// checkRedis holds the calls through Redis to the ledger's order. Their answers have only a count to place them by.
func (c *checker) checkRedis(l *ledger, failovers []*failover) {
	place := map[int64]int64{}
	for i, row := range l.Rows {
		place[row.ID] = int64(i + 1)
	}
	adopted := slices.DeleteFunc(slices.Clone(failovers), func(f *failover) bool {
		return !slices.ContainsFunc(f.Streams, func(s history.Stream) bool { return c.adoptedInstead(f, s.Standby) })
	})
	var newest frontier[*history.Call]
	for _, call := range l.calls {
		if call.Outcome != history.OK || call.Kind == history.Remote || call.Protocol != history.Redis && !l.kept(call) {
			continue
		}
		if call.Protocol == history.Redis {
			droppable := mayDrop(failovers, call.Begin, call.End) && (!c.TableWaits() || call.Kind != history.RedisWrite ||
				slices.ContainsFunc(adopted, func(f *failover) bool { return call.Begin < f.End }))
			if droppable && place[call.ID] == 0 {
				continue
			}
			fits := call.Count >= 0 && call.Count < int64(len(l.stock)) && call.Stock == l.stock[call.Count] &&
				(call.Kind == history.RedisRead || place[call.ID] == call.Count)
			if !c.expect("redis", fits) {
				c.fail("redis", "%v, but its row is number %d of %d", call, place[call.ID], len(l.Rows))
				continue
			}
		}
		begin, wrote := call.Begin, call.Kind == history.Write || call.Kind == history.RedisWrite
		if wrote {
			begin = l.sent[call.ID].Begin
		}
		if seen := newest.before(begin); seen.why != nil && (call.Protocol == history.Redis || seen.why.Protocol == history.Redis) &&
			!c.expect("redis", call.Count > seen.value || call.Count == seen.value && !wrote) {
			c.fail("redis", "%v after %v", call, seen.why)
		}
		newest.add(call.End, call.Count, call)
	}
}
