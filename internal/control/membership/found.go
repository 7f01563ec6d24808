package membership

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// found starts a cell on this node, unless it is in one already.
//
// A node whose join addresses have all lost their disks learns of its cell only when a member calls it. So it first
// listens for longer than members leave between such calls (journal 877).
func (m *Member) found(ctx context.Context) error {
	listening := m.knockEvery() + 2*greetTimeout
	select {
	case <-time.After(listening - time.Since(m.opened)):
	case <-m.joined:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
	answer := make(chan error, 1)
	select {
	case m.inits <- answer:
		return <-answer
	case <-m.joined:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// awaitInit passes the time between two attempts to join.
func (m *Member) awaitInit(ctx context.Context, d time.Duration) (founded bool, err error) {
	select {
	case answer := <-m.inits:
		m.founding.Store(true) // First, so that of two nodes told at once, one sees the other.
		defer m.founding.Store(false)
		if refusal := m.mayFound(ctx); refusal != nil {
			answer <- refusal
			return false, nil
		}
		first := cell.Founding(rand.Text(), m.cfg.Cell, m.cfg.Region, m.ownNode())
		first.InFleet = m.cfg.Policy.InFleet
		first.Ledger.ClockSecret = rand.Text()
		if err = m.become(first.Nodes[0], first, true); err == nil {
			m.plane.Vouch()
		}
		answer <- err
		return true, err
	case <-m.peers.news:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false, ctx.Err()
}

// mayFound refuses unless every join address answers that it is in no cell. One that is silent may be in this one.
func (m *Member) mayFound(ctx context.Context) error {
	refuse := func(format string, args ...any) error {
		return adminapi.Errorf(adminapi.Refused, "cell_exists", "%s will not found a second cell: %s", m.cfg.Name, fmt.Sprintf(format, args...))
	}
	if m.identity.Node != 0 {
		return refuse("its data folder belongs to one, whose map it is looking for")
	}
	silent := slices.Clone(m.cfg.Join)
	for g := range gather(ctx, m.peers.contacts(), m.greet) {
		if g.CellID != "" || g.Returned || g.Founding && g.Instance != m.instance {
			return refuse("%s, at %s, is in cell %s", g.Name, g.Addr, g.Cell)
		}
		silent = slices.DeleteFunc(silent, func(addr string) bool { return addr == g.Addr })
	}
	if suggested := m.peers.suggestions(); len(suggested) > 0 {
		return refuse("a member of one, at %s, has been looking for it", suggested[0])
	}
	if len(silent) > 0 {
		return refuse("%s does not answer, and may be in one; start that node, or take it out of --join", silent[0])
	}
	return ctx.Err()
}

// resumeFounding lets a founder that has restarted as the metadata range's only voter
// go on, once nothing suggests that its disk is a copy from a cell that has grown.
func (m *Member) resumeFounding(ctx context.Context) error {
	for m.returned && m.soleVoter() {
		if m.stillForming(ctx) {
			m.plane.Vouch()
			break
		}
		if !sleep(ctx, m.cfg.Policy.ReportInterval/4) {
			break
		}
	}
	return nil
}

func (m *Member) soleVoter() bool {
	voters := m.Map().Group().Voters()
	return len(voters) == 1 && voters[0].Node() == m.self
}

// stillForming reports whether every node in the map and every join address has
// answered, and none knows more than this node does. With nobody to ask, it waits
// for a node that wants to join: until then, leading would be of no use.
func (m *Member) stillForming(ctx context.Context) bool {
	current, company := m.Map(), m.sought.Load()
	unheard := slices.Clone(m.cfg.Join)
	for _, n := range current.Nodes {
		if n.ID != m.self {
			unheard = append(unheard, n.Addr)
		}
	}
	for g := range gather(ctx, slices.Concat(unheard, m.peers.suggestions()), m.greet) {
		if g.CellID == current.CellID && g.Version > current.Version || g.CellID == "" && g.Returned {
			return false
		}
		company = company || g.Instance != m.instance
		unheard = slices.DeleteFunc(unheard, func(addr string) bool { return addr == g.Addr })
	}
	return company && len(unheard) == 0 && m.soleVoter()
}

// finishFounding notes that the metadata range holds the map, and so exists for good.
func (m *Member) finishFounding() error {
	m.learning.Lock()
	defer m.learning.Unlock()
	if !m.identity.Founding {
		return nil
	}
	founded := m.identity
	founded.Founding = false
	if err := m.folder.saveIdentity(founded); err != nil {
		return err
	}
	m.identity = founded
	return nil
}

// seed returns the map that the metadata range starts with, if it may have none yet.
func (m *Member) seed() *cell.Map {
	m.learning.Lock()
	defer m.learning.Unlock()
	if !m.identity.Founding {
		return nil
	}
	return m.Map()
}

// settleClockSecret gives a secret to a cell that was founded by a version which made none. It returns once the map has one.
func (m *Member) settleClockSecret(ctx context.Context) error {
	for current := m.Map(); current == nil || current.Ledger.ClockSecret == ""; current = m.Map() {
		if s := m.cellController.Load(); s != nil {
			// If this fails, the next round tries again.
			_ = s.Request(ctx, func(c *controller.Core, _ time.Time) (*cell.Delta, error) {
				return c.SetClockSecret(rand.Text()), nil
			})
		}
		if !sleep(ctx, m.cfg.Policy.ReportInterval/4) {
			break
		}
	}
	return nil
}
