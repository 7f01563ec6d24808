package spanmanager

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const second = time.Second

func followed(cells ...string) fleet.Span {
	s := fleet.Span{ID: 1, Last: 99, Epoch: 2, Revision: 5, Phase: fleet.Serving, Home: fleet.Copy{Cell: "home", Table: fleet.FirstCopy}}
	for i, place := range []**fleet.Follower{&s.Standby, &s.Incoming}[:len(cells)] {
		*place = &fleet.Follower{Copy: fleet.Copy{Cell: cells[i]}}
	}
	return s
}

func granted(askedAt time.Duration, epoch fleet.Epoch, revision fleet.Revision) renewal {
	return renewal{askedAt, []fleet.Grant{{Span: 1, Epoch: epoch, Revision: revision}}}
}

func TestWhoseWordMakesALease(t *testing.T) {
	const none, directory = -fleet.LeaseTerm, fleet.DirectoryCell
	fenced := followed("west")
	fenced.Phase = fleet.Fenced
	candidate, nominee := followed("west", "north"), followed("west", "north")
	candidate.Incoming.Candidacy, nominee.Incoming.Candidacy = fleet.Candidate, fleet.Nominee
	for name, c := range map[string]struct {
		span     fleet.Span
		renewals map[string]renewal
		from     time.Duration
	}{
		"nobody's":                         {followed("west"), nil, none},
		"the directory's alone":            {followed("west", "north"), map[string]renewal{directory: granted(3*second, 2, 5)}, 3 * second},
		"not a directory that is behind":   {followed("west"), map[string]renewal{directory: granted(3*second, 2, 4)}, none},
		"the standby's alone, even behind": {followed("west"), map[string]renewal{"west": granted(4*second, 2, 1)}, 4 * second},
		"the later of those two":           {followed("west"), map[string]renewal{directory: granted(3*second, 2, 5), "west": granted(4*second, 2, 5)}, 4 * second},
		"not one follower of two":          {followed("west", "north"), map[string]renewal{"west": granted(4*second, 2, 5)}, none},
		"the earlier of two followers":     {followed("west", "north"), map[string]renewal{"west": granted(4*second, 2, 5), "north": granted(2*second, 2, 5)}, 2 * second},
		"the standby's beside a candidate": {candidate, map[string]renewal{"west": granted(4*second, 2, 5)}, 4 * second},
		"not a candidate's":                {candidate, map[string]renewal{"north": granted(4*second, 2, 5)}, none},
		"not without a nominee's":          {nominee, map[string]renewal{"west": granted(4*second, 2, 5)}, none},
		"not a former standby's":           {followed("west"), map[string]renewal{"north": granted(4*second, 2, 5)}, none},
		"not for another epoch":            {followed("west"), map[string]renewal{directory: granted(3*second, 3, 9), "west": granted(4*second, 1, 5)}, none},
		"its own, with no follower":        {followed(), nil, 9 * second},
		"nobody's once it is fenced":       {fenced, map[string]renewal{directory: granted(3*second, 2, 5), "west": granted(4*second, 2, 5)}, none},
	} {
		l := leases{renewals: c.renewals, confirmed: 9 * second}
		if got := l.until(c.span); got != c.from+fleet.LeaseTerm {
			t.Errorf("%s: the lease ends at %v, want %v", name, got, c.from+fleet.LeaseTerm)
		}
	}
}

func TestALeaseOutlivesARefusalAndASplitButNotItsEpoch(t *testing.T) {
	s := followed("west")
	l := leases{renewals: map[string]renewal{"west": granted(second, 2, 5)}, confirmed: second}
	l.extend([]fleet.Span{s})
	l.renewals["west"] = renewal{askedAt: 2 * second}
	left, right := s, s
	left.ID, left.Last, right.ID, right.First, right.Epoch = 2, 49, 3, 50, 3
	l.extend([]fleet.Span{left, right})

	end := second + fleet.LeaseTerm
	for _, c := range []struct {
		at    keyspace.Position
		epoch fleet.Epoch
		now   time.Duration
		want  bool
	}{{49, 2, end - 1, true}, {49, 2, end, false}, {50, 2, second, false}, {50, 3, second, false}} {
		if got := l.held.Cover(s.Home.Table, c.at, fleet.LeaseNeed{Epoch: c.epoch}, c.now); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
