package actorhost

import (
	"log/slog"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/mapsync"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const (
	// askSecondariesAt is how much of a lease is left when a node with no working span manager
	// asks the secondaries itself. A lease from the span manager has nearly 6 s left at the least,
	// so an ordinary election in the metadata range causes no direct requests. During an outage
	// each node then asks once in 4 s.
	askSecondariesAt = fleet.LeaseTerm / 2

	// askDirectoryAt gives the secondaries a second to answer, so that the directory hears from
	// single nodes only when a secondary fails too. It leaves time for three requests.
	askDirectoryAt = askSecondariesAt - fleet.RenewEvery

	// checkLeasesEvery is how often the node looks at its ranges' leases while it has no working
	// span manager. It is small beside the second between the two thresholds.
	checkLeasesEvery = fleet.RenewEvery / 4
)

// A LeaseHolder is the part of a node that uses leases and the fleet's map.
type LeaseHolder interface {
	// SetMap gives the map by which the node routes clients and reaches other cells.
	SetMap(*fleet.Map)

	// TrustEpoch returns that of the cell's metadata range, as the node knows it.
	TrustEpoch() cell.TrustEpoch

	// SetLeases gives the node's leases, on the lease clock.
	SetLeases(fleet.Leases)

	// LeasedRanges lists the ranges that need a lease and have a replica on the node. It calls
	// done as an actor.World would.
	LeasedRanges(done func([]fleet.LeasedRange))
}

// A leaseKeeper holds one node's leases.
//
// They usually come from the cell's span manager, which asks the grantors once for the whole cell.
// The span manager does not work while the metadata range has no majority, and a cut link can hide
// it from one node. The leaseKeeper then asks the grantors directly.
//
// Nothing here matters for safety, except that a lease counts from before it was asked for. The
// maps only say whom to ask, and fleet.Leases.Cover decides what the answers are worth.
type leaseKeeper struct {
	cell   string
	cellID string
	node   LeaseHolder
	log    *slog.Logger

	held         fleet.Leases
	managerWorks bool
	askedAt      map[string]time.Duration // When each grantor was last asked directly.

	// cellMap is the latest map that the node knows its cell to have stored. routes is the map
	// that the node has been given. While managerWorks the two are the same. Otherwise routes also
	// has what the grantors have told this node since.
	cellMap mapsync.Version
	routes  mapsync.Version

	grantorMap mapsync.Version // The last that was fetched from any grantor.
	fetching   map[string]bool // By grantor.
}

func newLeaseKeeper(cell, cellID string, node LeaseHolder, log *slog.Logger) *leaseKeeper {
	return &leaseKeeper{
		cell: cell, cellID: cellID, node: node, log: log,
		managerWorks: true, askedAt: map[string]time.Duration{}, fetching: map[string]bool{},
		routes: mapsync.Empty, grantorMap: mapsync.Empty,
	}
}

// add takes the leases in an answer, whose ends count from when the node asked. That allows for
// any delay on the way.
func (k *leaseKeeper) add(leases fleet.Leases, askedAt, now time.Duration) {
	for i := range leases {
		leases[i].Until += askedAt
	}
	k.held = k.held.Renew(leases, now)
	k.node.SetLeases(k.held)
}

// setCellMap takes a map that the cell has stored.
func (k *leaseKeeper) setCellMap(v mapsync.Version) {
	k.cellMap = v
	k.setRoutes(v)
}

// setManagerWorks says whether the span manager answered the latest request, and was not stalled.
func (k *leaseKeeper) setManagerWorks(works bool) {
	k.managerWorks = works
	if works && k.cellMap.Map != nil {
		// What the grantors said is dropped, not merged. A restored directory may have forgotten
		// some of it, and only the cell's stored map follows the rules that put that right.
		k.setRoutes(k.cellMap)
	}
}

func (k *leaseKeeper) setRoutes(v mapsync.Version) {
	if v != k.routes {
		k.routes = v
		k.node.SetMap(v.Map)
	}
}

// run renews the leases that are running out, whenever the span manager does not work.
func (k *leaseKeeper) run(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { return !k.managerWorks })
		for _, r := range actor.Await(t, k.node.LeasedRanges) {
			k.renewIfDue(t, r)
		}
		t.Sleep(checkLeasesEvery)
	}
}

func (k *leaseKeeper) renewIfDue(t *actor.Task, r fleet.LeasedRange) {
	lasts := func(d time.Duration) bool {
		return k.held.Cover(r.Bounds.Table, r.Bounds.First, r.Need, t.LeaseNow()+d)
	}
	if lasts(askSecondariesAt) {
		return
	}
	for _, secondary := range k.secondariesOf(r.Bounds) {
		k.ask(t, secondary.Cell)
	}
	if !lasts(askDirectoryAt) {
		k.ask(t, fleet.DirectoryCell)
	}
}

// secondariesOf returns a range's secondaries as the node's map has them. If the map is wrong, the
// answers bring a newer one.
func (k *leaseKeeper) secondariesOf(bounds keyspace.Bounds) []fleet.Follower {
	home := fleet.Copy{Cell: k.cell, Table: bounds.Table}
	span, found := k.routes.Map.SpanOf(home, bounds.First)
	if !found || span.Home != home {
		return nil
	}
	return span.Followers()
}

// ask sends a request to a grantor, unless one was sent within the last RenewEvery. It does not
// wait, so a grantor that is slow or out of reach delays no other.
func (k *leaseKeeper) ask(t *actor.Task, grantor string) {
	askedAt := t.LeaseNow()
	if last, asked := k.askedAt[grantor]; asked && askedAt-last < fleet.RenewEvery {
		return
	}
	k.askedAt[grantor] = askedAt
	req := fleet.DirectRenewRequest{Cell: k.cell, CellID: k.cellID, TrustEpoch: k.node.TrustEpoch()}
	t.Go(func(t *actor.Task) {
		to := actor.CellLeader(grantor)
		answer, err := actor.Call[fleet.DirectRenewal](t, to, fleet.MethodRenewDirect, req, fleet.LeaseTerm)
		if err != nil {
			k.log.Debug("cannot renew leases directly", "grantor", grantor, "error", err)
			return
		}
		if grantor == fleet.DirectoryCell && k.routes.Map.Supersedes(&fleet.Map{Era: answer.Era}) {
			return
		}
		k.add(answer.Leases, askedAt, t.LeaseNow())
		if answer.Digest != k.routes.Digest && !k.managerWorks && !k.fetching[grantor] {
			k.learnFrom(t, grantor, answer.Digest)
		}
	})
}

// learnFrom merges a grantor's map into the routes.
func (k *leaseKeeper) learnFrom(t *actor.Task, grantor string, digest fleet.Digest) {
	if digest != k.grantorMap.Digest {
		k.fetching[grantor] = true
		_, fetched, err := mapsync.Fetch(t, grantor, k.routes, k.grantorMap)
		delete(k.fetching, grantor)
		if err != nil {
			k.log.Debug("cannot fetch a grantor's map", "grantor", grantor, "error", err)
			return
		}
		k.grantorMap = fetched
	}
	if !k.managerWorks && k.routes.Map.Believes(k.grantorMap.Map, grantor) {
		k.setRoutes(k.routes.Next(k.routes.Map.Merge(k.grantorMap.Map)))
	}
}
