package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file has the faults that leave a cell's nodes without a span manager, while their ranges
// keep their majorities.

// largeCellNodes is the fewest nodes with which about half of the ranges keep their majority when the
// metadata range loses its own.
const largeCellNodes = 6

// loseMetadataMajority stops a majority of a cell's metadata range for longer than a lease.
// Meanwhile another node may restart, and the cell may be failed over.
func (f *fate) loseMetadataMajority(s *site) {
	outage := func(heal func()) { f.within(fleet.LeaseWait+2*time.Second, 3*fleet.LeaseWait, heal) }
	f.troubleUntil(outage, s, metadataMajorityLost, func() {
		victims := s.metadataMajority()
		stop := pick(f.dice, (*machine).kill, (*machine).cutPower, (*machine).pause)
		s.stopMetadataRange(victims, stop)

		if f.chance(0.3) {
			bystander := pick(f.dice, s.besides(victims...)...)
			f.within(0, fleet.LeaseWait, func() {
				bystander.kill()
				bystander.start()
			})
		}
		// The cell's streams have often stopped, so only a failover that accepts any loss is sure
		// to go ahead. An early one ends while the metadata range is still down.
		atAnyLoss := adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, Partial: true}
		if f.chance(0.6) {
			f.within(0, 2*time.Second, func() { f.operator.failOver(atAnyLoss, func(adminapi.Failover, error) {}) })
		} else if f.chance(0.5) {
			f.within(0, fleet.LeaseWait, func() { f.failOver(s) })
		}
	})
}

// stopMetadataRange stops some machines that are a majority of the metadata range.
func (s *site) stopMetadataRange(victims []*machine, stop func(*machine)) {
	for _, m := range victims {
		stop(m)
	}
	s.metadataLostAt = s.now
}

// longWithoutMetadata reports whether every lease from the cell's span manager has ended.
func (s *site) longWithoutMetadata() bool {
	return s.metadataLostAt != 0 && s.now > s.metadataLostAt+fleet.LeaseWait
}

// votersOf returns the machines of a range's voters.
func (s *site) votersOf(r cell.Range) []*machine {
	var voters []*machine
	for _, id := range r.Voters() {
		voters = append(voters, s.machine(id.Node()))
	}
	return voters
}

// metadataMajority returns a bare majority of the metadata range's voters. Of a few that it draws,
// it takes the one whose loss leaves the most ranges with a majority.
func (s *site) metadataMajority() []*machine {
	const draws = 5
	var best []*machine
	mostLeft := -1
	for range draws {
		voters := s.votersOf(s.latest.Group().Range)
		s.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		victims := voters[:len(voters)/2+1]
		survives := func(id cell.NodeID) bool { return !slices.Contains(victims, s.machine(id)) }
		left := 0
		for _, r := range s.latest.Ranges {
			if r.HasQuorum(survives) {
				left++
			}
		}
		if left > mostLeft {
			best = victims
			mostLeft = left
		}
	}
	return best
}

// cutOneLink cuts the link between two machines, often for longer than a lease. It prefers the
// links that renewals use.
func (f *fate) cutOneLink(s *site) {
	outage := func(heal func()) { f.within(time.Second, 2*fleet.LeaseWait, heal) }
	near := pick(f.dice, s.cellLeader(), s.anyMachine())
	other := pick(f.dice, s, s, f.directory, pick(f.dice, f.cells...))
	if other == s {
		far := pick(f.dice, s.besides(near)...)
		f.troubleUntil(outage, s, linkCutInCell, func() { s.network.part([]*machine{near}, []*machine{far}) })
		return
	}
	f.note(linkCutBetweenCells, nil)
	outage(f.routes.cutLink(near, pick(f.dice, other.cellLeader(), other.anyMachine())))
}

// cutLink keeps two machines of different cells from sending each other commands.
func (rs *routes) cutLink(a, b *machine) (mend func()) {
	rs.world.tracef(nil, "the link between %v and %v is cut", a, b)
	pair := [2]*machine{a, b}
	rs.cutLinks = append(rs.cutLinks, pair)
	return func() {
		rs.cutLinks = slices.DeleteFunc(rs.cutLinks, func(other [2]*machine) bool { return other == pair })
	}
}

func (rs *routes) linkIsCut(a, b *machine) bool {
	return slices.Contains(rs.cutLinks, [2]*machine{a, b}) || slices.Contains(rs.cutLinks, [2]*machine{b, a})
}
