package events

import (
	"context"
	"crypto/rand"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/access"
	"github.com/cellstone/cellstone/internal/admin"
)

// Config says where a Log is kept.
type Config struct {
	Node   string
	Dir    string // The node's data folder.
	Logger *slog.Logger
}

// A Log is safe for concurrent use.
type Log struct {
	cfg  Config
	book *book
}

// Open reads the node's events.
func Open(cfg Config) (*Log, error) {
	b, err := openBook(filepath.Join(cfg.Dir, "events.jsonl"))
	return &Log{cfg: cfg, book: b}, err
}

// Begin records that the holder of ctx's grant is about to do something. The caller
// fills in the action, subject and detail, and calls end with the outcome.
func (l *Log) Begin(ctx context.Context, e admin.Event) (end func(outcome string)) {
	e.ID, e.Time, e.Node, e.Actor = rand.Text()[:16], time.Now().UTC(), l.cfg.Node, access.From(ctx).Name
	record := func(outcome string) {
		e.Outcome = outcome
		if err := l.book.save(l.book.merge([]admin.Event{e})); err != nil {
			l.cfg.Logger.Warn("cannot save an event", "error", err)
		}
	}
	record(admin.OutcomeStarted)
	return record
}

// List returns the newest events.
func (l *Log) List(_ context.Context, req admin.EventsRequest) (admin.EventList, error) {
	return newest(l.book.all(), req), nil
}

func newest(events []admin.Event, req admin.EventsRequest) admin.EventList {
	events = slices.DeleteFunc(events, func(e admin.Event) bool { return e.Time.Before(req.Since) })
	if req.Limit > 0 {
		events = events[max(0, len(events)-req.Limit):]
	}
	return admin.EventList{Events: append([]admin.Event{}, events...)}
}
