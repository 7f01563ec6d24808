package directory

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// An item's home that has lost a grant has those units again, and so has their shard. An archive that has lost a cancel lets that
// free its units again. So a span of either that may have lost a write which waited is closed until a repair has closed every
// shard. The shards then stay closed until some repair has counted the items. The span also opens if a failover's old home
// returns, and has no write that it lacks.
// See journal/8502-what-a-failover-left.md.

// askRepairsEvery is the longest that a repair waits for the items to open, apart from round trips.
const askRepairsEvery = 500 * time.Millisecond

// withLostCount returns a span's next record, as fleet.Span.Uncounted if it shows a new loss.
func (d *draft) withLostCount(s, old fleet.Span) fleet.Span {
	if d.Map.Protocol < release.Protocol15 || !s.CountsUnits() || !s.FindsLossAfter(old) {
		return s
	}
	s.Uncounted, s.UncountedBy = s.Revision, 0
	if r, failedOver := s.FailoverSince(fleet.RetiredCopy{Epoch: old.Epoch}); failedOver && !isUncounted(old) && r.Left() == fleet.LeftPrefix {
		s.UncountedBy = r.Failover
	}
	return s
}

func isUncounted(s fleet.Span) bool { return s.Uncounted != 0 }

func awaitsRepair(s fleet.Span) bool { return isUncounted(s) || s.Recounting }

// unfinishedRecount returns an inventory that has a fleet.Span.Recounting span, or "".
func (d *draft) unfinishedRecount() (name string) {
	if i := slices.IndexFunc(d.Map.Spans, func(s fleet.Span) bool { return s.Recounting }); i >= 0 {
		name, _, _ = inventory.SplitTableName(d.Map.Spans[i].Table)
	}
	return name
}

// A lostCount names one finding that a span is uncounted.
type lostCount struct {
	span  fleet.SpanID
	found fleet.Revision
}

// keepAwaitingRepairs opens each uncounted span once every shard of its inventory has the mark of one repair. That must not be
// a repair which had marked them all when the loss was found, since it may have read the items before.
func (d *Directory) keepAwaitingRepairs(t *actor.Task) {
	tooEarly := map[lostCount]uint64{}
	for ; ; t.Sleep(askRepairsEvery) {
		t.Until(actor.Forever, func() bool { return slices.ContainsFunc(d.Map().Spans, awaitsRepair) })
		uncounted, mayOpen := d.record.Value.spans(isUncounted), map[lostCount]bool{}
		before, proved, recounted := d.Map(), map[lostCount]bool{}, map[string]bool{}
		actor.Each(t, tablesOf(before.Spans, awaitsRepair), func(t *actor.Task, table string) {
			repair, some, all, open := askForRepair(t, before, table)
			recounted[table] = open
			for _, s := range uncounted {
				lost := lostCount{s.ID, s.Uncounted}
				switch early, asked := tooEarly[lost]; {
				case s.Table != table || !some:
				case !asked:
					tooEarly[lost] = repair
				default:
					mayOpen[lost] = all && repair != 0 && repair != early
				}
			}
		})
		actor.Each(t, uncounted, func(t *actor.Task, s fleet.Span) {
			proved[lostCount{s.ID, s.Uncounted}] = d.provesNoLoss(t, s)
		})
		err := d.change(t, func(next *draft) error {
			askedAll := len(next.Map.Shards()) == len(before.Shards())
			next.each(func(s fleet.Span) {
				switch lost := (lostCount{s.ID, s.Uncounted}); {
				case s.Phase != fleet.Serving:
				case proved[lost] || mayOpen[lost] && askedAll:
					s.Uncounted, s.UncountedBy, s.Recounting = 0, 0, s.Recounting || !proved[lost]
					next.put(s, "is no longer uncounted")
				case s.Recounting && recounted[s.Table]:
					s.Recounting = false
					next.put(s, "has been counted again")
				}
			})
			return nil
		})
		if err != nil && d.record.Lost() {
			return
		}
	}
}

// provesNoLoss reports whether the one failover that made a span uncounted has turned out to have dropped no write.
func (d *Directory) provesNoLoss(t *actor.Task, s fleet.Span) bool {
	i := slices.IndexFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Failover != 0 && r.Failover == s.UncountedBy })
	if i < 0 || s.AwaitsCut() || !d.look(t).live(s.RetiredCopies[i].Cell) {
		return false
	}
	old := s.RetiredCopies[i]
	req := fleet.ShardSalvageRequest{Copy: old.Table, Failover: old.Failover, Position: s.First}
	answer, err := actor.Call[fleet.KeptThrough](t, actor.CellLeader(old.Cell), fleet.MethodCheckKept, req, actor.Timeout)
	return err == nil && answer.All && answer.Last >= s.Last
}

// askForRepair asks the shards of the inventory that has a table, and reports whether some answered, and whether all did. It
// returns the repair that has closed each of those, or zero if no single one has. If one is open, a repair has finished since
// they were last all closed.
func askForRepair(t *actor.Task, m *fleet.Map, table string) (repair uint64, some, all, open bool) {
	name, _, _ := inventory.SplitTableName(table)
	shards := slices.DeleteFunc(m.Shards(), func(s fleet.PlacedShard) bool { return s.Inventory != name })
	var answers []uint64
	actor.Each(t, shards, func(t *actor.Task, s fleet.PlacedShard) {
		if status, err := askShard(t, s); err == nil {
			answers, open = append(answers, status.Repair), open || status.State == adminapi.ShardOpen
		}
	})
	if len(answers) > 0 && slices.Min(answers) == slices.Max(answers) {
		repair = answers[0]
	}
	return repair, len(answers) > 0, len(answers) == len(shards), open
}
