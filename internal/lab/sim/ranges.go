package sim

import (
	"reflect"
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// ranges is the truth about a cell's ranges, pieced together from every replica
// as it changes. It fails the run when two of them cannot both be right.
type ranges struct {
	site *site
	all  []*history // In order of birth.
	byID map[cell.RangeID]*history

	// partners are the nodes that have ever voted together in a range of three.
	partners map[[2]cell.NodeID]bool

	// outlived has the term of each replica that was running when its range lost the disks of a majority. Such a
	// replica may have applied entries that an operator then gives up, and keeps them until a leader contradicts it.
	outlived map[holding]uint64

	// renumbered has the ranges whose latest generations only a learner may have kept. A trust gives those up, and
	// the range then uses their numbers again.
	renumbered map[cell.RangeID]bool
}

type holding struct {
	holder *machine
	id     cell.RangeID
}

// A history is all that has been seen of one range.
type history struct {
	cell.Range  // The newest generation.
	generations []cell.Range

	leader  cell.NodeID // Of the latest term that had one.
	term    uint64
	leaders map[uint64]cell.NodeID

	contents map[uint64]contents // By applied index.
	measured store.State
	bytes    uint64
}

type contents struct {
	holder *machine
	state  store.State
	digest uint64
}

func newRanges(s *site) *ranges {
	return &ranges{
		site: s, byID: map[cell.RangeID]*history{}, partners: map[[2]cell.NodeID]bool{}, outlived: map[holding]uint64{},
		renumbered: map[cell.RangeID]bool{},
	}
}

// at returns the range that holds a position, or nil if none has started.
func (rs *ranges) at(table keyspace.TableID, p keyspace.Position) (found *history) {
	for _, h := range rs.all {
		if h.Bounds.Contains(table, p) && (found == nil || h.Generation > found.Generation || h.Generation == found.Generation && rs.isMapped(h)) {
			found = h
		}
	}
	return found
}

// isMapped tells a range from an earlier one with the same keys, which the map lost when it went back.
func (rs *ranges) isMapped(h *history) bool {
	return rs.site.latest != nil && slices.ContainsFunc(rs.site.latest.Ranges, func(p cell.Placement) bool { return p.ID == h.ID })
}

func (rs *ranges) observe(m *machine, statusReport cell.StatusReport) {
	for i, replica := range statusReport.Replicas {
		rs.generation(m, replica.Range)
		if replica.Leader != 0 {
			rs.led(replica.Range.ID, replica.Term, replica.Leader)
		}
		if i > 0 && statusReport.Replicas[i-1].Range.Bounds.Overlaps(replica.Range.Bounds) {
			rs.site.failf("%v holds r%d and r%d, which overlap", m, statusReport.Replicas[i-1].Range.ID, replica.Range.ID)
		}
	}
}

func (rs *ranges) generation(m *machine, r cell.Range) {
	h := rs.byID[r.ID]
	if h == nil {
		h = &history{leaders: map[uint64]cell.NodeID{}, contents: map[uint64]contents{}}
		rs.byID[r.ID], rs.all = h, append(rs.all, h)
		if r.Generation > 1 {
			rs.site.note(rangeSplit, m)
		}
	}
	i := slices.IndexFunc(h.generations, func(known cell.Range) bool {
		return known.Generation == r.Generation && (known.TrustEpoch == r.TrustEpoch || !rs.renumbered[r.ID])
	})
	if i >= 0 {
		if known := h.generations[i]; known.Bounds != r.Bounds || !slices.Equal(known.Replicas, r.Replicas) {
			rs.site.failf("%v has %+v, and another replica had %+v", m, r, known)
		}
		return
	}
	if h.generations = append(h.generations, r); r.Generation > h.Generation {
		h.Range = r
	}
	if r.Joint() {
		rs.site.note(votersSwapped, m)
	}
	for _, voters := range r.Electorates() {
		rs.electorate(r, voters)
	}
}

func (rs *ranges) electorate(r cell.Range, voters []cell.ReplicaID) {
	if r.ID == cell.GroupRange && len(voters) == 1 {
		return // The founder.
	}
	crowds := map[string]int{}
	for _, id := range voters {
		domain := rs.site.machine(id.Node()).domain
		if crowds[domain]++; crowds[domain] > len(voters)/2 {
			rs.site.failf("%s holds a majority of %+v", domain, r)
		}
		for _, other := range voters {
			if other != id && rs.site.machine(id.Node()).sharesHostWith(rs.site.machine(other.Node())) {
				rs.site.failf("one host has two voters of %+v", r)
			}
			if len(voters) < 5 {
				rs.partners[[2]cell.NodeID{id.Node(), other.Node()}] = true
			}
		}
	}
}

// led notes that a node leads a term, by its own word or a follower's.
func (rs *ranges) led(id cell.RangeID, term uint64, leader cell.NodeID) {
	h := rs.byID[id]
	if h == nil {
		return // It has split off in this very turn, and the status report is to come.
	}
	switch earlier := h.leaders[term]; earlier {
	case leader:
	case 0:
		if h.leaders[term] = leader; term > h.term {
			rs.site.clients.challenge(h.Bounds, h.leader, leader)
			h.leader, h.term = leader, term
		}
		rs.site.note(termLed, rs.site.machine(leader))
	default:
		rs.site.failf("n%d and n%d have both led r%d in term %d", earlier, leader, id, term)
	}
}

// compareReplicas reads every store, and compares each replica with any other
// that has ever been read at the same index.
func (rs *ranges) compareReplicas() {
	for _, m := range rs.site.those(func(m *machine) bool { return m.up() && m != rs.site.tampered && !m.process.chores.jammed() }) {
		m.process.guard(func() {
			m.process.chores.finishWrite()
			states, _, err := m.process.store.Replicas()
			m.process.check(err)
			for _, state := range states {
				m.process.check(checkExpiryIndex(m.process.store, state.Range.Bounds))
				if h := rs.byID[state.Range.ID]; h != nil {
					rs.compare(h, contents{holder: m, state: state, digest: h.read(m.process)})
				}
			}
		})
	}
}

// read returns the digest of a replica, and notes its size.
func (h *history) read(p *process) uint64 {
	export, err := p.store.Export(h.ID)
	p.check(err)
	defer export.Close()
	bytes := 0
	for !export.Done() {
		chunk, err := export.Next(1 << 20)
		p.check(err)
		bytes += len(chunk)
	}
	if export.State.Index >= h.measured.Index {
		h.measured, h.bytes = export.State, uint64(bytes)
	}
	return export.Contents()
}

func (rs *ranges) compare(h *history, c contents) {
	if h.ID == rs.site.forked && cell.TrustEpochOf(c.state.Term) == 0 {
		return
	}
	other, seen := h.contents[c.state.Index]
	if !seen || rs.wasGivenUp(h, other, c) {
		h.contents[c.state.Index] = c
		return
	}
	if rs.wasGivenUp(h, c, other) {
		return
	}
	rs.site.tally[replicasCompared]++
	if other.digest != c.digest || !reflect.DeepEqual(other.state, c.state) {
		rs.site.failf("r%d differs at index %d:\n  %v has %x, %+v\n  %v had %x, %+v",
			h.ID, c.state.Index, c.holder, c.digest, c.state, other.holder, other.digest, other.state)
	}
}

// wasGivenUp reports whether some contents are from before a trust, which put another entry at their index.
func (rs *ranges) wasGivenUp(h *history, old, replacement contents) bool {
	// An old log may bring out a split only after the trust has revived that part from an earlier copy.
	bornLate := old.state.Index == 1 && rs.site.lostHistory
	return (bornLate || old.state.Term <= rs.outlived[holding{old.holder, h.ID}]) &&
		cell.TrustEpochOf(old.state.Term) < cell.TrustEpochOf(replacement.state.Term)
}

// size returns a range's bytes when it was last read, unless it has split since.
func (rs *ranges) size(r cell.Range) uint64 {
	if h := rs.byID[r.ID]; h != nil && h.measured.Range.Bounds == r.Bounds {
		return h.bytes
	}
	return 0
}
