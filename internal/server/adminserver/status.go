package adminserver

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// statusPatience is how long a status waits for the directory, or for a span manager.
	statusPatience = 800 * time.Millisecond

	// cellPatience leaves a far cell that has no quorum the time to ask its own nodes.
	cellPatience = 2 * time.Second

	// overviewPatience is how long a status waits for a directory that has shown no sign of life.
	overviewPatience = 2*statusPatience + directory.PollPatience

	// slowPatience takes the place of all those for a cell that is known to be up. Across a saturated link, a new
	// connection and a question take three round trips of up to 2 s. A command waits 10 s, and a scrape of the metrics 8 s.
	slowPatience = 7 * time.Second
)

func (d *Server) status(ctx context.Context, req adminapi.StatusRequest) (adminapi.Status, error) {
	if d.alone() {
		return d.ownStatus(ctx)
	}
	switch req.Scope {
	case adminapi.OwnCell:
		return d.ownStatus(ctx)
	case adminapi.CellAndDirectory:
		return d.reach(ctx)
	case adminapi.WholeFleet:
		c := d.fleetView(ctx)
		status := c.status()
		if req.Spans {
			status.Spans = c.judgeSpans()
		}
		return status, nil
	}
	return adminapi.Status{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "there is no scope %q", req.Scope)
}

func (d *Server) reach(ctx context.Context) (adminapi.Status, error) {
	reached := make(chan bool, 1)
	go func() { reached <- d.refresh(ctx, statusPatience) == nil }()
	status, err := d.cfg.Cell.Status(ctx)
	status.Directory = &adminapi.DirectoryStatus{Quorum: <-reached}
	return status, err
}

// fleetView asks the directory and every cell at once, so that it waits for the dead
// only once.
func (d *Server) fleetView(ctx context.Context) *fleetView {
	c := &fleetView{own: d.cfg.Name, cells: map[string]cellAnswer{}}
	var asking sync.WaitGroup
	var mu sync.Mutex
	var asked []string
	p := d.newPatience(ctx)
	defer p.end()
	ask := func(name string) {
		if slices.Contains(asked, name) {
			return
		}
		asked = append(asked, name)
		asking.Go(func() {
			answer := d.askCell(ctx, p, name)
			mu.Lock()
			defer mu.Unlock()
			c.cells[name] = answer
		})
	}
	ask(d.cfg.Name)
	ask(fleet.DirectoryCell)
	for _, known := range d.knownMap().Cells {
		ask(known.Name)
	}
	c.Overview, c.directed = d.bestOverview(ctx, p)
	for _, named := range c.Map.Cells {
		ask(named.Name)
	}
	conclude := d.lookAgain(ctx, p, c)
	c.closedShards = d.closedShards(ctx, c.Map)
	asking.Wait()
	conclude()
	return c
}

// askCell returns a cell's own status, or else the last that it gave.
func (d *Server) askCell(ctx context.Context, p *patience, name string) cellAnswer {
	ctx, cancel := p.limit(ctx, name, cellPatience, p.overviewDone)
	defer cancel()
	status, err := d.cellStatus(ctx, name)
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil || len(status.Cells) != 1 || status.Cells[0].Name != name { // Ports get reused.
		return cellAnswer{Status: d.lastSeen[name], silent: true}
	}
	d.lastSeen[name] = status
	return cellAnswer{Status: status}
}

func (d *Server) cellStatus(ctx context.Context, name string) (adminapi.Status, error) {
	if name == d.cfg.Name {
		return d.ownStatus(ctx)
	}
	_, addrs := d.Resolve(name)
	_, status, err := adminapi.Finder{Addrs: addrs, Token: d.cfg.Token, HTTP: d.http, Scope: adminapi.OwnCell}.Find(ctx)
	return status, err
}

// bestOverview returns the directory's account of the fleet. If that does not come,
// it asks the standbys themselves about their streams, and returns false.
func (d *Server) bestOverview(ctx context.Context, p *patience) (o directory.Overview, directed bool) {
	var reckoned directory.Overview
	reckoning := startAfter(ctx, statusPatience+directory.PollPatience, func(ctx context.Context) { reckoned = d.reckon(ctx, p) })
	defer reckoning.stop()
	o, err := d.overview(ctx, p)
	if err == nil {
		return o, true
	}
	reckoning.finish()
	return reckoned, false
}

// overview asks the directory, and tells p what the answer shows.
func (d *Server) overview(ctx context.Context, p *patience) (directory.Overview, error) {
	defer close(p.overviewDone)
	ctx, cancel := p.limit(ctx, fleet.DirectoryCell, overviewPatience, nil)
	defer cancel()
	base := d.lastHeard()
	req := directory.MapRequest{Have: base.Digest}
	// The directory may be near, and itself be waiting for a slow cell.
	probing := startAfter(ctx, statusPatience, func(ctx context.Context) {
		if _, err := call[json.RawMessage](ctx, d, overviewPatience, fleet.DirectoryCell, directory.MethodMap, req); err == nil {
			p.extend(fleet.DirectoryCell)
		}
	})
	defer probing.stop()
	began := time.Now()
	o, err := askDirectory[directory.Overview](ctx, d, slowPatience, directory.MethodOverview, req)
	if err == nil {
		o.Map, err = d.hear(base, directory.MapReply{Map: o.Map, Delta: o.Delta})
	}
	if err == nil && time.Since(began) > statusPatience {
		p.extend(fleet.DirectoryCell)
		p.extend(o.Answered...)
	}
	return o, err
}

// reckon makes an overview from the standbys' own reports.
func (d *Server) reckon(ctx context.Context, p *patience) directory.Overview {
	m, began := d.knownMap(), time.Now()
	reports := make([]fleet.Report, len(m.Cells))
	var asking sync.WaitGroup
	for i, c := range m.Cells {
		asking.Go(func() {
			ctx, cancel := p.limit(ctx, c.Name, statusPatience, nil)
			defer cancel()
			reports[i], _ = call[fleet.Report](ctx, d, slowPatience, c.Name, fleet.MethodPoll, nil)
		})
	}
	asking.Wait()
	return directory.Reckon(m, reports, time.Since(began), kv.TimestampOf(d.cfg.Now()))
}
