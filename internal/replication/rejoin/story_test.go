package rejoin

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// TestStories runs the scripts in testdata. The replica that restarts is on
// node 1, and a position is written (term, index).
//
//	restart TESTIMONY           with what its own disk holds
//	hear from=N TESTIMONY       an answer to its present question, or with late, to the first
//	hint from=N                 a Raft message from a node
//	wait for=D
//	replayed                    its node has replayed the log, and reads answers from now on
//	append last=P               its log grows
//	candidate term=T last=P     would it vote?
//	split index=I               would the new range be newborn?
//	trust [down=N] | vouch
//
// A TESTIMONY is blank, or has term=T and last=P. It may add unsound, members
// (generation=G voters=(...) and so on), and proposed=(...) for a next generation's voters.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, new(story).tell)
	})
}

type story struct {
	inquiry *Inquiry
	own     Testimony
	now     time.Duration
}

const firstNonce = 7

func (s *story) tell(t *testing.T, d *datadriven.TestData) string {
	switch d.Cmd {
	case "restart":
		s.own = s.testimony(t, d)
		s.inquiry = Start(replicaOn(1), firstNonce, s.now, 0)
	case "hear":
		s.inquiry.Hear(cell.NodeID(scan[int](t, d, "from")), s.answer(t, d))
	case "hint":
		s.inquiry.Hint(cell.NodeID(scan[int](t, d, "from")))
		return fmt.Sprint("asks ", s.inquiry.Witnesses(s.own))
	case "wait":
		s.now += scan[time.Duration](t, d, "for")
	case "replayed":
		s.inquiry.RestartGrace(s.now, 0)
	case "append":
		s.own.Last = position(t, d)
	case "trust":
		s.inquiry.Trust(s.own, func(node cell.NodeID) bool { return int(node) != scan[int](t, d, "down") })
	case "vouch":
		s.inquiry.Vouch()
	case "candidate":
		return map[bool]string{true: "may vote", false: "may not vote"}[s.inquiry.MayVote(scan[uint64](t, d, "term"), position(t, d))]
	case "split":
		return map[bool]string{true: "newborn", false: "must inquire"}[s.inquiry.Postdates(scan[uint64](t, d, "index"))]
	default:
		d.Fatalf(t, "unknown directive")
	}
	s.inquiry.Judge(s.own, s.now)
	return s.verdict()
}

func (s *story) verdict() string {
	switch q := s.inquiry; {
	case q.Sound():
		return fmt.Sprintf("sound in term %d", q.Term())
	case !q.Mute():
		return fmt.Sprintf("in term %d, and behind until %v", q.Term(), q.floor)
	case q.Question().Fence != 0:
		return fmt.Sprintf("mute; waits for %v; fences at term %d", q.WaitsFor(s.own), q.Question().Fence)
	}
	return fmt.Sprintf("mute; waits for %v", s.inquiry.WaitsFor(s.own))
}

func (s *story) answer(t *testing.T, d *datadriven.TestData) Testimony {
	answer := s.testimony(t, d)
	switch answer.Nonce = s.inquiry.Question().Nonce; {
	case d.HasArg("late"):
		answer.Nonce = firstNonce
	case d.HasArg("to-predecessor"):
		answer.Nonce = firstNonce - 1
	}
	return answer
}

func (s *story) testimony(t *testing.T, d *datadriven.TestData) Testimony {
	if d.HasArg("blank") {
		return Testimony{}
	}
	testimony := Testimony{Range: s.own.Range, Term: scan[uint64](t, d, "term"), Last: position(t, d), Sound: !d.HasArg("unsound")}
	if d.HasArg("voters") {
		testimony.Range = &cell.Range{Generation: cell.Generation(max(1, scan[int](t, d, "generation")))}
		for _, role := range []cell.Role{cell.Voter, cell.Learner} {
			testimony.Range.Replicas = append(testimony.Range.Replicas, replicas(t, d, string(role)+"s", role)...)
		}
		for _, role := range []cell.Role{cell.Incoming, cell.Outgoing} {
			testimony.Range.Replicas = append(testimony.Range.Replicas, replicas(t, d, string(role), role)...)
		}
	}
	if d.HasArg("proposed") {
		testimony.Proposed = []cell.Range{{Generation: testimony.Range.Generation + 1, Replicas: replicas(t, d, "proposed", cell.Voter)}}
	}
	return testimony
}

func replicaOn(node int) cell.ReplicaID { return cell.NewReplicaID(1, cell.NodeID(node)) }

func replicas(t *testing.T, d *datadriven.TestData, key string, role cell.Role) (list []cell.Replica) {
	for _, node := range scan[[]int](t, d, key) {
		list = append(list, cell.Replica{ID: replicaOn(node), Role: role})
	}
	return list
}

func position(t *testing.T, d *datadriven.TestData) (p raftlog.Position) {
	d.ScanArgs(t, "last", &p.Term, &p.Index)
	return p
}

func scan[T any](t *testing.T, d *datadriven.TestData, key string) (v T) {
	d.MaybeScanArgs(t, key, &v)
	return v
}
