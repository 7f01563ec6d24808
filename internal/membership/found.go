package membership

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/admin"
	"github.com/cellstone/cellstone/internal/cell"
)

// found starts a cell on this node, unless it is in one already.
func (m *Member) found(ctx context.Context) error {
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
		err = m.become(first.Nodes[0], first, true)
		answer <- err
		return true, err
	case <-m.peers.news:
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false, ctx.Err()
}

func (m *Member) mayFound(ctx context.Context) error {
	refuse := func(format string, args ...any) error {
		return admin.Errorf(admin.Refused, "cell_exists", "%s will not found a second cell: %s", m.cfg.Name, fmt.Sprintf(format, args...))
	}
	if m.identity.Node != 0 {
		return refuse("its data folder belongs to one, whose map it is looking for")
	}
	for g := range gather(ctx, m.peers.contacts(), m.greet) {
		if g.CellID != "" || g.Founding && g.Instance != m.instance {
			return refuse("%s, at %s, is in cell %s", g.Name, g.Addr, g.Cell)
		}
	}
	if suggested := m.peers.suggestions(); len(suggested) > 0 {
		return refuse("a member of one, at %s, has been looking for it", suggested[0])
	}
	return ctx.Err()
}

// finishFounding notes that the cell group holds the map, and so exists for good.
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

// seed returns the map that the cell group starts with, if it may have none yet.
func (m *Member) seed() *cell.Map {
	m.learning.Lock()
	defer m.learning.Unlock()
	if !m.identity.Founding {
		return nil
	}
	return m.Map()
}
