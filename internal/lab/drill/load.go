package drill

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout/celltarget"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The recorded callers are named for where they sit. Each of the first few nodes
// has two on its side of every cut: an ordinary client, and one that is aimed at
// that node alone. And there are these two.
const (
	outside    = "outside"    // It loses sight of a node that is cut off from all others.
	everywhere = "everywhere" // No cut affects it.

	aimedAt     = "at "
	besideNodes = 6
)

const (
	// The shop is stocked in about ten seconds' worth of its writes.
	stockingSeconds = 10

	// roundAllowance is for a round's waits, in the estimate of a drill's length.
	roundAllowance = time.Minute
)

// prepare makes the table, its ballast and the recorded callers.
func (s *stage) prepare() {
	if s.Cells > 1 {
		s.prepareCells()
		return
	}
	if s.table = cell.DefaultTable; s.Replicas != usual.Replicas {
		s.table = "drill"
		s.createTable(s.table)
	}
	nodes := s.nodes()
	for _, place := range append([]string{everywhere, outside}, nodes[:min(len(nodes), besideNodes)]...) {
		s.addCallers(place)
	}
	extra := s.extraLoad(nodes[:min(len(nodes), besideNodes)])
	s.addBallast(uint64(s.Data))
	s.recorder = history.NewRecorder(history.Config{
		Callers: s.callers, Aimed: s.aimed, Table: s.table, Seed: s.Seed, Rate: s.RecordRate, Ranges: len(s.ranges()),
		Extra: extra,
	})
}

func (s *stage) createTable(name string) {
	spec := adminapi.TableSpec{Name: name, Replicas: s.Replicas, LagLimit: adminapi.MillisOf(s.drill.lagLimit), Feed: s.feedRetention()}
	if s.SharedTable && s.Cells > 1 {
		spec.Spans = adminapi.SpansShared
	}
	s.operate(func(ctx context.Context, node adminapi.Client) error {
		if err := node.CreateTable(ctx, spec); err != nil || spec.Spans == "" {
			return err
		}
		tables, err := node.Tables(ctx)
		for _, table := range tables {
			if table.Name == s.table {
				s.tableGroup = table.Group
			}
		}
		return err
	})
}

func (s *stage) addCallers(place string) {
	cfg, err := s.clientAt(place)
	s.must(err)
	c, err := client.New(cfg)
	s.must(err)
	s.open, s.callers = append(s.open, c), append(s.callers, history.Caller{Name: place, Store: history.Through(c)})
	switch place {
	case everywhere:
		s.ballast = &ballast{table: c.Table(s.table), seed: s.Seed}
	case outside:
	default:
		s.aimed = append(s.aimed, s.aimAt(place))
	}
}

func (s *stage) aimAt(node string) history.Caller {
	cfg, err := s.clientAt(node)
	s.must(err)
	store := history.AimAt(s.fleetNodes(node)[0].Addr, cfg.Token, cfg.Dial)
	s.open = append(s.open, store)
	return history.Caller{Name: aimedAt + node, Store: store}
}

func (s *stage) clientAt(place string) (cfg client.Config, err error) {
	cfg.Token = s.fleet.Token()
	if cfg.Addrs, err = s.fleet.Addrs(); err == nil && place != everywhere {
		cfg.Dial, err = s.fleet.DialFrom(s.ctx, place)
	}
	return cfg, err
}

// A shop is the checkout load.
type shop struct {
	stop   func()
	closed chan struct{}
	result *checkout.Result
	err    error
}

// A second is the p99 of the checkout writes of one second.
type second struct {
	end   time.Time
	p99Ms float64
}

// openShop returns once the shop is selling.
func (s *stage) openShop(rounds int) (*shop, error) {
	place, err := s.clientAt(outside)
	if err != nil {
		return nil, err
	}
	target, err := celltarget.Dial(s.ctx, place, s.table)
	if err != nil {
		return nil, err
	}
	stop, selling := make(chan struct{}), make(chan struct{})
	sh := &shop{stop: sync.OnceFunc(func() { close(stop) }), closed: make(chan struct{})}
	cfg := s.shopConfig(rounds)
	cfg.Stop, cfg.OnProgress = stop, func(p checkout.Progress) { s.noteSelling(p, selling) }
	go func() {
		defer close(sh.closed)
		defer target.Close()
		sh.result, sh.err = checkout.Run(s.ctx, target, cfg)
	}()
	select {
	case <-selling:
		return sh, nil
	case <-sh.closed:
		return nil, fmt.Errorf("the checkout load did not begin: %w", sh.err)
	}
}

func (s *stage) shopConfig(rounds int) checkout.Config {
	cfg := checkout.DefaultConfig()
	cfg.Seed, cfg.Rate, cfg.Patience = s.Seed, s.Rate, s.Patience
	cfg.Mode = checkout.Blocking
	// A caller keeps trying for as long as the client's default timeout, so that
	// the requests which pile up in a long outage all arrive when it ends.
	cfg.Retries = int(client.DefaultTimeout/cfg.Deadline) - 1
	if s.SharedMachine {
		cfg.BrakeAfter, cfg.MayBrake = cfg.Deadline, s.machineIsCrowded
	}
	cfg.Items = min(cfg.Items, int(s.Rate*stockingSeconds))
	cfg.Duration = min(time.Duration(rounds)*(s.Duration+roundAllowance)+5*s.Patience, 24*time.Hour)
	// The flash item sells out during the first few faults.
	cfg.FlashStock = max(int64(s.Rate*cfg.FlashShare*stockingSeconds), 1)
	return cfg
}

func (s *stage) noteSelling(p checkout.Progress, selling chan struct{}) {
	switch {
	case p.Stage != checkout.Selling:
	case p.Elapsed == 0:
		close(selling)
	default:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.seconds = append(s.seconds, second{p.Second.End, p.Second.P99Ms})
	}
}

func (sh *shop) wait() (*checkout.Result, error) {
	<-sh.closed
	return sh.result, sh.err
}
