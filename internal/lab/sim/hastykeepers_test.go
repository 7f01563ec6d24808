package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// In these runs a hasty operator's plain table has keepers too. A write that waited is owed for as long as a copy or a log has it. And
// while a span says that its failovers since then were whole, its home must serve it: a salvage will not do.

const quickHastyKeeperSeeds = 4

const wholeFailoverChecked Happening = "waiting write read after a whole failover"

func TestHastyKeeperSeeds(t *testing.T) {
	leaveToFullRun(t)
	wanted := Happenings{wholeFailoverChecked, tailApplied, logRetired, keeperReplaced, oldKeeperDropped, homeAdopted, spanMoved, cellGivenUp}
	sweep(t, runHastyWithKeepers, seedsToRun(quickHastyKeeperSeeds), enoughFleetSeeds, wanted)
}

func runHastyWithKeepers(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	if seed%8 == 0 { // Jobs have no keepers, and take much of a run's time.
		w = w.withJobs()
	}
	settings := plainFleet()
	settings.cells = pick(w.dice, 2, 3, 3, 3, 3, 4)
	settings.farDelay = pick(w.dice, 2*ms, 40*ms)
	settings.backlog = pick[uint64](w.dice, shortBacklog, 64<<20)
	return playHasty(w, seed, settings, append(slices.Clip(hastyParts), (*hastyOperator).keepLogs)...)
}

type hastyLogs struct {
	*hastyOperator
	checked map[*receipt]fleet.Epoch // The last LossEpoch in which each was found.
}

func (o *hastyOperator) keepLogs() hastyPart {
	o.insist(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Keeper: new(true)})
	o.settle()
	l := hastyLogs{o, map[*receipt]fleet.Epoch{}}
	o.every(time.Second, func() bool {
		l.readWhatIsWhole()
		return true
	})
	steps := []func(*site){l.loseHomeWithTail, l.loseHomeWithTail, l.loseHomeWithTail, l.leaveTail, l.restoreBehindKeeper, l.outwaitKeeper, l.renewKeepers}
	return hastyPart{steps: steps, first: pick(o.dice, steps...)}
}

// readWhatIsWhole reads each write that waited once in every later loss epoch that claims to have it.
func (l hastyLogs) readWhatIsWhole() {
	for _, r := range l.all {
		s := l.spanFor(r)
		claimed := s.LossEpoch > fleet.Epoch(r.epoch) && s.WholeSince(fleet.Epoch(r.epoch)) && !l.isDropped(r)
		if !r.waited || r.shows != nil || r.excused || !claimed || l.checked[r] == s.LossEpoch {
			continue
		}
		l.sendFor(r, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: []byte(r.key)}}}, func(result kv.Result) {
			if result.Code == kv.OK && result.Epoch == uint64(s.Epoch) {
				l.must(result.Items[0].Found || r.excused, "a whole failover has lost %v: %s", r, describeSpan(s))
				l.checked[r] = s.LossEpoch
				l.note(wholeFailoverChecked, nil)
			}
		})
	}
}

// keptIn returns the standby and the keeper of one of a cell's spans.
func (l hastyLogs) keptIn(home *site) (standby, keeper *site, found bool) {
	spans := slices.DeleteFunc(slices.Clone(l.chronicle.Map.Spans), func(s fleet.Span) bool {
		return s.Home.Cell != home.name || s.Standby == nil || s.Keeper == nil || s.Keeper.IsLost()
	})
	if len(spans) == 0 {
		return nil, nil, false
	}
	s := pick(l.dice, spans...)
	return l.site(s.Standby.Cell), l.site(s.Keeper.Cell), true
}

// partFromStandby has a keeper alone confirm some of a cell's writes, until the next mend. It returns that keeper, or nil.
func (l hastyLogs) partFromStandby(s *site) *site {
	if l.chance(0.5) { // Otherwise the fleet seldom has what a whole failover needs.
		l.mend(nil)
		l.wait(l.between(0, 10*time.Second))
	}
	standby, keeper, found := l.keptIn(s)
	if found {
		l.step("cut %s from %s", s.name, standby.name)
		l.routes.cut(l.routes.bothWays(s, standby))
		l.rush()
		l.payIn(s, l.between(time.Second, 8*time.Second))
	}
	return keeper
}

// payIn writes to a cell's spans often enough for every tail to have writes that waited. It returns with some in flight.
func (l hastyLogs) payIn(s *site, lasting time.Duration) {
	for end := l.now + lasting; l.now < end; l.wait(30 * ms) {
		for range 4 {
			l.visitors++
			v := visitor{receipts: l.receipts, tag: fmt.Sprintf("{%d}", l.visitors)}
			if v.span, _ = l.chronicle.Map.SpanAt(plainTable.Name, keyspace.PositionOf(v.key(""))); v.span.Home.Cell == s.name {
				l.write(v.receipt("paid", kv.Op{Kind: kv.Put, Key: v.key("payment"), Value: []byte("paid")}), func() {})
				break
			}
		}
	}
}

func (l hastyLogs) leaveTail(s *site) { l.partFromStandby(s) }

// loseHomeWithTail fails a cell over, and may strike the keeper before that or in the middle of it.
func (l hastyLogs) loseHomeWithTail(s *site) {
	keeper := l.partFromStandby(s)
	if keeper == nil {
		return
	}
	if l.chance(0.3) {
		l.surge(s)
	}
	l.cutPower(s)
	strikes := []func(*site){func(*site) {}, func(*site) {}, l.cutPower, func(s *site) { l.cutPower(s); s.calm() }}
	if l.mayGoBack() {
		strikes = append(strikes, l.restore)
	}
	strike := pick(l.dice, strikes...)
	if l.chance(0.3) {
		strike(keeper)
		l.wait(l.between(0, 5*time.Second))
		l.failOver(s)
		return
	}
	l.operator.failOver(adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, Partial: true}, func(adminapi.Failover, error) {})
	l.wait(l.between(0, 10*time.Second))
	strike(keeper)
}

// restoreBehindKeeper has a cell lose writes that only a keeper has.
func (l hastyLogs) restoreBehindKeeper(s *site) {
	if !l.mayGoBack() || !s.sound() {
		return
	}
	l.partFromStandby(s)
	before := len(l.snapshots[s])
	if l.snapshot(s); len(l.snapshots[s]) > before {
		l.rush()
		l.payIn(s, l.between(time.Second, 4*time.Second))
		l.restoreTo(s, l.snapshots[s][before])
	}
}

// outwaitKeeper stops a keeper that has a tail for long enough to be replaced.
func (l hastyLogs) outwaitKeeper(s *site) {
	if keeper := l.partFromStandby(s); keeper != nil {
		l.cutPower(keeper)
		l.wait(fleetPace.Silence + l.between(0, 3*time.Second))
	}
}

// renewKeepers takes the table's keepers away for a while, so that new logs meet faults, and some old disks know of none.
func (l hastyLogs) renewKeepers(s *site) {
	for _, kept := range []bool{false, true} {
		l.step("give the table keepers: %v", kept)
		l.operator.command(directory.MethodAlterTable, adminapi.TableChange{Name: plainTable.Name, Keeper: &kept})
		if l.wait(l.between(0, 3*time.Second)); !kept && l.mayGoBack() {
			l.snapshot(s)
		}
	}
}

func copiesAndLogs(s fleet.Span) []fleet.Copy {
	all := s.Copies()
	for _, k := range s.Logs() {
		all = append(all, k.Copy)
	}
	return all
}

// loggedBy returns which of the writes that waited are in logs on some machines.
func (rs *receipts) loggedBy(machines []*machine) holdings {
	held, entries := holdings{}, map[fleet.Copy][]byte{}
	for _, r := range rs.all {
		for _, k := range rs.spanFor(r).Logs() {
			if _, read := entries[k.Copy]; !read {
				entries[k.Copy] = rs.readLog(k.Copy, machines)
			}
			if r.waited && r.shows == nil && bytes.Contains(entries[k.Copy], []byte(r.key)) {
				held[r] = append(held[r], k.Copy)
			}
		}
	}
	return held
}

// readLog returns the entries of the whole batches that some machines have of a log. See stream/keeperlog.go for its format.
func (rs *receipts) readLog(log fleet.Copy, machines []*machine) (entries []byte) {
	const beginsBatch, endsBatch = 1, 2
	at := stream.LogAddress(log).Position
	for _, m := range machines {
		if m.site.name != log.Cell {
			continue
		}
		var batch []byte
		for row, err := range m.process.store.Within(keyspace.Bounds{Table: fleet.StreamTable, First: at, Last: at}, nil) {
			rs.must(err == nil, "%v cannot read its store: %v", m, err)
			if row.Gap || !bytes.HasPrefix(row.Key, fmt.Appendf(nil, "{log-%d}row-", log.Table)) || batch == nil && row.Value[0]&beginsBatch == 0 {
				continue
			}
			if batch = append(batch, row.Value[1:]...); row.Value[0]&endsBatch == 0 {
				continue
			}
			for answers := codec.NewReader(batch); answers.More(); {
				_, _ = answers.Word(), answers.Word() // The range's bounds.
				inflated, err := eval.Inflate(answers.Bytes())
				rs.must(err == nil, "%v has a damaged log: %v", m, err)
				entries = append(entries, inflated...)
			}
			batch = nil
		}
	}
	return entries
}
