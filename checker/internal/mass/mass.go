// Package mass has loads that are too large for the record: millions of own request ids, and of keys that expire.
// Every key has one owner, which makes one call at a time. So each answer is checked as it comes, against what its owner has been told.
package mass

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

const (
	owners = 512

	// patience is how long one request is repeated before its key counts as unreachable.
	patience = 5 * time.Minute
)

// A tally counts what was checked, and prints the first violations.
type tally struct {
	mu         sync.Mutex
	counts     map[string]int
	violations int
}

func (t *tally) count(what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	t.counts[what]++
}

func (t *tally) violation(format string, args ...any) {
	const mostPrinted = 40
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.violations++; t.violations <= mostPrinted {
		fmt.Println(history.Now(), "VIOLATION:", fmt.Sprintf(format, args...))
	}
}

// verdict fails also if one of the needed things was never seen, since the run then shows nothing.
func (t *tally) verdict(needed ...string) error {
	for _, what := range slices.Sorted(maps.Keys(t.counts)) {
		fmt.Printf("%10d %s\n", t.counts[what], what)
	}
	if t.violations > 0 {
		return fmt.Errorf("%d violations", t.violations)
	}
	if i := slices.IndexFunc(needed, func(what string) bool { return t.counts[what] == 0 }); i >= 0 {
		return fmt.Errorf("there were no %s", needed[i])
	}
	return nil
}

// A load is the owners' client, and their tally.
type load struct {
	tally
	dial   func(ctx context.Context, addr string) (net.Conn, error) // Nil for the usual way.
	client *client.Client
	table  *client.Table
}

func (l *load) connect() (err error) {
	l.client, err = client.New(client.Config{Addrs: strings.Split(os.Getenv("CELLSTONE_ADDR"), ","), Token: os.Getenv("CELLSTONE_TOKEN"), Dial: l.dial})
	if err == nil {
		l.table = l.client.Table("default")
	}
	return err
}

// An answer is a result, with the times between which the request took effect.
type answer struct {
	client.Result
	sent, got time.Time
}

// insist repeats a request until it is answered, or until the range says that it never can be.
func (l *load) insist(op client.Op, opts ...client.Option) (a answer, err error) {
	for a.sent = time.Now(); ; time.Sleep(300 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		a.Result, err = l.table.Txn(ctx, []client.Op{op}, opts...)
		cancel()
		if a.got = time.Now(); err == nil || codeOf(err) == tooOld || errors.Is(err, client.ErrInvalid) || a.got.Sub(a.sent) > patience {
			return a, err
		}
		l.count("calls that failed with " + codeOf(err))
	}
}

const tooOld = "request_id_too_old"

func codeOf(err error) string {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return failure.Code
	}
	return ""
}

func everyOwner(do func(owner int)) {
	var wg sync.WaitGroup
	for owner := range owners {
		wg.Go(func() { do(owner) })
	}
	wg.Wait()
}

// untilStopped has the owners take so many steps a second between them, until SIGTERM.
func untilStopped(rate int, step func(owner int)) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	everyOwner(func(owner int) {
		ticker := time.NewTicker(owners * time.Second / time.Duration(rate))
		defer ticker.Stop()
		for ; ctx.Err() == nil; <-ticker.C {
			step(owner)
		}
	})
}
