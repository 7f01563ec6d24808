package fleet

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/keyspace"
)

const (
	// LeaseTerm is how long a home may serve, counted from when it asked. It
	// rides out a 4 s pause of anybody on the way, with renewals a second apart.
	LeaseTerm  = 8 * time.Second
	RenewEvery = time.Second

	// LeaseWait is how long a failover waits for a lease to end. It assumes that
	// no machine's monotonic clock runs over 10% faster than another's.
	LeaseWait = LeaseTerm + LeaseTerm/10
)

// A Grant renews a home's lease on a span.
type Grant struct {
	Span     SpanID   `json:"span"`
	Epoch    Epoch    `json:"epoch"`
	Revision Revision `json:"revision"` // Of the grantor's record.
}

// Grants returns what a grantor with this map may renew for a home. The grantor
// must first have confirmed that the map is the one that its cell has stored.
func (m *Map) Grants(home string, may func(Span) bool) (grants []Grant) {
	for _, s := range m.orEmpty().Spans {
		if s.Home.Cell == home && s.Phase != Fenced && may(s) {
			grants = append(grants, Grant{Span: s.ID, Epoch: s.Epoch, Revision: s.Revision})
		}
	}
	return grants
}

// A Lease is a cell's right to acknowledge writes and reads in part of a copy.
type Lease struct {
	Bounds keyspace.Bounds `json:"bounds"`
	Epoch  Epoch           `json:"epoch"`

	// Until is on the holder's monotonic clock. In a message it counts from the
	// moment at which the receiver asked.
	Until time.Duration `json:"until_ns"`
}

// Leases are what a cell or a node holds. They may overlap.
type Leases []Lease

// Cover reports whether a position is leased for an epoch at a moment.
func (ls Leases) Cover(table keyspace.TableID, p keyspace.Position, epoch Epoch, now time.Duration) bool {
	return slices.ContainsFunc(ls, func(l Lease) bool { return l.Epoch == epoch && now < l.Until && l.Bounds.Contains(table, p) })
}

// Renew returns the latest leases, with each of ls that outlasts them. A new
// envoy starts with none, and what its predecessor gave out is still good.
func (ls Leases) Renew(latest Leases, now time.Duration) Leases {
	for _, old := range ls {
		outlasted := func(l Lease) bool { return l.Bounds == old.Bounds && l.Epoch == old.Epoch && l.Until >= old.Until }
		if now < old.Until && !slices.ContainsFunc(latest, outlasted) {
			latest = append(latest, old)
		}
	}
	return latest
}
