package stream

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A replaced standby stays in the map for a while, but its stream's lag does not count it.
func TestAReceiverSetSpeaksForNoCopyThatHasStoppedFollowing(t *testing.T) {
	standby, replaced := fleet.Copy{Cell: "west", Table: 11}, fleet.Copy{Cell: "west", Table: 12}
	span := fleet.Span{Last: 99, Standby: &fleet.Follower{Copy: standby}, RetiredCopies: []fleet.RetiredCopy{{Copy: replaced}}}
	d := &ReceiverSet{config: Config{Cell: "west"}, fleet: &fleet.Map{Spans: []fleet.Span{span}}}
	if !d.keeps(standby.Table, 7) || d.keeps(replaced.Table, 7) {
		t.Errorf("it keeps the standby: %v, and the replaced copy: %v", d.keeps(standby.Table, 7), d.keeps(replaced.Table, 7))
	}
}
