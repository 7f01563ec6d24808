package fleet

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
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

// A Candidacy says how near an incoming copy is to replacing the standby. A backfill can take hours, and its cell's
// loss must not stop the home meanwhile.
type Candidacy string

const (
	// Candidate is a copy that cannot become the standby, so no failover can promote it, and the home waits for it in nothing.
	// A move can still make it the home, because the old one is frozen first.
	Candidate Candidacy = "candidate"

	// Nominee is a copy that may become the standby once every range of the home knows that. So the home needs its grant, and a
	// write that waits for the standby waits for it too. If it falls behind, it becomes a Candidate again.
	Nominee Candidacy = "nominee"
)

// HasCandidate reports whether the span has an incoming copy on which its home does not depend.
func (s Span) HasCandidate() bool {
	return s.Standby != nil && s.Incoming != nil && s.Incoming.Candidacy == Candidate
}

// Grantors returns the followers that a failover could promote without the home's knowing. Unless the directory renews
// the home's lease, all of them must.
func (s Span) Grantors() []Follower {
	if s.HasCandidate() {
		return []Follower{*s.Standby}
	}
	return s.Followers()
}

// A LeaseSource says whom a node has a lease from, which decides what the lease covers.
type LeaseSource uint8

// The values are part of the protocol.
const (
	FromSpanManager LeaseSource = iota
	FromDirectory
	FromSecondary // A standby, or an incoming copy.
)

// A Lease is a cell's right to acknowledge writes and reads in part of a copy.
type Lease struct {
	Bounds keyspace.Bounds `json:"bounds"`
	Epoch  Epoch           `json:"epoch"`

	// Until is on the holder's lease clock (see package celltime). In a message it counts from the
	// moment at which the receiver asked.
	Until time.Duration `json:"until_ns"`

	Source LeaseSource `json:"source,omitempty"`

	// Revision is that of the directory's record of the span. Only a lease FromDirectory has it.
	Revision Revision `json:"revision,omitempty"`

	// Secondary is the copy for which the grantor speaks. Only a lease FromSecondary has it.
	Secondary keyspace.TableID `json:"secondary,omitempty"`
}

// DirectLeases turns the grants that a grantor has made from this map into leases for one node.
func (m *Map) DirectLeases(grantor string, grants []Grant) Leases {
	var leases Leases
	for _, grant := range grants {
		s, found := m.Span(grant.Span)
		if !found || s.Revision != grant.Revision {
			panic(fmt.Sprintf("fleet: the grant %+v was not made from this map", grant))
		}
		lease := Lease{Bounds: s.Bounds(s.Home), Epoch: s.Epoch, Until: LeaseTerm}
		if grantor == DirectoryCell {
			lease.Source = FromDirectory
			lease.Revision = s.Revision
			leases = append(leases, lease)
			continue
		}
		for _, secondary := range s.Followers() {
			if secondary.Cell == grantor {
				lease.Source = FromSecondary
				lease.Secondary = secondary.Table
				leases = append(leases, lease)
			}
		}
	}
	return leases
}

// A LeaseNeed is what a range's own log says about the lease that the range needs. The zero
// LeaseNeed is that of a range that needs none.
type LeaseNeed struct {
	Epoch    Epoch
	Revision Revision // Of the record that gave the range its role.

	// Secondaries are the standby and the incoming copy, or zero for one that does not exist or is a Candidate.
	Secondaries [2]keyspace.TableID
}

// A LeasedRange is a range that may serve only under a lease.
type LeasedRange struct {
	Bounds keyspace.Bounds
	Need   LeaseNeed
}

// Leases are what a cell or a node holds. They may overlap.
type Leases []Lease

// Cover reports whether a range with some need may serve a position at a moment.
//
// This is the holder's half of the lease protocol. A home that is cut off cannot learn that a
// failover has replaced it, so it must stop by itself. It serves only under a lease, which counts
// from before the holder asked for it. There are two grantors, the directory and the standby. Each
// confirms that its record of the span is the stored one before it grants. A failover stores a
// fence with both, and then waits for LeaseWait.
//
// The invariant is that every lease under which a range serves was granted by the directory, or
// by every secondary that a failover could promote. Then no holder outlasts the wait, however many
// holders there are. The difficulty is that the secondaries change, and a holder's map may be stale.
// A node gets a lease in one of two ways, and each deals with that:
//
//   - Usually the cell's span manager asks, and passes the lease on to every node. It first confirms
//     with the metadata range that its map is the cell's latest, and it checks the grants against
//     that map. A secondary that the cell learns of later is fenced later too. So such a lease covers
//     any range in its epoch.
//   - A node that has no working span manager asks the grantors directly. Nothing can confirm its
//     map, so the map has no say. The range checks the grants against its own log instead: it needs
//     one from each secondary that the log names, or one from a directory whose record is no older
//     than the range's role. A secondary can be promoted only after it has copied the range, and the
//     range lets it copy only once the log names it. A Candidate can be promoted only once the log has
//     its nomination. A leader whose log is stale cannot commit a write or confirm a read.
//
// Without the second check, this could happen. The standby moves from west to north, and west does
// not hear of it. A node of the home restarts with an old map, and west renews its lease. A failover
// fences the directory and north, and promotes north, while the node goes on acknowledging writes.
// The check on the directory's revision prevents the same failure when the directory has been
// restored from a disk that knows only of west.
//
// See journal/101-leases-and-roles.md and journal/530-leases-without-the-metadata-range.md.
func (ls Leases) Cover(table keyspace.TableID, p keyspace.Position, need LeaseNeed, now time.Duration) bool {
	missing := need.Secondaries
	for i := range ls {
		lease := &ls[i]
		if lease.Epoch != need.Epoch || now >= lease.Until || !lease.Bounds.Contains(table, p) {
			continue
		}
		switch lease.Source {
		case FromSpanManager:
			return true
		case FromDirectory:
			if lease.Revision >= need.Revision {
				return true
			}
		case FromSecondary:
			for j := range missing {
				if missing[j] == lease.Secondary {
					missing[j] = 0
				}
			}
		}
	}
	var none [2]keyspace.TableID
	return need.Secondaries != none && missing == none
}

// EndingSooner returns the same leases, with each end moved back by d.
func (ls Leases) EndingSooner(d time.Duration) Leases {
	sooner := slices.Clone(ls)
	for i := range sooner {
		sooner[i].Until -= d
	}
	return sooner
}

// Renew returns the latest leases, with each of ls that outlasts them. A new span
// manager starts with none, and what its predecessor gave out is still good.
func (ls Leases) Renew(latest Leases, now time.Duration) Leases {
	for _, old := range ls {
		if now < old.Until && !slices.ContainsFunc(latest, old.replacedBy) {
			latest = append(latest, old)
		}
	}
	return latest
}

// replacedBy reports whether another lease is the same as this one, except that it may end later.
func (l Lease) replacedBy(other Lease) bool {
	l.Until = max(l.Until, other.Until)
	return l == other
}
