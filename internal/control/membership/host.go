package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A leadership is one run of the controller on this node, within one term.
type leadership struct {
	term  uint64
	end   context.CancelFunc
	ended <-chan struct{}
	tasks sync.WaitGroup
}

// keepController runs the controller whenever this node leads the metadata range.
func (m *Member) keepController(ctx context.Context) error {
	var running *leadership
	defer func() { running.stop() }()
	for {
		leader, term := m.plane.Group()
		if running != nil && (leader != m.self || term != running.term || running.over()) {
			running.stop()
			running = nil
		}
		if running == nil && leader == m.self {
			running = m.beginLeadership(ctx, term)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-m.recheck:
		case <-m.plane.Changed():
			m.report.raise()
		}
	}
}

func (m *Member) beginLeadership(ctx context.Context, term uint64) *leadership {
	ctx, end := context.WithCancel(ctx)
	t := &leadership{term: term, end: end, ended: ctx.Done()}
	t.tasks.Go(func() { m.knock(ctx) })
	t.tasks.Go(func() {
		defer end()
		if err := m.runController(ctx); ctx.Err() == nil {
			m.log.Warn("the controller stopped", "error", err)
		}
	})
	return t
}

func (t *leadership) over() bool {
	select {
	case <-t.ended:
		return true
	default:
		return false
	}
}

func (t *leadership) stop() {
	if t != nil {
		t.end()
		t.tasks.Wait()
	}
}

func (m *Member) runController(ctx context.Context) error {
	opening, cancel := context.WithTimeout(ctx, mapTimeout)
	defer cancel()
	s, err := controller.Open(opening, controller.Config{
		Exec: m.plane.Exec, Policy: m.cfg.Policy, Logger: m.log, Seed: m.seed(), Publish: m.publish,
		CellTime: m.plane.CellTime,
	})
	if err != nil {
		return err
	}
	m.log.Info("this node is now the controller")
	m.cellController.Store(s)
	defer m.cellController.Store(nil)
	m.report.raise()
	m.trusts.doubt.raise()
	return s.Run(ctx)
}

func (m *Member) publish(committed *cell.Map) error {
	m.learn(committed.Since(m.Map().Version))
	return m.finishFounding()
}

// knock greets a few of the nodes that have been silent for a while. One that
// has lost its disk, and whose join addresses are gone, has no other way back.
//
// Now and then it also greets some join addresses, and nodes that have yet to be found silent. They may be following
// another controller, which is how the two learn of each other after `node trust`; see rival.go.
func (m *Member) knock(ctx context.Context) {
	const othersEvery = 10 // Rounds, so every 5 s by default.
	for round := 0; sleep(ctx, m.knockEvery()); round++ {
		var silent, others []string
		for _, n := range m.Map().Nodes {
			if n.Silence > 0 {
				silent = append(silent, n.Addr)
			} else if n.ID != m.self {
				others = append(others, n.Addr)
			}
		}
		addrs := aFewOf(silent)
		if round%othersEvery == 0 {
			addrs = slices.Concat(addrs, aFewOf(others), aFewOf(m.peers.contacts()))
		}
		_ = slices.Collect(gather(ctx, addrs, m.greet))
	}
}

// aFewOf picks as many addresses as the controller greets at once. It reorders them.
func aFewOf(addrs []string) []string {
	const atOnce = 8
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(len(addrs), atOnce)]
}

// knockEvery is also the longest pause between two searches by a node that has no cell controller.
func (m *Member) knockEvery() time.Duration { return m.cfg.Policy.ReportInterval / 2 }
