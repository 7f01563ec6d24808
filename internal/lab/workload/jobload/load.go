// Package jobload keeps probe jobs running on a fleet, as their owner would, and
// leaves a record of them for package witness to check.
//
// Start it, make the fleet fail, end the faults, and call Finish. Meanwhile brief
// jobs keep arriving, every job's status is watched, and each lease's credential is
// tried again as soon as a newer lease has begun.
package jobload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	arriveEvery = time.Second

	// maxArrivals bounds the brief jobs that have not ended. No more come till some do.
	maxArrivals = 20

	maxLooks = 16 // At once, at the end.

	pollEvery = 50 * time.Millisecond
)

// A Config describes a Load.
type Config struct {
	Binary    string                   // The cellstone program; the default is the running one.
	Listeners func() []adminapi.Client // The nodes that may be asked just now.

	// Image is that of a Registry. If it is set, some jobs run in it: see Plan.PreferImage.
	Image string

	// Tasks that write do so this often, to one key with each tag.
	Table      string
	Tags       []string
	WriteEvery time.Duration
}

// A Load is the owner of some jobs. It is safe for concurrent use.
type Load struct {
	*jobhistory.Observer
	cfg     Config
	program string

	life     context.Context
	end      context.CancelFunc
	closing  chan struct{} // No more jobs are to arrive.
	arriving sync.WaitGroup
	working  sync.WaitGroup

	mu     sync.Mutex
	jobs   map[string]*Job
	counts map[string]int          // Of the jobs, by their plans' names.
	leases map[task][]canary.Hello // Whose credentials have yet to be tried.
	cues   map[string]canary.Cue   // By instance.
}

// Start begins the arrivals.
func Start(cfg Config) (_ *Load, err error) {
	l := &Load{
		cfg: cfg, closing: make(chan struct{}),
		jobs: map[string]*Job{}, counts: map[string]int{}, leases: map[task][]canary.Hello{}, cues: map[string]canary.Cue{},
	}
	if l.program, err = publish(cfg.Binary); err != nil {
		return nil, err
	}
	// Tasks may run as another user, so anybody may add a receipt.
	err = errors.Join(os.Mkdir(l.receiptsDir(), 0o700), os.Chmod(l.receiptsDir(), 0o777|os.ModeSticky))
	if err == nil {
		l.Observer, err = jobhistory.Listen(director{l})
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(filepath.Dir(l.program)))
	}
	l.life, l.end = context.WithCancel(context.Background())
	l.arriving.Go(l.arrive)
	return l, nil
}

// receiptsDir returns the folder in which probes leave their receipts.
func (l *Load) receiptsDir() string { return filepath.Join(filepath.Dir(l.program), "receipts") }

// publish copies the program to where any user can run it, as a root node's tasks must.
func publish(binary string) (path string, err error) {
	if binary == "" {
		binary = "/proc/self/exe"
	}
	program, err := os.ReadFile(binary)
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "cellstone-probe-")
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, "cellstone")
	if err := errors.Join(os.WriteFile(path, program, 0o700), os.Chmod(path, 0o755), os.Chmod(dir, 0o755)); err != nil {
		return "", errors.Join(err, os.RemoveAll(dir))
	}
	return path, nil
}

func (l *Load) arrive() {
	ticker := time.NewTicker(arriveEvery)
	defer ticker.Stop()
	for {
		select {
		case <-l.closing:
			return
		case <-ticker.C:
		}
		if len(l.Jobs(func(j *Job) bool { return j.plan.Brief && !j.Over() })) < maxArrivals {
			l.Submit(Brief())
		}
	}
}

// Jobs returns those that pass a test, in no order.
func (l *Load) Jobs(test func(*Job) bool) (found []*Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, j := range l.jobs {
		if test(j) {
			found = append(found, j)
		}
	}
	return found
}

func (l *Load) listener() adminapi.Client {
	listeners := l.cfg.Listeners()
	if len(listeners) == 0 {
		return adminapi.Client{} // Its calls fail.
	}
	return listeners[rand.IntN(len(listeners))]
}

// Await waits until a function says that there is nothing to wait for.
func Await(ctx context.Context, waitsFor func() string) error {
	for {
		what := waitsFor()
		if what == "" {
			return nil
		}
		if !sleep(ctx, pollEvery) {
			return fmt.Errorf("%w for %s", context.Cause(ctx), what)
		}
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Finish lets every job end, looks at each once more, and returns the record. That
// will show whatever had not ended when ctx did.
func (l *Load) Finish(ctx context.Context) *jobhistory.Record {
	close(l.closing)
	l.arriving.Wait()
	all := l.Jobs(func(*Job) bool { return true })
	_ = Complete(ctx, all...)
	var looking errgroup.Group
	looking.SetLimit(maxLooks)
	for _, j := range all {
		looking.Go(func() error { return Await(ctx, j.lookAgain) })
	}
	_ = looking.Wait()
	_ = Await(ctx, func() string {
		for _, p := range l.Processes(func(p jobhistory.Process) bool { return p.Gone == 0 }) {
			return p.String()
		}
		return ""
	})
	record := l.Close()
	l.end()
	l.working.Wait()
	record.Receipts = canary.ReadReceipts(l.receiptsDir())
	os.RemoveAll(filepath.Dir(l.program))
	return record
}
