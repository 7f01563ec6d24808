package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A member stands in for package membership, which needs sockets and clocks. It
// reports to a controller, passes on the map and the orders that come back, and
// runs a controller while the node leads the metadata range.
type member struct {
	process        *process
	known          *cell.Map
	founding       bool
	reportAt       time.Duration
	leads          uint64 // The term in which it leads the metadata range, or zero.
	cellController *controllerRun
	reportsTo      *controllerRun
	abridger       controller.Abridger

	confirmed *cell.Map // The last that the host was given as such.
}

func (m *member) begin(saved *cell.Map) {
	m.known = saved
	m.process.post(func() { m.process.host.Learn(saved) })
	m.reportAt = m.process.site.now
	m.process.post(m.report)
	m.resumeFounding()
}

// resumeFounding lets a founder go on that has restarted while it is still the metadata range's only voter. Package membership
// finds that out by asking the other nodes.
func (m *member) resumeFounding() {
	p := m.process
	if voters := p.site.latest.Group().Voters(); p.machine.boots > 1 && len(voters) == 1 && voters[0].Node() == p.machine.id {
		p.post(p.host.Vouch)
	}
}

// learn takes news of the map. The copy on disk follows at leisure.
func (m *member) learn(d *cell.Delta) {
	p, next := m.process, m.known.Apply(d)
	if next != m.known {
		m.known = next
		p.host.Learn(next)
		p.later(p.site.settings.policy.ReportInterval, func() { m.save(next) })
	}
}

func (m *member) save(known *cell.Map) {
	if drive := m.process.machine.drive; known.Version > drive.known.Version {
		drive.known = known
	}
}

// takeNews takes the news in a controller's reply, as package membership does.
func (m *member) takeNews(from *controllerRun, news controller.News) {
	p, s := m.process, m.process.site
	if m.learn(news.Delta); m.confirmed != nil && m.known.Stamp() == news.Stamp {
		m.confirm(m.known)
		return
	}
	s.network.call(p, from.process, func() {
		from.inspect(func(current *cell.Map) { s.network.call(from.process, p, func() { m.confirm(current) }) })
	})
}

func (m *member) confirm(current *cell.Map) {
	if m.learn(current.Since(m.known.Version)); m.known.Version == current.Version && m.known.Stamp() != current.Stamp() {
		m.known = current // A node that missed a split keeps the parent's row after the left side is given up.
		m.process.host.Learn(current)
	}
	if m.confirmed == nil {
		m.save(m.known)
	}
	if m.confirmed == nil || current != m.confirmed && current.Version >= m.confirmed.Version {
		m.confirmed = current
		m.process.host.Confirm(current, current.PlacedOn(m.process.machine.id))
	}
}

// observe follows a change of leaders or of ranges.
func (m *member) observe(statusReport cell.StatusReport) {
	m.leads = 0
	if rs := statusReport.Replicas; len(rs) > 0 && rs[0].Range.ID == cell.GroupRange && rs[0].Leader == m.process.machine.id {
		m.leads = rs[0].Term
	}
	m.keepController()
	m.reportWithin(m.process.site.settings.policy.ReportInterval / 20)
}

func (m *member) keepController() {
	if m.cellController != nil && m.cellController.term != m.leads {
		m.resign()
	}
	if m.cellController == nil && m.leads != 0 {
		m.cellController = &controllerRun{process: m.process, term: m.leads}
		m.cellController.open()
	}
}

func (m *member) resign() {
	s := m.process.site
	s.cellControllers = slices.DeleteFunc(s.cellControllers, func(st *controllerRun) bool { return st == m.cellController })
	m.cellController = nil
}

func (m *member) reportWithin(d time.Duration) {
	if at := m.process.site.now + d; at < m.reportAt {
		m.reportAt = at
		m.process.later(d, func() {
			if m.reportAt == at {
				m.report()
			}
		})
	}
}

// report goes to any node that takes itself for the controller, deposed or not.
func (m *member) report() {
	p, s := m.process, m.process.site
	m.reportAt = never
	m.reportWithin(s.settings.policy.ReportInterval)
	if m.keepController(); len(s.cellControllers) == 0 {
		return
	}
	to := pick(s.dice, s.cellControllers...)
	report := controller.Report{
		Node: p.machine.id, Boot: cell.Boot(p.boot), Addr: p.machine.String(),
		Version: m.known.Version, Leaving: p.leaving, StatusReport: p.host.StatusReport(),
	}
	for i := range report.StatusReport.Replicas {
		// Pebble's own estimate depends on when it happened to compact.
		report.StatusReport.Replicas[i].Bytes = s.ranges.size(report.StatusReport.Replicas[i].Range)
	}
	if to != m.reportsTo {
		m.reportsTo = to
		m.abridger.Acknowledge(0)
	}
	report = m.abridger.Abridge(report)
	sent := p.time().Mono
	s.network.call(p, to.process, func() {
		if !to.over() {
			reply := to.report(report)
			s.network.call(to.process, p, func() {
				if reply.Stop != "" {
					p.host.SaveAndStop(func([]cell.RangeID) {
						p.site.after(0, func() { p.ifAlive(func() { p.machine.exit(reply.Stop) }) })
					})
					return
				}
				if reply.CellTime != 0 {
					p.host.FollowCellTime(reply.CellTime, sent, p.time().Mono)
				}
				m.abridger.Acknowledge(reply.Has)
				m.takeNews(to, reply.News)
				m.obey(reply)
			})
		}
	})
}

func (m *member) obey(reply controller.Reply) {
	p := m.process
	m.reportWithin(reply.Next)
	for _, order := range reply.Orders {
		switch {
		case order.Shed != nil && !p.site.unadvised:
			p.site.tracef(p.machine, "may shed from r%d: %+v", order.Range, *order.Shed)
			p.host.Order(order)
		case order.DiscardBefore != 0:
			p.site.tracef(p.machine, "must discard its learner of r%d", order.Range)
			p.host.Order(order)
		case order.Shed == nil && !p.site.unguided:
			p.site.note(kindOf(order), nil)
			p.order(order)
		}
	}
}

// order runs in a turn.
func (p *process) order(order cell.Order) {
	p.site.tracef(p.machine, "is ordered: r%d at generation %d, voters %v, split %v, lead %d", order.Range, order.Generation, order.Voters, order.Split, order.Lead)
	p.host.Order(order)
}

func kindOf(order cell.Order) Happening {
	switch {
	case order.Split != nil:
		return splitOrdered
	case order.Lead != 0:
		return leadOrdered
	case order.Repair:
		return repairOrdered
	}
	return moveOrdered
}
