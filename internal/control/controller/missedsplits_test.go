package controller_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A missedSplit is a range that node 1 has as it was before a split. Nodes 2 and 3 are its other voters, and the part
// that split off has moved to nodes 4 to 6.
type missedSplit struct {
	*world
	t                  *testing.T
	whole, left, right cell.Range
}

func newMissedSplit(t *testing.T) *missedSplit {
	m := &missedSplit{world: settledWorld(t, 6, 3, placement.Policy{RangesPerNode: 2, SplitSize: 1 << 30}), t: t}
	p := m.core.Map().Ranges[1]
	m.whole = cell.NewRange(p.ID, p.Bounds, []cell.NodeID{1, 2, 3})
	m.whole.Generation = p.Generation + 1
	m.left, m.right = m.whole.SplitBy(cell.Split{At: p.Bounds.First + 1000, Right: 99})
	m.right.Replicas = cell.NewRange(0, p.Bounds, []cell.NodeID{4, 5, 6}).Replicas
	m.report(1, cell.ReplicaStatusReport{Range: m.whole})
	return m
}

// report has a node report some replicas, and records all that follows from it.
func (m *missedSplit) report(node cell.NodeID, replicas ...cell.ReplicaStatusReport) controller.Reply {
	reply, _ := m.core.Report(m.now, controller.Report{Node: node, Boot: 1, StatusReport: cell.StatusReport{Replicas: replicas}})
	for range 3 {
		m.must(m.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(m.now), nil }))
	}
	return reply
}

// reportTrusted has node 1 report that it leads a range after a trust, and returns the split that it is ordered to make.
func (m *missedSplit) reportTrusted(r cell.Range) *cell.Split {
	statusReport := cell.ReplicaStatusReport{Range: r, Leader: 1, Term: cell.TermsPerTrust + 1, AppliedEpoch: 1}
	m.report(1, statusReport)
	for _, order := range m.report(1, statusReport).Orders {
		if order.Range == r.ID {
			return order.Split
		}
	}
	return nil
}

// restartController starts one that has heard from nobody.
func (m *missedSplit) restartController() {
	m.core = controller.NewCore(m.now, m.core.Map(), m.policy, slog.New(slog.DiscardHandler))
}

func (m *missedSplit) reportEmpty(nodes ...cell.NodeID) {
	for _, node := range nodes {
		m.report(node)
	}
}

func (m *missedSplit) mayServe() bool {
	p, _ := m.core.Map().RangeAt(m.whole.Bounds)
	return p.TrustEpoch > 0
}

func (m *missedSplit) mustAdvise(advice string) {
	m.t.Helper()
	advises := func(p adminapi.Problem) bool { return p.Code == "missed_split" && strings.Contains(p.Message, advice) }
	if problems := m.status().Problems; !slices.ContainsFunc(problems, advises) {
		m.t.Errorf("status does not say %q: %+v", advice, problems)
	}
}

func TestATrustedRangeIsRecordedOnlyOnceItHasRepeatedTheSplitThatItMissed(t *testing.T) {
	m := newMissedSplit(t)
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	split := m.reportTrusted(m.whole)
	if split == nil || split.At != m.right.Bounds.First || split.Right != 0 || m.mayServe() {
		t.Fatalf("it is ordered to make the split %+v, and whether it may serve is %v", split, m.mayServe())
	}
	left, _ := m.whole.SplitBy(*split)
	m.reportTrusted(left)
	if p, _ := m.core.Map().RangeAt(left.Bounds); !m.mayServe() || p.Trusted != nil || p.Generation != left.Generation {
		t.Errorf("the map has %+v", p)
	}
}

func TestAPartThatSplitOffIsBroughtBackOnlyOnceAllItsVotersHaveReportedItLost(t *testing.T) {
	m := newMissedSplit(t)
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	m.restartController()
	for range 60 {
		m.now = m.now.Add(tick)
		m.reportEmpty(2, 3, 4, 5)
		if split := m.reportTrusted(m.whole); split != nil {
			t.Fatalf("it is ordered to make the split %+v", split)
		}
	}
	m.mustAdvise("waits for n6")
	m.core.Report(m.now, controller.Report{Node: 6, Boot: 1, StatusReport: cell.StatusReport{Replaying: true}})
	if split := m.reportTrusted(m.whole); split != nil {
		t.Fatalf("it is ordered to make the split %+v while a voter replays its log", split)
	}
	m.reportEmpty(6)
	if split := m.reportTrusted(m.whole); split == nil || split.Right != m.right.ID || split.Generation <= m.right.Generation {
		t.Errorf("it is ordered to make the split %+v", split)
	}
}

func TestAPartThatWasLostBeforeTheMapHadItIsBroughtBackUnderANewID(t *testing.T) {
	m := newMissedSplit(t)
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	m.reportEmpty(2, 3)
	used := m.core.Map().Ledger.LastRange
	split := m.reportTrusted(m.whole)
	if split == nil || split.At != m.right.Bounds.First || split.Right <= used || split.Right > m.core.Map().Ledger.LastRange {
		t.Errorf("it is ordered to make the split %+v", split)
	}
}

// The metadata range has gone back too, and its new controller hears from the trusted replica first.
func TestAPartThatSplitOffKeepsItsKeysThoughTheMapMissedTheSplitToo(t *testing.T) {
	m := newMissedSplit(t)
	m.restartController()
	m.reportTrusted(m.whole)
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	m.reportEmpty(2, 3, 5, 6)
	if split := m.reportTrusted(m.whole); split == nil || split.At != m.right.Bounds.First || split.Right != 0 || m.mayServe() {
		t.Errorf("it is ordered to make the split %+v, and whether it may serve is %v", split, m.mayServe())
	}
	if p, _ := m.core.Map().RangeAt(m.right.Bounds); p.ID != m.right.ID {
		t.Errorf("the map gives the part's keys to %+v", p)
	}
}

func TestANodeIsStoppedIfItReturnsWithAPartWhoseKeysTheTrustedRangeServes(t *testing.T) {
	m := newMissedSplit(t)
	if m.reportTrusted(m.whole); !m.mayServe() {
		t.Fatal("the trust is not recorded")
	}
	if m.report(4, cell.ReplicaStatusReport{Range: m.right}).Stop == "" {
		t.Error("the node is not told to stop")
	}
}

func TestStatusAdvisesADrainIfATrustedReplicaCannotBeCopiedBesideThePartThatSplitOff(t *testing.T) {
	m := newMissedSplit(t)
	m.right.Replicas = cell.NewRange(0, m.right.Bounds, []cell.NodeID{2, 3, 4}).Replicas
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	m.restartController()
	for _, node := range []cell.NodeID{2, 3, 4} {
		m.report(node, cell.ReplicaStatusReport{Range: m.right})
	}
	m.report(1, cell.ReplicaStatusReport{Range: m.whole, Term: cell.TermsPerTrust + 1})
	m.mustAdvise("cellstone node drain n2")
}

// The move could never end, and the part could make no other, such as the one that frees a node for the trusted replica.
func TestAMoveOfAPartIsCalledOffIfItsTargetHasATrustedReplicaFromBeforeTheSplit(t *testing.T) {
	m := newMissedSplit(t)
	m.right.Replicas = cell.NewRange(0, m.right.Bounds, []cell.NodeID{2, 3, 4}).Replicas
	m.right, _ = m.right.StepToward([]cell.NodeID{1, 2, 3}, func(cell.ReplicaID) bool { return false })
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	m.report(2, cell.ReplicaStatusReport{Range: m.right})
	m.must(m.request(func(c *controller.Core) (*cell.Delta, error) { return c.Drain(adminapi.DrainRequest{Node: "n4"}) }))
	m.restartController()
	part := cell.ReplicaStatusReport{Range: m.right, Leader: 2, Term: 5}
	m.report(1, cell.ReplicaStatusReport{Range: m.whole, Term: cell.TermsPerTrust + 1})
	m.reportEmpty(5, 6)
	for _, node := range []cell.NodeID{2, 3, 4} {
		m.report(node, part)
	}
	orders := m.report(2, part).Orders
	if len(orders) != 1 || len(orders[0].Voters) != 3 || slices.Contains(orders[0].Voters, 1) {
		t.Errorf("the part's leader has the orders %+v", orders)
	}
}

func TestStatusSaysWhatToDoIfEveryVoterWasRestoredToBeforeASplit(t *testing.T) {
	m := newMissedSplit(t)
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	for _, node := range []cell.NodeID{1, 2, 3} {
		m.report(node, cell.ReplicaStatusReport{Range: m.whole, Leader: 1, Term: 100})
	}
	m.mustAdvise("start all but one")
}

// The metadata range went back to before a table was created, and has given the ID of one of its ranges to another.
func TestARangeOfALostTableIsNotTakenForTheRangeThatNowHasItsID(t *testing.T) {
	m := newMissedSplit(t)
	lost := m.whole
	lost.Bounds.Table, lost.Generation = 777, lost.Generation+5
	m.report(4, cell.ReplicaStatusReport{Range: lost})
	if p, recorded := m.core.Map().RangeAt(lost.Bounds); recorded {
		t.Errorf("the map has %+v", p)
	}
}

func TestATrustedMetadataRangeGivesOutNoIDThatSomeNodeStillHas(t *testing.T) {
	m := newMissedSplit(t)
	lost := m.whole
	lost.ID, lost.Bounds.Table, lost.Generation = 500, 777, 1
	m.report(1, cell.ReplicaStatusReport{Range: m.core.Map().Group().Range, AppliedEpoch: 1})
	m.report(4, cell.ReplicaStatusReport{Range: lost})
	if last := m.core.Map().Ledger.LastRange; last < lost.ID {
		t.Errorf("the next range gets the ID %d", last+1)
	}
}

// The node that has the lost table's range is away, so the controller cannot know how many IDs it has forgotten.
func TestATrustedMetadataRangeGivesOutNoIDThatAMissingNodeMayHave(t *testing.T) {
	m := newMissedSplit(t)
	create := func(name string) *cell.Delta {
		d, err := m.core.CreateTable(m.now, adminapi.TableSpec{Name: name, Replicas: 3})
		m.must(err)
		return d
	}
	lost := create("scratch")
	m.report(1, cell.ReplicaStatusReport{Range: m.core.Map().Group().Range, AppliedEpoch: 1})
	if id := create("stock").Rows.Ranges[0].ID; id <= lost.Rows.Ledger.LastRange {
		t.Errorf("the new table has range %d, and the lost one had up to %d", id, lost.Rows.Ledger.LastRange)
	}
}

// A request for a table does not wait for the controller's next step.
func TestATableThatIsCreatedBeforeATrustIsRecordedGetsNoOldID(t *testing.T) {
	m := newMissedSplit(t)
	create := func() (*cell.Delta, error) {
		return m.core.CreateTable(m.now, adminapi.TableSpec{Name: "stock", Replicas: 3})
	}
	lost, err := create()
	m.must(err)
	m.restartController()
	m.reportEmpty(1, 2, 3, 4, 5, 6)
	if d, _ := create(); d != nil {
		t.Errorf("before any word of the metadata range, the table got range %d", d.Rows.Ranges[0].ID)
	}

	group := cell.ReplicaStatusReport{Range: m.core.Map().Group().Range, Leader: 1, Term: cell.TermsPerTrust + 1, AppliedEpoch: 1}
	m.core.Report(m.now, controller.Report{Node: 1, Boot: 1, StatusReport: cell.StatusReport{Replicas: []cell.ReplicaStatusReport{group}}})
	d, err := create()
	m.must(err)
	for _, r := range d.Rows.Ranges {
		if r.ID <= lost.Rows.Ledger.LastRange || r.ID > d.Rows.Ledger.LastRange {
			t.Errorf("the table has range %d; the lost one had up to %d, and the last ID is %d", r.ID, lost.Rows.Ledger.LastRange, d.Rows.Ledger.LastRange)
		}
	}
}

func TestStatusAdvisesNoTrustForARangeOfWhichNoCopyIsLeft(t *testing.T) {
	m := newMissedSplit(t)
	m.restartController()
	m.reportEmpty(1, 2, 3, 4, 5, 6)
	if p := m.problemOf(m.whole.ID); !p.NoCopy || p.DisksLost || strings.Contains(p.Message, "node trust") {
		t.Errorf("with no copy, status has %+v", p)
	}
	m.report(1, cell.ReplicaStatusReport{Range: m.whole})
	if p := m.problemOf(m.whole.ID); p.NoCopy || !strings.Contains(p.Message, "node trust") {
		t.Errorf("with one copy, status has %+v", p)
	}
}

// problemOf returns the first problem that status has with a range.
func (m *missedSplit) problemOf(id cell.RangeID) adminapi.Problem {
	problems := m.status().Problems
	i := slices.IndexFunc(problems, func(p adminapi.Problem) bool { return p.Range == uint64(id) })
	if i < 0 {
		m.t.Fatalf("status has no problem with range %d: %+v", id, problems)
	}
	return problems[i]
}

func TestTheMapDoesNotGoBackToATrustedReplicaWhileANodeHasMovesThatItMissed(t *testing.T) {
	m := newMissedSplit(t)
	moved := m.whole
	moved.Generation += 8
	moved.Replicas = cell.NewRange(0, moved.Bounds, []cell.NodeID{4, 5, 6}).Replicas
	givesUpMoves := func() bool {
		for _, node := range []cell.NodeID{2, 3} {
			m.core.Report(m.now, controller.Report{Node: node, Boot: 1, StatusReport: cell.StatusReport{Left: []cell.RangeID{moved.ID}}})
		}
		m.report(1, cell.ReplicaStatusReport{Range: m.whole, Applied: 10, Term: 100 * cell.TermsPerTrust})
		p, _ := m.core.Map().RangeAt(moved.Bounds)
		return p.TrustEpoch > 0
	}
	m.restartController()
	m.report(1, cell.ReplicaStatusReport{Range: m.whole, Applied: 10, Term: 100 * cell.TermsPerTrust})
	m.report(4, cell.ReplicaStatusReport{Range: moved, Applied: 20})
	if m.reportEmpty(5, 6); givesUpMoves() {
		t.Fatal("the map has given up moves that a node has")
	}
	if m.reportEmpty(4); !givesUpMoves() {
		t.Error("the nodes that left are not told to take the trusted copy")
	}
}

// outlast lets some nodes fall silent until they count as dead, while the others go on reporting.
func (m *missedSplit) outlast(report func()) {
	for end := m.now.Add(time.Minute); m.now.Before(end); m.now = m.now.Add(time.Second / 2) {
		report()
	}
}

// The range has moved to nodes 4 to 6, which the map does not know, and has all its writes there.
func TestTheMapDoesNotGoBackToATrustedReplicaWhileANodeThatMayHaveItsMovesIsDown(t *testing.T) {
	m := newMissedSplit(t)
	report := func() {
		for _, node := range []cell.NodeID{2, 3} {
			m.core.Report(m.now, controller.Report{Node: node, Boot: 1, StatusReport: cell.StatusReport{Left: []cell.RangeID{m.whole.ID}}})
		}
		m.report(1, cell.ReplicaStatusReport{Range: m.whole, Applied: 10, Term: 100 * cell.TermsPerTrust})
		m.reportEmpty(4)
	}
	m.restartController()
	if m.outlast(report); m.mayServe() {
		t.Fatal("the map has given up the range's moves, though two nodes have not been asked")
	}
	if p := m.problemOf(m.whole.ID); p.DisksLost || !slices.Equal(p.WaitsFor, []string{"n5", "n6"}) {
		t.Errorf("status has %+v", p)
	}
	if m.reportEmpty(5, 6); !m.mayServe() {
		t.Error("the map keeps moves that no node has")
	}
}

// Node 6 may be a learner, or have the range from before a split, or have it from a move that the map missed.
func TestStatusDoesNotSayThatNoCopyIsLeftWhileANodeIsDown(t *testing.T) {
	m := newMissedSplit(t)
	m.restartController()
	m.outlast(func() { m.reportEmpty(1, 2, 3, 4, 5) })
	if p := m.problemOf(m.whole.ID); p.NoCopy || !slices.Equal(p.WaitsFor, []string{"n6"}) {
		t.Errorf("with a node down, status has %+v", p)
	}
	if m.reportEmpty(6); !m.problemOf(m.whole.ID).NoCopy {
		t.Errorf("with every node empty, status has %+v", m.problemOf(m.whole.ID))
	}
}

func TestTheMapTakesBackMovesOnlyOnceNoVoterHasThem(t *testing.T) {
	m := newMissedSplit(t)
	moved := m.whole
	moved.Generation += 8
	moved.Replicas = cell.NewRange(0, moved.Bounds, []cell.NodeID{1, 5, 6}).Replicas
	mapped := func() cell.Generation {
		m.report(1, cell.ReplicaStatusReport{Range: m.whole, Applied: 10, Term: 100 * cell.TermsPerTrust})
		p, _ := m.core.Map().RangeAt(moved.Bounds)
		return p.Generation
	}
	m.report(5, cell.ReplicaStatusReport{Range: moved, Applied: 20})
	if m.reportEmpty(6); mapped() != moved.Generation {
		t.Fatal("the map has given up moves that a voter has")
	}
	if m.reportEmpty(5); mapped() != m.whole.Generation {
		t.Error("the map keeps moves that no voter has")
	}
}

// The map goes back to the members of node 1's replica. The trusted log has one more move, which node 2 then applies.
func TestAFollowerThatCatchesUpWithATrustedRangeGivesItNoKeysOfAPartThatSplitOff(t *testing.T) {
	m := newMissedSplit(t)
	moved := m.left
	moved.Generation += 8
	moved.Replicas = cell.NewRange(0, moved.Bounds, []cell.NodeID{1, 5, 6}).Replicas
	m.report(5, cell.ReplicaStatusReport{Range: moved, Applied: 20})
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	m.reportEmpty(5, 6)
	const term = 100 * cell.TermsPerTrust
	m.report(1, cell.ReplicaStatusReport{Range: m.whole, Applied: 10, Term: term})
	if p, _ := m.core.Map().RangeAt(m.left.Bounds); p.Generation != m.whole.Generation {
		t.Fatalf("the map has not taken back the moves: %+v", p)
	}

	later := m.whole
	later.Generation++
	m.report(1, cell.ReplicaStatusReport{Range: later, Applied: 12, Leader: 1, Term: term, AppliedEpoch: 100})
	m.report(2, cell.ReplicaStatusReport{Range: later, Applied: 11, Leader: 1, Term: term})
	if p, _ := m.core.Map().RangeAt(m.left.Bounds); p.Bounds != m.left.Bounds {
		t.Errorf("the map gives range %d the keys %v, and range %d has %v", p.ID, p.Bounds, m.right.ID, m.right.Bounds)
	}
}

// Node 1 stopped first. Node 2 stopped after more writes and a move, and the range then left it. Both are trusted.
func TestATrustedFormerVoterIsNotToldToEraseTheLatestCopy(t *testing.T) {
	m := newMissedSplit(t)
	moved := m.left
	moved.Generation += 8
	moved.Replicas = cell.NewRange(0, moved.Bounds, []cell.NodeID{1, 5, 6}).Replicas
	m.report(5, cell.ReplicaStatusReport{Range: moved, Applied: 20})
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	m.reportEmpty(5, 6)

	later := m.whole
	later.Generation += 4
	later.Replicas = cell.NewRange(0, later.Bounds, []cell.NodeID{1, 2, 4}).Replicas
	const term = 100 * cell.TermsPerTrust
	for range 2 {
		if stop := m.report(2, cell.ReplicaStatusReport{Range: later, Applied: 15, Term: term}).Stop; stop != "" {
			t.Fatalf("the node with the latest copy is told: %s", stop)
		}
		m.report(1, cell.ReplicaStatusReport{Range: m.whole, Applied: 10, Term: term})
	}
}

func TestATrustedRangeDiscardsAPartThatHasLeftForAnotherCell(t *testing.T) {
	m := newMissedSplit(t)
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	shrunk := *m.core.Map()
	shrunk.Tables = slices.Clone(shrunk.Tables)
	shrunk.Tables[0].Copy = true
	for _, p := range shrunk.Ranges[1:] {
		shrunk.Tables[0].Parts = append(shrunk.Tables[0].Parts, p.Bounds)
	}
	m.core = controller.NewCore(m.now, &shrunk, m.policy, slog.New(slog.DiscardHandler))
	m.reportEmpty(2, 3, 4, 5, 6)
	split := m.reportTrusted(m.whole)
	if split == nil || split.At != m.right.Bounds.First || split.Right != 0 || m.mayServe() {
		t.Fatalf("it is ordered to make the split %+v, and whether it may serve is %v", split, m.mayServe())
	}
	left, _ := m.whole.SplitBy(*split)
	if m.reportTrusted(left); !m.mayServe() {
		t.Error("the trust is not recorded")
	}
}

// Both have restarted, and have applied the same. Only the former voter's log has the last write.
func TestStatusNamesAFormerVoterWhoseLogIsTheLongest(t *testing.T) {
	m := newMissedSplit(t)
	moved := m.whole
	moved.Generation += 8
	moved.Replicas = cell.NewRange(0, moved.Bounds, []cell.NodeID{1, 5, 6}).Replicas
	m.report(5, cell.ReplicaStatusReport{Range: moved, Applied: 20})
	for range 60 {
		m.now = m.now.Add(tick)
		m.reportEmpty(3, 4, 5, 6)
		m.report(1, cell.ReplicaStatusReport{Range: m.whole, Applied: 10, Logged: 10})
		former := []cell.ReplicaStatusReport{{Range: m.whole, Applied: 10, Logged: 11}}
		m.core.Report(m.now, controller.Report{Node: 2, Boot: 1, StatusReport: cell.StatusReport{FormerVoters: former}})
	}
	advises := func(p adminapi.Problem) bool { return strings.Contains(p.Message, "the latest copy is on n2") }
	if problems := m.status().Problems; !slices.ContainsFunc(problems, advises) {
		t.Errorf("status says %+v", problems)
	}
}

func TestStatusAdvisesATrustOfALeaderThatMissedAMoveOnlyOnceTheLaterCopiesAreGone(t *testing.T) {
	m := newMissedSplit(t)
	moved := m.whole
	moved.Generation += 4
	moved.Replicas = append(slices.Clone(m.whole.Replicas[:2]), cell.Replica{ID: cell.NewReplicaID(moved.Generation, 6), Role: cell.Voter})
	advisesTrust := func() bool {
		return slices.ContainsFunc(m.status().Problems, func(p adminapi.Problem) bool {
			return p.Range == uint64(moved.ID) && strings.Contains(p.Message, "node trust")
		})
	}
	m.report(6, cell.ReplicaStatusReport{Range: moved})
	m.report(2, cell.ReplicaStatusReport{Range: m.whole, Leader: 1, Term: 9})
	m.report(1, cell.ReplicaStatusReport{Range: m.whole, Leader: 1, Term: 9, Stranded: true})
	if advisesTrust() {
		t.Error("it advises a trust while a voter has the move")
	}
	if m.reportEmpty(6); !advisesTrust() {
		t.Errorf("status has %+v", m.status().Problems)
	}
}

// After a power cut, the voters may have a move only in their logs, until a new leader has applied it again.
func TestStatusAdvisesNoTrustOfALeaderThatMayHaveTheMoveInItsLog(t *testing.T) {
	m := newMissedSplit(t)
	moved := m.whole
	moved.Generation += 4
	advisesTrust := func() bool {
		return slices.ContainsFunc(m.status().Problems, func(p adminapi.Problem) bool {
			return p.Range == uint64(moved.ID) && strings.Contains(p.Message, "node trust")
		})
	}
	m.report(3, cell.ReplicaStatusReport{Range: moved})
	m.report(3, cell.ReplicaStatusReport{Range: m.whole, Leader: 1, Term: 9})
	m.report(2, cell.ReplicaStatusReport{Range: m.whole, Leader: 1, Term: 9})
	m.report(1, cell.ReplicaStatusReport{Range: m.whole, Leader: 1, Term: 9, Stranded: true, Applied: 5, Logged: 8})
	if advisesTrust() {
		t.Error("it advises a trust of a leader that has entries to apply")
	}
	m.report(1, cell.ReplicaStatusReport{Range: m.whole, Leader: 1, Term: 9, Stranded: true, Applied: 8, Logged: 8})
	if !advisesTrust() {
		t.Errorf("status has %+v", m.status().Problems)
	}
}
