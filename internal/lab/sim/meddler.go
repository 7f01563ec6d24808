package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A meddler gives orders that no controller has planned, as one that was deposed
// might. They make splits and moves far more common, and worse timed.
type meddler struct {
	*site
	splits int // That are left.
}

func newMeddler(s *site) *meddler { return &meddler{site: s, splits: 8} }

func (m *meddler) meddle() {
	h := pick(m.dice, m.ranges.all...)
	switch roll := m.IntN(10); {
	case roll < 3:
		m.order(h, cell.Order{Lead: pick(m.dice, h.Members()...).Node()})
	case roll < 6 && h.ID != cell.GroupRange && m.splits > 0:
		m.splits--
		m.split(h, pick(m.dice, h.Bounds.Middle(), m.usedPosition(h)))
	default:
		m.move(h)
	}
}

// usedPosition returns that of some keys in a range, so that they are the first
// of the right side.
func (m *meddler) usedPosition(h *history) keyspace.Position {
	for _, family := range m.clients.workload.families {
		if p := keyspace.PositionOf([]byte(family.Prefix)); h.Bounds.Contains(family.Table, p) && h.Bounds.CanSplitAt(p) {
			return p
		}
	}
	return h.Bounds.Middle()
}

func (m *meddler) split(h *history, at keyspace.Position) {
	m.lastRange++
	m.order(h, cell.Order{Split: &cell.Split{At: at, Right: m.lastRange}})
}

// move swaps one or two voters, if that leaves no majority in one domain.
func (m *meddler) move(h *history) {
	var voters []cell.NodeID
	for _, id := range h.With(cell.Voter, cell.Incoming) {
		voters = append(voters, id.Node())
	}
	for range 1 + m.IntN(2) {
		to := slices.Clone(voters)
		newcomer := m.anyMachine()
		to[m.IntN(len(to))] = newcomer.id
		crowd := m.those(func(other *machine) bool { return other.domain == newcomer.domain && slices.Contains(to, other.id) })
		besideAVoter := slices.ContainsFunc(newcomer.siblings(), func(sibling *machine) bool { return slices.Contains(voters, sibling.id) })
		if !slices.Contains(voters, newcomer.id) && !besideAVoter && newcomer.pool == cell.PoolCheckout && len(crowd) <= len(to)/2 {
			voters = to
		}
	}
	m.order(h, cell.Order{Voters: voters})
}

// order sends an order for the range as it is now to its last known leader.
func (m *meddler) order(h *history, order cell.Order) {
	if present := m.ranges.byID[h.ID]; present != nil {
		h = present // After forgetHistory, nothing keeps the old one up to date.
	}
	if h.leader == 0 || !m.machine(h.leader).up() {
		return
	}
	p, delay := m.machine(h.leader).process, time.Duration(0)
	if m.chance(m.network.unruliness) {
		delay = m.around(ms, time.Second)
	}
	order.Range, order.Generation = h.ID, h.Generation
	p.later(delay, func() { p.order(order) })
}
