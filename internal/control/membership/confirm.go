package membership

import (
	"context"
	"errors"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A node's copy of the map comes from its disk, or from any peer with a higher version. So it may be older than what a
// lost disk knew, or belong to a history that the cell lost when its disks were restored. It is good for finding nodes,
// and for reasons to wait. The plane creates and erases nothing until the map is confirmed: the controller, after a
// read from a majority of the metadata range, has shown this process that its own map has the same stamp.
// See package rejoin, and journal/bugs/720 and 722.

// takeNews applies the news in the reply to a report. A deposed controller answers reports too, so a reply can only
// carry a confirmation forward, and cannot give the first.
func (m *Member) takeNews(news controller.News) {
	m.learn(news.Delta)
	m.learning.Lock()
	defer m.learning.Unlock()
	current := m.Map()
	switch {
	case current == m.confirmed && news.Stamp == m.confirmedStamp:
	case m.confirmed != nil && current.Version == news.Stamp.Version && current.Stamp() == news.Stamp:
		m.confirm(current, news.Stamp)
	default:
		m.unconfirmed.raise()
	}
}

// confirm is called with learning held.
func (m *Member) confirm(known *cell.Map, stamp cell.Stamp) {
	m.confirmed = known
	m.confirmedStamp = stamp
	m.plane.Confirm(known)
}

// confirmWithoutReports is for a node whose report has failed, perhaps only because its link to the controller is cut.
func (m *Member) confirmWithoutReports() {
	m.learning.Lock()
	defer m.learning.Unlock()
	if m.finder.relay() != "" && (m.confirmed == nil || m.confirmed.Version != m.Map().Version) {
		m.unconfirmed.raise()
	}
}

func (m *Member) keepMapConfirmed(ctx context.Context) error {
	for m.unconfirmed.wait(ctx) {
		if err := m.confirmMap(ctx); err != nil { // The next report will ask again.
			m.log.Debug("cannot confirm the cell's map", "error", err)
		}
	}
	return nil
}

// confirmMap asks a controller that has checked with a majority of the metadata range. Its answer is later than the
// copy that is asked about, so a copy that does not lead to the same map is not from the controller's history.
func (m *Member) confirmMap(ctx context.Context) error {
	asked := m.Map()
	news, err := m.fetchNews(ctx, asked.Version)
	if err != nil {
		return err
	}
	known := asked.Apply(news.Delta)
	foreign := known.Stamp() != news.Stamp
	if foreign {
		news, err = m.fetchNews(ctx, 0)
		if err != nil {
			return err
		}
		known = new(cell.Map).Apply(news.Delta)
		if known.Stamp() != news.Stamp {
			return errors.New("the controller's map does not match its own stamp")
		}
		m.log.Warn("this node's map is not the controller's, and is replaced; "+
			"if the cell's disks were put back, what came after them is lost",
			"had", asked.Version, "takes", known.Version)
		m.update(func(*cell.Map) *cell.Map { return known })
	} else {
		m.learn(news.Delta)
	}

	m.learning.Lock()
	first := m.confirmed == nil
	m.learning.Unlock()
	if first || foreign {
		// The plane records on disk that it has caught up, and an older map must not come back after a power cut.
		// A full disk is no reason to go without a confirmed map, and a new disk is not full.
		if _, err := m.saveMap(); err != nil && !m.returned {
			return err
		}
	}

	m.learning.Lock()
	defer m.learning.Unlock()
	if first || foreign || known.Version > m.confirmed.Version {
		m.confirm(known, news.Stamp)
	}
	return nil
}

// fetchNews asks the controller, or else a peer that is in touch with it. The peer only forwards the call, so the
// answer is as fresh either way. Without that, one cut link would keep a node's map from ever being confirmed.
func (m *Member) fetchNews(ctx context.Context, since uint64) (controller.News, error) {
	news, err := m.askForNews(ctx, since)
	if relay := m.finder.relay(); err != nil && relay != "" {
		news = controller.News{}
		err = m.peers.call(ctx, mapTimeout, relay, inCell(m.Map().CellID, "relay-confirm"), since, &news)
	}
	return news, err
}

func (m *Member) askForNews(ctx context.Context, since uint64) (news controller.News, _ error) {
	p := briefly
	if since == 0 {
		p.attempt = mapTimeout
	}
	err := m.askController(ctx, p, "confirm", since, &news)
	return news, err
}
