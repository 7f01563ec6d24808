// Package stats counts the requests that a node answers, and how long they took.
//
// Counting is three atomic additions. The caller reads the clock, so that one
// reading can serve for a whole frame of requests.
package stats

import (
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Kind tells reads from writes.
type Kind uint8

// A transaction is a Write if any of its operations is.
const (
	Read Kind = iota
	Write
)

// Kinds lists them all.
var Kinds = [...]Kind{Read, Write}

func (k Kind) String() string { return [...]string{"read", "write"}[k] }

// KindOf classifies a command.
func KindOf(cmd *kv.Command) Kind {
	if cmd.Writes() {
		return Write
	}
	return Read
}

// A Meter counts from the start of a process. The zero value is ready, and it is
// safe for concurrent use.
type Meter struct {
	kinds [len(Kinds)]struct {
		codes   [kv.Codes]atomic.Uint64
		latency Timer
	}
	givenUp givenUp
}

// Note counts one answer. Only those that the store gave are timed: refusals are
// quick, and would make an overloaded node look fast.
func (m *Meter) Note(kind Kind, code kv.Code, took time.Duration) {
	k := &m.kinds[kind]
	if k.codes[code].Add(1); code.Outcome() == kv.Answered {
		k.latency.Note(took)
	}
}

// Totals are what a Meter has counted of one kind.
type Totals struct {
	Codes   [kv.Codes]uint64
	Latency Histogram
	Time    time.Duration // The sum of all that Latency counts.
}

// Totals reads one kind's counts.
func (m *Meter) Totals(kind Kind) (t Totals) {
	k := &m.kinds[kind]
	for i := range k.codes {
		t.Codes[i] = k.codes[i].Load()
	}
	t.Latency = k.latency.Histogram()
	t.Time = k.latency.Total()
	return t
}

// Latency adds the kinds together.
func (m *Meter) Latency() Histogram { return m.Totals(Read).Latency.Plus(m.Totals(Write).Latency) }
