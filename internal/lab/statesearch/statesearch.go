// Package statesearch visits every state of a small model, to show that none breaks an invariant.
package statesearch

import (
	"hash/maphash"
	"slices"
)

// A Step changes a state if it can happen there, and otherwise leaves it as it is.
type Step[State any] struct {
	Name string
	Take func(*State)
}

// A Model is a state machine with invariants. The zero Violation means that they hold.
type Model[State, Violation comparable] struct {
	First State
	Steps []Step[State]

	// AfterStep completes every step that has changed the state, for example with what the checker must remember.
	AfterStep func(before, after *State)

	Check func(*State) Violation
}

// A Finding is the result of a search. Its path is a shortest one to the violation.
type Finding[Violation any] struct {
	States    int
	Violation Violation
	Path      []string
}

// Search visits every state, breadth first, until one breaks an invariant.
//
// It tells states apart by a hash of 64 bits. Among 100 million states, the chance that any two collide is 1 in 4,000.
func (m Model[State, Violation]) Search() Finding[Violation] {
	type origin struct {
		parent uint64
		step   int
	}
	seed := maphash.MakeSeed()
	root := maphash.Comparable(seed, m.First)
	seen := map[uint64]origin{root: {}}
	pathTo := func(hash uint64) (path []string) {
		for ; hash != root; hash = seen[hash].parent {
			path = append(path, m.Steps[seen[hash].step].Name)
		}
		slices.Reverse(path)
		return path
	}
	var none Violation
	next := new(State)
	for level := []State{m.First}; len(level) > 0; {
		var following []State
		for i := range level {
			parent := maphash.Comparable(seed, level[i])
			for n, step := range m.Steps {
				*next = level[i]
				if step.Take(next); *next == level[i] {
					continue
				}
				m.AfterStep(&level[i], next)
				hash := maphash.Comparable(seed, *next)
				if _, visited := seen[hash]; visited {
					continue
				}
				seen[hash] = origin{parent, n}
				if broken := m.Check(next); broken != none {
					return Finding[Violation]{len(seen), broken, pathTo(hash)}
				}
				following = append(following, *next)
			}
		}
		level = following
	}
	return Finding[Violation]{States: len(seen)}
}
