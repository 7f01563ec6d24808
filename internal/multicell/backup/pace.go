package backup

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/model/bytesize"
)

// DefaultRate is the bytes a second that are read from one cell, or written to it.
const DefaultRate = 32 << 20

// Options adjust a backup, a check of one, or a restore.
type Options struct {
	Inventories Inventories // A restore needs it if the backup has any.

	Rate bytesize.Size // Zero for DefaultRate.

	Incremental bool          // See Create.
	Reread      bytesize.Size // How much an increment reads of the backups that it builds on, or zero for all.

	// Table or Inventory, if one is set, is all that is restored. As, if set too, is its new name.
	Table, Inventory, As string

	At time.Time // The moment to restore, or zero for the last cut.

	// Neither may be nil, and both are called from one goroutine at a time.
	Progress func(Progress) // About once a second, and at the end of each stage.
	Notice   func(string)
}

// Progress is how far one stage has come.
type Progress struct {
	Stage       string // "reading", "verifying" or "restoring".
	Share       float64
	Rows, Bytes int64
}

// A meter adds up a stage's progress, and reports it.
type meter struct {
	report func(Progress)

	mu       sync.Mutex
	progress Progress
	reported time.Time
}

func (o Options) meter(stage string) *meter {
	return &meter{report: o.Progress, progress: Progress{Stage: stage}, reported: time.Now()}
}

func (m *meter) add(share float64, rows, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := &m.progress
	p.Share, p.Rows, p.Bytes = min(1, p.Share+share), p.Rows+int64(rows), p.Bytes+int64(bytes)
	if time.Since(m.reported) >= time.Second {
		m.report(*p)
		m.reported = time.Now()
	}
}

func (m *meter) finish() {
	m.progress.Share = 1
	m.report(m.progress)
}

const (
	// A step costs a range about this much, however little it carries.
	leastCharge = 16 << 10

	// crowdedCharge is how many times dearer a step is where clients feel the load.
	crowdedCharge = 8
)

// A pacer holds each cell to a rate.
type pacer struct {
	rate float64

	mu   sync.Mutex
	free map[string]time.Time // When each cell has worked off its steps.
}

func newPacer(rate float64) *pacer { return &pacer{rate: rate, free: map[string]time.Time{}} }

func (o Options) pacer() *pacer { return newPacer(float64(cmp.Or(o.Rate, DefaultRate))) }

// charge accounts for a step, and returns how long to wait before the next.
func (p *pacer) charge(now time.Time, cell string, bytes int, crowded bool) time.Duration {
	cost := time.Duration(float64(max(bytes, leastCharge)) / p.rate * float64(time.Second))
	if crowded {
		cost *= crowdedCharge
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := max(0, p.free[cell].Sub(now)) + cost
	p.free[cell] = now.Add(wait)
	return wait
}

// inEachCell works on every part, on so many of one cell's at a time. It stops at the first error.
func inEachCell(ctx context.Context, parts []Part, atOnce int, work func(ctx context.Context, i int) error) error {
	queues := map[string][]int{}
	for i, p := range parts {
		queues[p.Cell] = append(queues[p.Cell], i)
	}
	cells, ctx := errgroup.WithContext(ctx)
	for _, queue := range queues {
		cells.Go(func() error {
			return each(ctx, len(queue), atOnce, func(ctx context.Context, i int) error { return work(ctx, queue[i]) })
		})
	}
	return cells.Wait()
}

func each(ctx context.Context, n, atOnce int, work func(ctx context.Context, i int) error) error {
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(atOnce)
	for i := 0; i < n && working.Err() == nil; i++ {
		workers.Go(func() error { return work(working, i) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}
