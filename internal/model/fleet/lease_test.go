package fleet

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func TestARangeChecksDirectLeasesAgainstItsOwnRole(t *testing.T) {
	const standby, incoming, former keyspace.TableID = 11, 12, 13
	home := Copy{Cell: "east", Table: 10}
	lease := func(source LeaseSource, revision Revision, secondary keyspace.TableID) Lease {
		return Lease{
			Bounds: keyspace.Whole(home.Table), Epoch: 2, Until: LeaseTerm,
			Source: source, Revision: revision, Secondary: secondary,
		}
	}
	from := func(secondary keyspace.TableID) Lease { return lease(FromSecondary, 0, secondary) }
	expired := from(incoming)
	expired.Until = time.Second

	one := [2]keyspace.TableID{standby}
	two := [2]keyspace.TableID{standby, incoming}
	for name, c := range map[string]struct {
		secondaries [2]keyspace.TableID
		held        Leases
		want        bool
	}{
		"nothing":                           {one, nil, false},
		"the span manager's":                {two, Leases{lease(FromSpanManager, 0, 0)}, true},
		"a directory that knows the role":   {two, Leases{lease(FromDirectory, 5, 0)}, true},
		"a directory that knows more":       {two, Leases{lease(FromDirectory, 6, 0)}, true},
		"a directory that knows less":       {two, Leases{lease(FromDirectory, 4, 0)}, false},
		"the only secondary":                {one, Leases{from(standby)}, true},
		"a first copy that is on its way":   {[2]keyspace.TableID{0, incoming}, Leases{from(incoming)}, true},
		"a former standby":                  {one, Leases{from(former)}, false},
		"the standby without the incoming":  {two, Leases{from(standby), from(standby)}, false},
		"the incoming without the standby":  {two, Leases{from(incoming)}, false},
		"both secondaries":                  {two, Leases{from(incoming), from(standby)}, true},
		"both, when one of them has ended":  {two, Leases{expired, from(standby)}, false},
		"a secondary that the role has not": {[2]keyspace.TableID{}, Leases{from(standby)}, false},
	} {
		need := LeaseNeed{Epoch: 2, Revision: 5, Secondaries: c.secondaries}
		if got := c.held.Cover(home.Table, 7, need, time.Second); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// When a broken stream is replaced, one cell holds both secondaries.
func TestAGrantorSpeaksForEachOfItsOwnCopies(t *testing.T) {
	for incomingIn, want := range map[string]bool{"west": true, "north": false} {
		span := Span{
			ID: 1, Last: 99, Epoch: 2, Revision: 5, Home: Copy{"east", 10},
			Standby: &Follower{Copy: Copy{"west", 11}}, Incoming: &Follower{Copy: Copy{incomingIn, 12}},
		}
		m := &Map{Spans: []Span{span}}
		leases := m.DirectLeases("west", m.Grants("east", func(Span) bool { return true }))
		need := LeaseNeed{Epoch: 2, Revision: 5, Secondaries: [2]keyspace.TableID{11, 12}}
		if got := leases.Cover(10, 7, need, 0); got != want {
			t.Errorf("with the incoming copy in %s, west's leases cover the range: %v", incomingIn, got)
		}
	}
}

func TestRenewingKeepsALeaseFromAnotherSource(t *testing.T) {
	fromManager := Lease{Bounds: keyspace.Whole(10), Epoch: 2, Until: 5 * time.Second}
	fromStandby := Lease{Bounds: keyspace.Whole(10), Epoch: 2, Until: LeaseTerm, Source: FromSecondary, Secondary: 11}
	if got := (Leases{fromManager}).Renew(Leases{fromStandby}, 0); len(got) != 2 {
		t.Errorf("a lease that may not be enough by itself replaced one that is: %+v", got)
	}
}

func TestLeasesSurviveTheirEncoding(t *testing.T) {
	bounds := keyspace.Bounds{Table: FirstSystemCopy + 1, First: 2, Last: 1 << 63}
	want := NodeSync{Leases: Leases{
		{Bounds: bounds, Epoch: 3, Until: LeaseTerm - 1},
		{Bounds: bounds, Epoch: 4, Until: -1, Source: FromDirectory, Revision: 1 << 60},
		{Bounds: bounds, Epoch: 5, Source: FromSecondary, Secondary: FirstCopy},
	}}
	var got NodeSync
	text, _ := json.Marshal(want)
	if err := json.Unmarshal(text, &got); err != nil || !slices.Equal(got.Leases, want.Leases) {
		t.Errorf("%s is read as %+v: %v", text, got, err)
	}
}
