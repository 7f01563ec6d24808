package fleet

import (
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

// Leases are in order of position within each copy.
type Leases []Lease

// Cover reports whether all of bounds is leased for an epoch at a moment.
func (ls Leases) Cover(bounds keyspace.Bounds, epoch Epoch, now time.Duration) bool {
	for _, l := range ls {
		if l.Epoch != epoch || now >= l.Until || !l.Bounds.Contains(bounds.Table, bounds.First) {
			continue
		}
		if l.Bounds.Last >= bounds.Last {
			return true
		}
		bounds.First = l.Bounds.Last + 1
	}
	return false
}
