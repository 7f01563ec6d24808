package auditlog

import (
	"context"
	"crypto/rand"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/gossip"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// diskPatience is how long an action waits for its event to reach the disk. A disk that
// hangs must not keep an operator from failing a cell over.
const diskPatience = time.Second

// Config says where a Log is kept, and whom it is shared with.
type Config struct {
	Node   string
	Cell   string // The node's.
	Dir    string // The node's data folder.
	Logger *slog.Logger
	Now    func() time.Time // Dates the events. Nil for the machine's clock.

	// Redact takes the secrets out of what a caller has typed. Nil for wire.Redact.
	Redact func(string) string

	Caller *gossip.Caller
	Circle func() gossip.Circle
}

// A Log is safe for concurrent use.
type Log struct {
	cfg  Config
	book *book

	mu     sync.Mutex
	outbox map[string]bool // The IDs of this node's events that no keeper is known to have.
	posted chan struct{}
}

// Open reads the node's events.
func Open(cfg Config) (*Log, error) {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.Redact == nil {
		cfg.Redact = func(text string) string { return wire.Redact(text) }
	}
	b, err := openBook(filepath.Join(cfg.Dir, "events.jsonl"))
	if err != nil {
		return nil, err
	}
	l := &Log{cfg: cfg, book: b, outbox: map[string]bool{}, posted: make(chan struct{}, 1)}
	for _, e := range b.all() {
		if e.Node == cfg.Node {
			l.outbox[e.ID] = true
		}
	}
	return l, nil
}

// Run saves events and passes them on, until ctx ends.
func (l *Log) Run(ctx context.Context) {
	var parts sync.WaitGroup
	parts.Go(func() { l.book.keepSaved(ctx, l.cfg.Logger) })
	parts.Go(func() { l.keepHandingOver(ctx) })
	parts.Go(func() { l.keepComparing(ctx) })
	parts.Go(func() {
		gossip.CallAbroadSlowly(ctx, l.cfg.Circle, func(patience time.Duration, addr string) error { return l.compare(ctx, patience, addr) })
	})
	parts.Wait()
}

// Begin records that the holder of ctx's grant is about to do something. The caller
// fills in the action, subject and detail, and calls end with the outcome.
func (l *Log) Begin(ctx context.Context, e adminapi.Event) (end func(outcome string)) {
	e.ID, e.Time, e.Node, e.Actor = rand.Text()[:16], l.cfg.Now().UTC(), l.cfg.Node, access.From(ctx).Name
	e.Outcome = adminapi.OutcomeStarted
	l.record(e)
	saving, cancel := context.WithTimeout(ctx, diskPatience)
	defer cancel()
	l.book.sync(saving)
	return func(outcome string) {
		e.Outcome = outcome
		l.record(e)
		l.cfg.Logger.InfoContext(ctx, "event", "actor", e.Actor, "action", e.Action, "subject", e.Subject, "outcome", outcome)
	}
}

// Add takes in finished events that other nodes derive too, with the same IDs. It ignores those that it
// has, and does not wait for the disk.
func (l *Log) Add(events []adminapi.Event) { l.book.merge(events) }

func (l *Log) record(e adminapi.Event) {
	l.book.merge([]adminapi.Event{e})
	l.mu.Lock()
	l.outbox[e.ID] = true
	l.mu.Unlock()
	raise(l.posted)
}

func raise(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// List returns the newest events that this node and the keepers know of.
func (l *Log) List(ctx context.Context, req adminapi.EventsRequest) (adminapi.EventList, error) {
	circle, merged := l.cfg.Circle(), newBook("")
	merged.merge(newest(l.book.all(), req))
	gossip.Each(slices.Concat(circle.Group, circle.Directory), func(addr string) error {
		var events []adminapi.Event
		err := l.cfg.Caller.Call(ctx, gossip.Patience, addr, methodNewest, req, &events)
		merged.merge(events)
		return err
	})
	return adminapi.EventList{Events: append([]adminapi.Event{}, newest(merged.all(), req)...)}, nil
}

func newest(events []adminapi.Event, req adminapi.EventsRequest) []adminapi.Event {
	events = slices.DeleteFunc(events, func(e adminapi.Event) bool { return e.Time.Before(req.Since) })
	if req.Limit > 0 {
		events = events[max(0, len(events)-req.Limit):]
	}
	return events
}
