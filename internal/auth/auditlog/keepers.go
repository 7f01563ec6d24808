package auditlog

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
)

// NodePrefix starts the methods that nodes call on each other.
const NodePrefix = "keeper/"

const (
	methodNewest  = NodePrefix + "newest"
	methodCompare = NodePrefix + "compare"
	methodTrade   = NodePrefix + "trade"
)

// A trade gives some events, and asks for others by their IDs.
type trade struct {
	Give []adminapi.Event `json:"give,omitempty"`
	Want []string         `json:"want,omitempty"`
}

// Handle adds the log's methods to mux. The caller checks who may call them.
func (l *Log) Handle(mux *http.ServeMux) {
	adminapi.Handle(mux, adminapi.MethodEvents.Serve(l.List))
	for method, h := range map[string]http.Handler{
		methodTrade: adminapi.ServeUpTo(gossip.MaxMessageSize, l.trade),
		methodNewest: adminapi.Serve(func(_ context.Context, req adminapi.EventsRequest) ([]adminapi.Event, error) {
			return newest(l.book.all(), req), nil
		}),
		methodCompare: adminapi.Serve(func(_ context.Context, digest uint64) (*index, error) {
			if digest == l.book.digest() {
				return nil, nil
			}
			return new(l.book.index()), nil
		}),
	} {
		mux.Handle("POST "+adminapi.PathPrefix+method, h)
	}
}

// trade answers once what it was given is on disk.
func (l *Log) trade(ctx context.Context, t trade) ([]adminapi.Event, error) {
	l.book.merge(t.Give)
	return l.book.find(t.Want), l.book.sync(ctx)
}

func (l *Log) keepHandingOver(ctx context.Context) {
	for ctx.Err() == nil {
		l.handOver(ctx)
		select {
		case <-ctx.Done():
		case <-l.posted:
		case <-time.After(gossip.NextRound()):
		}
	}
}

// handOver gives this node's events to one keeper in its cell, and to one in the
// directory, in case the cell is about to be lost.
func (l *Log) handOver(ctx context.Context) {
	l.mu.Lock()
	events := l.book.find(slices.Collect(maps.Keys(l.outbox)))
	clear(l.outbox)
	l.mu.Unlock()
	if len(events) == 0 {
		return
	}
	give := func(addr string) error {
		return l.cfg.Caller.Call(ctx, gossip.Patience, addr, methodTrade, trade{Give: events}, nil)
	}
	circle, abroad := l.cfg.Circle(), make(chan bool)
	go func() { abroad <- gossip.Any(circle.Directory, give) }()
	if atHome := gossip.Any(circle.Group, give); <-abroad || atHome {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range events {
		l.outbox[e.ID] = true
	}
}

func (l *Log) keepComparing(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(gossip.NextRound()):
		}
		if circle := l.cfg.Circle(); circle.InGroup {
			gossip.Each(append(gossip.Pick(circle.Group, 1), circle.Abroad()...), func(addr string) error { return l.compare(ctx, gossip.Patience, addr) })
		}
	}
}

// compare leaves two keepers with all that either had.
func (l *Log) compare(ctx context.Context, patience time.Duration, addr string) error {
	var theirs *index
	if err := l.cfg.Caller.Call(ctx, patience, addr, methodCompare, l.book.digest(), &theirs); err != nil || theirs == nil {
		return err
	}
	var got []adminapi.Event
	ours := l.book.index()
	err := l.cfg.Caller.Call(ctx, gossip.SlowPatience, addr, methodTrade, trade{Give: l.book.find(ours.beyond(*theirs)), Want: theirs.beyond(ours)}, &got)
	l.book.merge(got)
	return err
}

// An index has the ID of each event in a book, and says whether it has ended.
type index map[string]bool

func (x index) beyond(other index) (ids []string) {
	for id, ended := range x {
		if endedThere, known := other[id]; !known || ended && !endedThere {
			ids = append(ids, id)
		}
	}
	return ids
}
