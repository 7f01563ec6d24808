// Package logs merges a job's output from the nodes that hold it.
//
// Each node gives its own lines in order of time, a page at a time, so a Reader
// holds one page for each node however much there is.
package logs

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// Patiently has Read wait for every node, until its timeout.
	Patiently time.Duration = 0

	maxCalls = 64
)

// Config is what a Reader is made from.
type Config struct {
	Request  adminapi.OutputRequest
	Token    string
	Timeout  time.Duration
	Silenced func(node string) // Read calls it when a node stops answering.
}

// A Reader gives each line once. It is not safe for concurrent use.
type Reader struct {
	config Config
	feeds  map[feedKey]*feed
	calls  chan struct{}
}

type feedKey struct{ cell, node string }

// A feed is one node's lines.
type feed struct {
	node    adminapi.NodeStatus
	page    adminapi.OutputPage
	pending chan answer // Nil unless a call is under way.
	stale   bool        // That call began before this Read.
	silent  bool
}

type answer struct {
	page adminapi.OutputPage
	err  error
}

// NewReader returns a Reader that covers no node yet.
func NewReader(config Config) *Reader {
	return &Reader{config: config, feeds: map[feedKey]*feed{}, calls: make(chan struct{}, maxCalls)}
}

// NodesOf returns the nodes that may hold a job's output, named as by adminapi.Status.NodesNamed.
func NodesOf(job adminapi.JobStatus, fleet adminapi.Status) []adminapi.NodeStatus {
	hasRun := func(t adminapi.TaskStatus) bool { return t.Runs > 0 }
	names := slices.Clone(job.Nodes)
	if len(names) == 0 && (job.State != adminapi.Queued || slices.ContainsFunc(job.Tasks, hasRun)) { // They were too many to name.
		for _, node := range fleet.Nodes {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return fleet.NodesNamed(slices.Compact(names))
}

// Cover adds nodes, or updates what is known of them.
func (r *Reader) Cover(nodes []adminapi.NodeStatus) {
	for _, node := range nodes {
		key := feedKey{node.Cell, strings.TrimPrefix(node.Name, node.Cell+"/")} // A namesake may come or go.
		if r.feeds[key] == nil {
			delete(r.feeds, feedKey{node: key.node}) // It was not listed before.
			r.feeds[key] = new(feed)
		}
		r.feeds[key].node = node
	}
}

// Silent names the nodes whose last call failed.
func (r *Reader) Silent() (names []string) {
	for _, f := range r.feeds {
		if f.silent {
			names = append(names, f.node.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Read yields the lines that the nodes have now. It goes on without a node that
// takes longer than wait, whose answer the next Read gets.
func (r *Reader) Read(ctx context.Context, wait time.Duration) iter.Seq[adminapi.OutputLine] {
	return func(yield func(adminapi.OutputLine) bool) {
		feeds := slices.Collect(maps.Values(r.feeds))
		r.refill(ctx, wait, feeds...)
		// A chatty task would keep one feed going for ever, and the others waiting.
		for began := time.Now(); ; {
			if feeds = slices.DeleteFunc(feeds, func(f *feed) bool { return len(f.page.Lines) == 0 }); len(feeds) == 0 {
				return
			}
			f := slices.MinFunc(feeds, func(a, b *feed) int { return a.page.Lines[0].Time.Compare(b.page.Lines[0].Time) })
			line := f.page.Lines[0]
			if f.page.Lines = f.page.Lines[1:]; !yield(line) {
				return
			}
			if len(f.page.Lines) == 0 && f.page.More && (wait == Patiently || time.Since(began) < wait) {
				r.refill(ctx, wait, f)
			}
		}
	}
}

func (r *Reader) refill(ctx context.Context, wait time.Duration, feeds ...*feed) {
	waiting := ctx
	if wait != Patiently {
		var cancel func()
		waiting, cancel = context.WithTimeout(ctx, wait)
		defer cancel()
	}
	for _, f := range feeds {
		if f.stale = f.pending != nil; !f.stale && len(f.page.Lines) == 0 {
			r.call(ctx, f)
		}
	}
	for _, f := range feeds {
		if r.receive(waiting, f); f.stale && f.pending == nil && !f.silent {
			// That answer may lack the latest lines.
			if f.page.More = true; len(f.page.Lines) == 0 {
				r.call(ctx, f)
				r.receive(waiting, f)
			}
		}
	}
}

// call starts a goroutine that ends with ctx, or at its timeout.
func (r *Reader) call(ctx context.Context, f *feed) {
	req, timeout := r.config.Request, r.config.Timeout
	if req.Cursor = f.page.Cursor; f.node.State != adminapi.Live {
		timeout /= 10 // Its own cell does not hear from it either.
	}
	node, pending := adminapi.Client{Addr: f.node.Addr, Token: r.config.Token}, make(chan answer, 1)
	f.pending = pending
	go func() {
		r.calls <- struct{}{}
		defer func() { <-r.calls }()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		page, err := node.Output(ctx, req)
		pending <- answer{page, err}
	}()
}

func (r *Reader) receive(ctx context.Context, f *feed) {
	if f.pending == nil {
		return
	}
	var got answer
	select {
	case got = <-f.pending:
	case <-ctx.Done():
		if len(f.pending) == 0 {
			return
		}
		got = <-f.pending
	}
	if f.pending = nil; got.err == nil {
		f.page, f.silent = got.page, false
	} else if !f.silent && !errors.Is(got.err, context.Canceled) {
		f.silent = true
		r.config.Silenced(f.node.Name)
	}
}
