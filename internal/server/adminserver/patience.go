package adminserver

import (
	"context"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A patience decides how long one status waits for each cell. An operator needs status most when a cell is down, so
// the wait is short, unless somebody has just heard from the cell. See journal/bugs/1243-status-across-a-saturated-link.md.
type patience struct {
	began        time.Time
	inquiry      *delayed
	overviewDone chan struct{} // Closed once the directory can name no more cells that are up.
	extended     sync.Map      // Its keys are the names of cells.
}

// newPatience returns a patience, which must be ended. If the status takes long, it asks the cell's own span manager
// which cells have been slow to renew its leases.
func (d *Server) newPatience(ctx context.Context) *patience {
	p := &patience{began: time.Now(), overviewDone: make(chan struct{})}
	p.inquiry = startAfter(ctx, fleet.SlowRoundTrip, func(ctx context.Context) {
		if d.cfg.Name != fleet.DirectoryCell {
			report, _ := call[fleet.Report](ctx, d, statusPatience, d.cfg.Name, fleet.MethodPoll, nil)
			p.extend(report.Slow...)
		}
	})
	return p
}

func (p *patience) end() { p.inquiry.stop() }

// extend gives some cells until slowPatience.
func (p *patience) extend(cells ...string) {
	for _, name := range cells {
		p.extended.Store(name, true)
	}
}

// limit returns a context for a question to a cell. It ends after the usual time, and once news is closed if that is
// not nil, unless the cell has been given longer by then.
func (p *patience) limit(ctx context.Context, cellName string, usual time.Duration, news <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, max(usual, slowPatience-time.Since(p.began)))
	timer := time.AfterFunc(usual, func() {
		if news != nil {
			select {
			case <-news:
			case <-ctx.Done():
			}
		}
		if _, extended := p.extended.Load(cellName); !extended {
			cancel()
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// A delayed is work that begins only if it is still wanted after a while.
type delayed struct {
	cancel context.CancelFunc
	now    chan struct{}
	done   sync.WaitGroup
}

func startAfter(ctx context.Context, delay time.Duration, work func(context.Context)) *delayed {
	wanted, cancel := context.WithCancel(ctx)
	w := &delayed{now: make(chan struct{})}
	stopped := make(chan struct{})
	w.cancel = func() {
		close(stopped)
		cancel()
	}
	w.done.Go(func() {
		select {
		case <-stopped:
			return
		case <-w.now:
		case <-time.After(delay):
		}
		work(wanted)
	})
	return w
}

// finish begins the work if it has not begun, and waits for it.
func (w *delayed) finish() {
	close(w.now)
	w.done.Wait()
}

// stop cancels the work, and waits for it. It must be called once.
func (w *delayed) stop() {
	w.cancel()
	w.done.Wait()
}
