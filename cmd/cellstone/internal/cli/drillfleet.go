package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// salvagePatience is how long a recording waits for an old home that may be gone.
const salvagePatience = 20 * time.Second

// A fleetRecording is what `drill record` adds for a fleet of many cells.
type fleetRecording struct {
	failover  adminapi.FailoverRequest // With no Cell, there is none.
	after     time.Duration
	listeners map[string][]adminapi.Client // By cell. Nil for a cell that stands alone.
}

// learnCells turns the lists on if there is a directory, and otherwise the tallies.
func (r *recording) learnCells(ctx context.Context, node contact) error {
	if node.status.Directory == nil {
		r.Tallies = true
		return nil
	}
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	r.Lists, r.Ranges, r.listeners = history.Lists, 0, map[string][]adminapi.Client{}
	for _, n := range status.Nodes {
		r.listeners[n.Cell] = append(r.listeners[n.Cell], adminapi.Client{Addr: n.Addr, Token: node.Token})
	}
	tables, err := node.Tables(ctx)
	if i := slices.IndexFunc(tables, func(t adminapi.TableSpec) bool { return t.Name == r.Table }); i >= 0 {
		r.LagLimit, r.Ranges = tables[i].LagLimit.Duration(), len(status.Nodes)
	}
	return err
}

// pinCallers adds a caller for each cell, which keeps asking it whatever happens.
func (r *recording) pinCallers(token string) (opened []*client.Client, err error) {
	for name, listeners := range r.listeners {
		cfg := client.Config{Token: token}
		for _, listener := range listeners {
			cfg.Addrs = append(cfg.Addrs, listener.Addr)
		}
		c, err := client.New(cfg)
		if err != nil {
			return opened, err
		}
		opened, r.Aimed = append(opened, c), append(r.Aimed, history.Caller{Name: "pinned to " + name, Store: history.Through(c), Cell: name})
	}
	return opened, nil
}

// operate records status, and makes the failover if one was asked for.
func (a *app) operate(ctx context.Context, r recording, recorder *history.Recorder, operators *sync.WaitGroup) {
	var others []adminapi.Client
	// The cells are taken in order of name, so that whoever schedules faults knows which node is asked first.
	for _, name := range slices.Sorted(maps.Keys(r.listeners)) {
		listeners := r.listeners[name]
		operators.Go(func() { recorder.Watch(ctx, listeners) })
		if name != r.failover.Cell {
			others = append(others, listeners...)
		}
	}
	if r.failover.Cell == "" {
		return
	}
	operators.Go(func() {
		for i, wait := 0, r.after; ; i, wait = i+1, time.Second {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return
			}
			if a.tryFailover(ctx, recorder, others[i%len(others)], r.failover) {
				return
			}
		}
	})
}

func (a *app) tryFailover(ctx context.Context, recorder *history.Recorder, node adminapi.Client, req adminapi.FailoverRequest) (done bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 30*time.Second)
	defer cancel()
	began := time.Now()
	if _, err := recorder.Failover(ctx, node, req); err != nil {
		a.progress(fmt.Sprintf("failing over %s: %v", req.Cell, err))
		return false
	}
	a.progress(fmt.Sprintf("failed over %s in %.1f s", req.Cell, time.Since(began).Seconds()))
	return true
}

// recordSalvage lists the dropped writes of each cell that answers.
func (a *app) recordSalvage(ctx context.Context, r recording, recorder *history.Recorder) {
	var listing sync.WaitGroup
	defer listing.Wait()
	for name, listeners := range r.listeners {
		listing.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, salvagePatience)
			defer cancel()
			turn := 0
			if err := adminapi.Retry(ctx, func(string) {}, func(ctx context.Context) error {
				turn++
				return recorder.Salvage(ctx, listeners[turn%len(listeners)], name)
			}); err != nil {
				a.progress(fmt.Sprintf("the salvage of %s is not checked: %v", name, err))
			}
		})
	}
}
