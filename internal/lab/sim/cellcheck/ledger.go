// Package cellcheck records what a simulated cell was asked and what it answered,
// and checks that record.
//
// It is kept at the nodes, not at the clients. A request must take effect
// between its first arrival at any node and the first answer from any, which is
// stricter than what a client could tell, and a lost answer is checked too.
package cellcheck

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Ledger is the record of one run.
type Ledger struct {
	// ClocksStepped says that several of the cell's clocks were wrong at once, which excuses a key with a ttl that
	// expires early or late.
	ClocksStepped bool

	// ClockError is by how much a key may be early or late otherwise. It is zero unless some clock was wrong.
	ClockError time.Duration

	// HasBackups says that a backup may be running. Each attempt is then given the range's clock of that moment beside
	// its answer, so the clocks of one request's answers may differ.
	HasBackups bool

	entries []*entry
}

// An entry is something that takes effect at most once: a write, however often
// it is sent, or one attempt at a read.
type entry struct {
	command           *kv.Command
	arrived, answered time.Duration
	result            *kv.Result // The first answer.
	ran               bool       // An attempt has said that it was the one.
	undecided         int        // Attempts that may have run, and have not said.
}

// A Request is one command, in all its attempts.
type Request struct {
	Command kv.Command
	ledger  *Ledger
	entry   *entry
}

// Open starts the record of a command. A write must have an ID, and all keys
// must be of one Family.
func (l *Ledger) Open(command kv.Command) *Request { return &Request{Command: command, ledger: l} }

// Len returns how many entries the record has so far.
func (l *Ledger) Len() int { return len(l.entries) }

// GiveUp removes the entries between two values of Len, because an operator has chosen a history without them.
// The history that is left must still be linearizable.
func (l *Ledger) GiveUp(from, to int) { l.entries = slices.Delete(l.entries, from, to) }

// An Attempt is one arrival of a request at a node.
type Attempt struct {
	ledger *Ledger
	entry  *entry
	ended  bool
}

// Arrive notes that a node has taken the request.
func (r *Request) Arrive(now time.Duration) *Attempt {
	if r.entry == nil || !r.Command.Writes() {
		r.entry = &entry{command: &r.Command, arrived: now}
		r.ledger.entries = append(r.ledger.entries, r.entry)
	}
	r.entry.undecided++
	return &Attempt{ledger: r.ledger, entry: r.entry}
}

// Answer notes the node's answer. It returns an error if that contradicts the
// request's other attempts.
func (a *Attempt) Answer(now time.Duration, result kv.Result) error {
	e := a.entry
	if a.ended {
		return fmt.Errorf("one attempt at %v was answered twice", e)
	}
	a.ended = true
	if result.Code != kv.Interrupted {
		e.undecided--
	}
	switch result.Code.Outcome() {
	case kv.Invalid:
		return fmt.Errorf("%v was called invalid: %v", e, result.Code)
	case kv.Answered:
		if a.ledger.HasBackups {
			later := func(item kv.Item) bool { return item.Found && item.Version > result.Clock }
			if result.Clock != 0 && slices.ContainsFunc(result.Items, later) {
				return fmt.Errorf("%v was given the clock %d, which is before its versions", e, result.Clock)
			}
			result.Clock = 0
			result.ClockSignature = 0
		}
		return e.settle(now, result)
	}
	return nil
}

func (e *entry) settle(at time.Duration, result kv.Result) error {
	ran := !result.Duplicate
	result.Duplicate = false
	switch {
	case ran && e.ran:
		return fmt.Errorf("%v ran a second time, and gave %s", e, Describe(&result))
	case e.result == nil:
		e.result, e.answered = &result, at
	case !bytes.Equal(kv.AppendResult(nil, e.result), kv.AppendResult(nil, &result)):
		return fmt.Errorf("a retry of %v got another answer: %s", e, Describe(&result))
	}
	e.ran = e.ran || ran
	return nil
}

// Copy returns a result that shares nothing with the node that gave it.
func Copy(result *kv.Result) kv.Result {
	return kv.ReadResult(codec.NewReader(kv.AppendResult(nil, result)))
}

// Check judges the whole record.
func (l *Ledger) Check() error {
	for _, e := range l.entries {
		if e.result != nil && !e.ran && e.undecided == 0 {
			return fmt.Errorf("%v was applied by an attempt that was refused", e)
		}
	}
	for _, history := range l.histories() {
		if err := l.linearize(withoutEchoes(history)); err != nil {
			return err
		}
	}
	return nil
}

// histories returns, for each family, what did or may have taken effect. A
// write that was only ever refused is left out, so any trace of it is an error.
func (l *Ledger) histories() (histories [][]*entry) {
	places := map[Family]int{}
	for _, e := range l.entries {
		if e.result == nil && (e.undecided == 0 || !e.command.Writes()) {
			continue
		}
		family := familyOf(e.command)
		if _, known := places[family]; !known {
			places[family], histories = len(histories), append(histories, nil)
		}
		histories[places[family]] = append(histories[places[family]], e)
	}
	return histories
}
