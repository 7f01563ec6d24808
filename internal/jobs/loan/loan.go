// Package loan lends batch nodes to checkout for a time, and takes them back.
//
// The Broker, of which a fleet has one, records each loan and gives every cell a
// share of it: a number of nodes. Each cell's Lender picks those nodes, and tells
// its scheduler which pool they work for. The scheduler gives notice to their
// tasks, and starts none of the new pool on a node until the last of the old has gone.
//
// Nobody gives orders. Broker and Lenders all store the same list of loans, any
// two lists can be merged, and each works towards what its own list says. So
// whoever is interrupted carries on, a cell keeps an end date by itself, and a
// broker that has lost its memory learns the loans from the cells.
package loan

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const (
	format = 1

	maxOpen      = 32  // Beyond it, new loans are refused.
	keptReturned = 100 // So that a cell which was away learns that they have ended.
	maxRepeats   = 64  // Of one loan. The whole list is one row, and goes to every cell.
)

// A stage only ever rises.
type stage uint8

const (
	granted  stage = iota
	recalled       // By an operator, or by its end date.
	returned       // Every cell has said that its nodes are back.
)

func (s stage) String() string {
	return [...]string{"granted", "recalled", "returned"}[min(s, returned)]
}

// A loan is never changed once it is in a list.
type loan struct {
	ID    string        `json:"id"`
	Name  string        `json:"name"`
	Nodes int           `json:"nodes"`
	CPU   job.CPU       `json:"cpu,omitempty"` // If it is set, Nodes rises until they have so much. See cores.go.
	For   time.Duration `json:"for_ns"`
	Grace time.Duration `json:"grace_ns"`
	Began kv.Timestamp  `json:"began"`

	Stage    stage        `json:"stage"`
	Revision uint64       `json:"revision"`
	Closed   kv.Timestamp `json:"closed,omitempty"` // When it was returned.

	// Each loan that is returned takes the next ReturnNumber. ReturnsBefore is the highest there was when it began.
	ReturnsBefore uint64 `json:"returns_before,omitempty"`
	ReturnNumber  uint64 `json:"return_number,omitempty"`

	// Shares add up to Nodes. A cell that has lost its share stays, with zero,
	// because it may still have nodes to give back.
	Shares map[string]int `json:"shares"`

	// Repeats are the hashes of the IDs of the last requests that found the loan open, oldest first.
	Repeats []uint64 `json:"repeats,omitempty"`
}

// answers reports whether a request with this ID made the loan, or found it.
func (l loan) answers(id string) bool {
	return l.ID == id || slices.Contains(l.Repeats, xxhash.Sum64String(id))
}

func (l loan) withRepeat(id string) loan {
	l.Repeats = slices.Concat(l.Repeats[max(0, len(l.Repeats)+1-maxRepeats):], []uint64{xxhash.Sum64String(id)})
	return l
}

func (l loan) ends() kv.Timestamp { return l.Began.Add(l.For) }

// runs reports whether the loan should have its nodes.
func (l loan) runs(wall kv.Timestamp) bool { return l.Stage == granted && wall < l.ends() }

// compareAge orders two records of one loan, the older first. Only a restored
// broker can make two of one revision, and their shares then decide.
func (l loan) compareAge(other loan) int {
	if order := cmp.Or(cmp.Compare(l.Stage, other.Stage), cmp.Compare(l.Revision, other.Revision), cmp.Compare(l.Closed, other.Closed)); order != 0 {
		return order
	}
	if maps.Equal(l.Shares, other.Shares) {
		return slices.Compare(l.Repeats, other.Repeats)
	}
	return cmp.Compare(fmt.Sprint(l.Shares), fmt.Sprint(other.Shares))
}

// A list is loans in the order in which they began. It is never changed once shared.
type list []loan

func (ls list) find(id string) (loan, bool) {
	return ls.last(func(l loan) bool { return l.ID == id })
}

// named prefers a loan that is open, in case a clock has stepped back.
func (ls list) named(name string) (loan, bool) {
	if l, ok := ls.open().last(func(l loan) bool { return l.Name == name }); ok {
		return l, true
	}
	return ls.last(func(l loan) bool { return l.Name == name })
}

func (ls list) last(match func(loan) bool) (loan, bool) {
	for _, l := range slices.Backward(ls) {
		if match(l) {
			return l, true
		}
	}
	return loan{}, false
}

func (ls list) open() list {
	return slices.DeleteFunc(slices.Clone(ls), func(l loan) bool { return l.Stage == returned })
}

// merge returns the newest record of every loan that is worth keeping.
func (ls list) merge(other ...loan) list {
	all := slices.Concat(ls, other)
	slices.SortFunc(all, func(a, b loan) int { return cmp.Or(cmp.Compare(a.ID, b.ID), b.compareAge(a)) })
	all = slices.CompactFunc(all, func(a, b loan) bool { return a.ID == b.ID })

	slices.SortStableFunc(all, func(a, b loan) int {
		return cmp.Or(cmp.Compare(a.Stage, b.Stage), cmp.Compare(b.ReturnNumber, a.ReturnNumber), cmp.Compare(b.Closed, a.Closed))
	})
	all = all[:min(len(all), len(all.open())+keptReturned)]
	slices.SortFunc(all, func(a, b loan) int { return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.ID, b.ID)) })
	return all
}

// join is merge for another party's whole list. It leaves out the loans that either has as open, if the other has
// returned and forgotten them.
func (ls list) join(other list) list {
	ours := slices.DeleteFunc(slices.Clone(ls), other.hasForgotten)
	theirs := slices.DeleteFunc(slices.Clone(other), ls.hasForgotten)
	return ours.merge(theirs...)
}

// hasForgotten reports whether an open loan is missing from a full list, whose returned loans all ended after it began.
// They must be later by number and by date. A restored broker can repeat numbers, and clocks can be wrong, and neither
// alone may cost a new loan its place.
func (ls list) hasForgotten(l loan) bool {
	if _, known := ls.find(l.ID); known || l.Stage == returned {
		return false
	}
	later := 0
	for _, kept := range ls {
		if kept.Stage == returned && kept.ReturnNumber > l.ReturnsBefore && kept.Closed > l.Began {
			later++
		}
	}
	return later >= keptReturned
}

func (ls list) lastReturnNumber() (last uint64) {
	for _, l := range ls {
		last = max(last, l.ReturnNumber)
	}
	return last
}

// revise returns the list with a loan's next record.
func (ls list) revise(l loan) list {
	l.Revision++
	return ls.merge(l)
}

func (ls list) equal(other list) bool {
	return slices.EqualFunc(ls, other, func(a, b loan) bool { return a.ID == b.ID && a.compareAge(b) == 0 })
}

// digest tells two lists apart without sending either.
func (ls list) digest() uint64 {
	sum := xxhash.New()
	for _, l := range ls {
		json.NewEncoder(sum).Encode(l) // Plain data, into a writer that cannot fail.
	}
	return sum.Sum64()
}

// A ledger is what the broker stores, and each lender.
type ledger struct {
	Loans list `json:"loans"`
}

func claim(t *actor.Task, cellName, key string, random *rand.Rand) (*actor.Record[ledger], error) {
	return actor.Claim[ledger](t, cellName, cell.GroupTable, key, format, random.Uint64())
}
