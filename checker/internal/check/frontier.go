package check

import (
	"sort"

	"github.com/cellstone/checker/internal/history"
)

// A frontier holds values as they became known, and tells the highest that was known before a time.
type frontier[T any] struct{ steps []step[T] }

type step[T any] struct {
	at    history.Time
	value int64
	why   T
}

// add must be called in order of time.
func (f *frontier[T]) add(at history.Time, value int64, why T) {
	if n := len(f.steps); n == 0 || value > f.steps[n-1].value {
		f.steps = append(f.steps, step[T]{at, value, why})
	}
}

func (f *frontier[T]) before(t history.Time) (s step[T]) {
	if i := sort.Search(len(f.steps), func(i int) bool { return f.steps[i].at >= t }); i > 0 {
		return f.steps[i-1]
	}
	return s
}

// entry returns m[k], which it makes if need be.
func entry[K comparable, V any](m map[K]*V, k K) *V {
	if m[k] == nil {
		m[k] = new(V)
	}
	return m[k]
}
