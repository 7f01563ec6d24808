package history

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	pollEvery   = time.Second
	pollTimeout = 5 * time.Second
)

// A Poll is what one node said of the spans and their streams, in one answer.
type Poll struct {
	Node     string                  `json:"node"`
	Sent     time.Duration           `json:"sent_ns"`
	Returned time.Duration           `json:"returned_ns"`
	Spans    []adminapi.SpanStatus   `json:"spans"`
	Streams  []adminapi.StreamStatus `json:"streams"`
}

func (s *Poll) String() string {
	return fmt.Sprintf("the status from %s at %.3f-%.3f s", s.Node, s.Sent.Seconds(), s.Returned.Seconds())
}

// A Failover is one request for one, and the reply.
type Failover struct {
	Request  adminapi.FailoverRequest `json:"request"`
	Sent     time.Duration            `json:"sent_ns"`
	Returned time.Duration            `json:"returned_ns"`
	Outcome  Outcome                  `json:"outcome"`
	Error    string                   `json:"error,omitempty"`
	Reply    adminapi.Failover        `json:"reply,omitzero"`
}

func (f *Failover) String() string {
	return fmt.Sprintf("the failover of %s at %.3f-%.3f s", f.Request.Cell, f.Sent.Seconds(), f.Returned.Seconds())
}

// A Salvage is a whole listing of the writes that were dropped from a cell.
type Salvage struct {
	Cell    string        `json:"cell"`
	Sent    time.Duration `json:"sent_ns"`
	Writes  int           `json:"writes"`
	Entries []Item        `json:"entries"` // Those of the writes that are in this run's lists.
}

// Watch records the lags that status reports, from each of some nodes in turn,
// until ctx ends.
func (r *Recorder) Watch(ctx context.Context, nodes []adminapi.Client) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for turn := 0; ctx.Err() == nil; turn++ {
		r.poll(ctx, nodes[turn%len(nodes)])
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// poll records nothing if the node does not answer, or if its cell stands alone, for it then claims nothing.
//
// The spans and the streams must come from one answer. If a span's standby were replaced between two calls, the
// checker would hold the old standby to the cut-off of a stream that no longer carries the span. See journal/bugs/565.
func (r *Recorder) poll(ctx context.Context, node adminapi.Client) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	sent := r.now()
	status, err := node.StatusWithSpans(ctx)
	if err != nil || status.Directory == nil {
		return
	}
	for i := range status.Spans {
		if status.Spans[i].Table == r.cfg.Group {
			status.Spans[i].Table = r.cfg.Table
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Polls = append(r.record.Polls, Poll{
		Node: node.Addr, Sent: sent, Returned: r.now(), Spans: status.Spans, Streams: status.Streams,
	})
}

// Failover asks for one, once, and records the reply.
func (r *Recorder) Failover(ctx context.Context, node adminapi.Client, req adminapi.FailoverRequest) (adminapi.Failover, error) {
	f := Failover{Request: req, Sent: r.now(), Outcome: OK}
	reply, err := node.Failover(ctx, req)
	if f.Reply, f.Returned = reply, r.now(); err != nil {
		f.Outcome, f.Error = Unknown, err.Error()
	}
	if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Kind != adminapi.Unknown {
		f.Outcome = Refused
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Failovers = append(r.record.Failovers, f)
	return reply, err
}

// Salvage records a cell's dropped writes, unless a page of them cannot be had.
func (r *Recorder) Salvage(ctx context.Context, node adminapi.Client, cell string) error {
	s, req := Salvage{Cell: cell, Sent: r.now()}, adminapi.SalvageRequest{Cell: cell}
	for more := true; more; more = req.Cursor != nil {
		page, err := node.Salvage(ctx, req)
		if err != nil {
			return err
		}
		for _, w := range page.Writes {
			if key := string(w.Key); strings.HasPrefix(key, "{"+r.record.Run+listMark) && !strings.HasSuffix(key, lengthKey) {
				s.Entries = append(s.Entries, Item{Found: !w.Deleted, Key: key, Value: string(w.Value), Version: w.Version})
			}
		}
		s.Writes, req.Cursor = s.Writes+len(page.Writes), page.Next
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Salvages = append(r.record.Salvages, s)
	return nil
}
