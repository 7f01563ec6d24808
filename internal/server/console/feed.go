package console

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// fetchTimeout is longer than a status waits for the dead.
const fetchTimeout = 15 * time.Second

// A feed is the answer to one question, shared by every browser. One more browser
// costs a copy of some bytes, and the fleet nothing.
type feed[T any] struct {
	ctx      context.Context // Not a browser's, so that one that leaves spoils nothing.
	freshFor time.Duration
	fetch    func(context.Context) (T, error)

	turn chan struct{} // Its holder may touch last.
	last *edition[T]
}

// An edition is what one fetch found. A failure is kept as long as a success, so
// that a fleet in trouble is not asked more often.
type edition[T any] struct {
	At    time.Time `json:"at"`
	Value T         `json:"value"`
	Error string    `json:"error,omitempty"`

	err           error
	plain, zipped []byte
}

func newFeed[T any](ctx context.Context, freshFor time.Duration, fetch func(context.Context) (T, error)) *feed[T] {
	return &feed[T]{ctx: ctx, freshFor: freshFor, fetch: fetch, turn: make(chan struct{}, 1)}
}

// latest fails only if ctx ends first.
func (f *feed[T]) latest(ctx context.Context) (*edition[T], error) {
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if f.last == nil || time.Since(f.last.At) >= f.freshFor {
		fetching, cancel := context.WithTimeout(f.ctx, fetchTimeout)
		defer cancel()
		value, err := f.fetch(fetching)
		f.last = newEdition(time.Now(), value, err)
	}
	return f.last, nil
}

// value is for a feed that builds on this one.
func (f *feed[T]) value(ctx context.Context) (value T, err error) {
	e, err := f.latest(ctx)
	if err != nil {
		return value, err
	}
	return e.Value, e.err
}

func newEdition[T any](at time.Time, value T, err error) *edition[T] {
	e := &edition[T]{At: at, Value: value, err: err}
	if failure, ok := errors.AsType[*adminapi.Error](err); ok {
		e.Error = failure.Message
	} else if err != nil {
		e.Error = err.Error()
	}
	e.plain, _ = json.Marshal(e) // It was all JSON before.
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	zipper.Write(e.plain)
	zipper.Close()
	e.zipped = zipped.Bytes()
	return e
}

func (f *feed[T]) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if e, err := f.latest(r.Context()); err == nil {
		e.ServeHTTP(w, r)
	}
}

func (e *edition[T]) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	protect(w.Header(), "application/json")
	if !strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Write(e.plain)
		return
	}
	w.Header().Set("Content-Encoding", "gzip")
	w.Write(e.zipped)
}
