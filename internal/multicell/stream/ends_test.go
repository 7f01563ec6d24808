package stream

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A span whose End is forgotten gets a cut-off of zero, and a salvage then lists all that its old home wrote.
func TestAFailoverOfManySpansKeepsEveryEndUntilItIsCollected(t *testing.T) {
	const spans = maxEnds + 10
	m := new(fleet.Map)
	r := &receiver{id: 1, receiverSet: &ReceiverSet{serial: 1, fleet: m}}
	for i := range spans {
		newHome := fleet.Follower{Copy: fleet.Copy{Table: fleet.FirstCopy + keyspace.TableID(i)}, Stream: r.id}
		s := fleet.Span{Epoch: 2, Home: newHome.Copy, RetiredCopies: []fleet.RetiredCopy{{Epoch: 1, NewHome: newHome}}}
		m.Spans = append(m.Spans, s)
		left := progress{Epoch: 1, Bounds: s.Bounds(newHome.Copy), Through: 7}
		r.members = append(r.members, &member{progress: left, task: new(actor.Task)})
	}
	var next head
	r.follow(nil, &next)
	if len(next.Ends) != spans {
		t.Errorf("the stream has the ends of %d of its %d spans", len(next.Ends), spans)
	}

	for _, s := range m.Spans {
		s.RetiredCopies[0].CutKnown = true
	}
	r.receiverSet.serial++
	r.follow(nil, &next)
	if len(next.Ends) != maxEnds {
		t.Errorf("it still has %d ends after all were collected", len(next.Ends))
	}
}
