package controller_test

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// reportOffer has a node report that its replica from before the split is offered a snapshot of the first part.
// It returns the order that the node gets, which is empty if there is none.
func (m *missedSplit) reportOffer(node cell.NodeID, logged uint64, trusted bool) cell.Shed {
	m.now = m.now.Add(tick)
	reply, _ := m.core.Report(m.now, controller.Report{Node: node, Boot: 1, StatusReport: cell.StatusReport{
		Replicas:  []cell.ReplicaStatusReport{{Range: m.whole, Applied: 10, Logged: logged, AppliedEpoch: m.whole.TrustEpoch}},
		Shrinking: []cell.Shrinking{{Range: m.whole.ID, From: m.right.Bounds.First, Trusted: trusted}},
	}})
	m.now = m.now.Add(tick)
	if i := slices.IndexFunc(reply.Orders, func(o cell.Order) bool { return o.Shed != nil }); i >= 0 {
		return *reply.Orders[i].Shed
	}
	return cell.Shed{}
}

func TestAReplicaShedsKeysOnlyForACopyThatIsReportedAfterItAsks(t *testing.T) {
	m := newMissedSplit(t)
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	if shed := m.reportOffer(1, 10, true); len(shed.Safe)+len(shed.Revive) > 0 {
		t.Fatalf("on an old report, it is ordered %+v", shed)
	}
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	if shed := m.reportOffer(1, 10, true); !slices.Equal(shed.Safe, []keyspace.Bounds{m.right.Bounds}) || len(shed.Revive) > 0 {
		t.Fatalf("it is ordered %+v", shed)
	}
}

func TestALostPartIsRevivedOnlyFromATrustedReplicaOnceEveryNodeHasReported(t *testing.T) {
	for _, mapHasPart := range []bool{true, false} {
		m := newMissedSplit(t)
		if m.report(2, cell.ReplicaStatusReport{Range: m.left}); mapHasPart {
			m.report(4, cell.ReplicaStatusReport{Range: m.right})
		}
		m.outlast(func() {
			m.report(2, cell.ReplicaStatusReport{Range: m.left})
			m.reportEmpty(3, 4, 5)
			m.reportOffer(1, 10, false)
		})
		if shed := m.reportOffer(1, 10, true); len(shed.Safe)+len(shed.Revive) > 0 {
			t.Fatalf("while a node is down, it is ordered %+v", shed)
		}
		m.mustAdvise("start n6")
		m.reportOffer(1, 10, false)
		m.reportEmpty(3, 4, 5, 6)
		if shed := m.reportOffer(1, 10, false); len(shed.Safe)+len(shed.Revive) > 0 {
			t.Fatalf("with no trust, it is ordered %+v", shed)
		}
		m.mustAdvise("node trust n1")

		m.reportOffer(1, 10, true)
		m.report(2, cell.ReplicaStatusReport{Range: m.left})
		shed := m.reportOffer(1, 10, true)
		lost, _ := m.core.Map().RangeAt(m.right.Bounds)
		if len(shed.Revive) != 1 {
			t.Fatalf("it is ordered %+v", shed)
		}
		part := shed.Revive[0]
		_, isMember := part.ReplicaOn(1)
		outranks := part.Generation > lost.Generation && part.TrustEpoch > lost.TrustEpoch
		if part.ID != lost.ID || part.Bounds != m.right.Bounds || !outranks || !isMember || len(part.Voters()) != 3 {
			t.Errorf("it is to revive %+v as %+v", lost, part)
		}
	}
}

func TestOfTwoReplicasThatMissedASplitOnlyTheLaterKeepsTheLostPart(t *testing.T) {
	for _, lead := range []uint64{0, 5} {
		m := newMissedSplit(t)
		m.report(2, cell.ReplicaStatusReport{Range: m.left})
		m.report(4, cell.ReplicaStatusReport{Range: m.right})
		m.reportEmpty(4)
		var earlier, later cell.Shed
		for range 2 {
			earlier, later = m.reportOffer(1, 10+lead, true), m.reportOffer(3, 10, true)
		}
		if lead > 0 { // The longer log may have acknowledged writes. Only a tie goes to the higher node.
			earlier, later = later, earlier
		}
		if len(earlier.Safe) != 1 || len(earlier.Revive) != 0 || len(later.Safe) != 0 || len(later.Revive) != 1 {
			t.Errorf("they are ordered %+v and %+v", earlier, later)
		}
	}
}

// The follower has gone on after a trust, and missed the repeated split that discarded the part.
func TestAPartThatWasNeverTrustedIsALaterCopyThanTheTrustedRangeThatItSplitFrom(t *testing.T) {
	m := newMissedSplit(t)
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	m.reportEmpty(2)
	m.whole.TrustEpoch = 1
	m.reportOffer(1, 10, true)
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	if shed := m.reportOffer(1, 10, true); len(shed.Safe) != 1 || len(shed.Revive) > 0 {
		t.Errorf("it is ordered %+v", shed)
	}
}

func TestNoPartIsRevivedWhileAFormerVoterKeepsALaterCopyOfIt(t *testing.T) {
	m := newMissedSplit(t)
	m.report(2, cell.ReplicaStatusReport{Range: m.left})
	m.report(4, cell.ReplicaStatusReport{Range: m.right})
	m.reportEmpty(4)
	m.reportOffer(1, 10, true)
	m.core.Report(m.now, controller.Report{Node: 3, Boot: 1, StatusReport: cell.StatusReport{FormerVoters: []cell.ReplicaStatusReport{{Range: m.right}}}})
	if shed := m.reportOffer(1, 10, true); len(shed.Safe)+len(shed.Revive) > 0 {
		t.Errorf("it is ordered %+v", shed)
	}
}
