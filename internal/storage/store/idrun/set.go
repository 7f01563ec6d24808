// Package idrun keeps the retry records of callers' own IDs in sorted runs, in files beside Pebble.
//
// Such an ID has no date, so every new one must be shown to differ from all those of the last 13 hours. A spill writes its
// records as one run, and runs are merged so that they stay few. Each has Bloom filters. Those of the latest runs are in
// memory, and each other run costs a lookup one read of 64 bytes. See journal/6500-own-ids-in-sorted-runs.md.
//
// A key is one byte for its slot, and then whatever names the ID. Nothing here knows of ranges. To delete is to narrow
// the spans within which a table counts. The owner stores a description of each table, in the same batch as the entries
// that it reflects, and so a crash leaves both or neither.
package idrun

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// Options configure a Set.
type Options struct {
	Memory int64 // For filters. A merge takes up to a quarter as much again.
	Tiny   bool  // Blocks and merged tables have only a few records. It is for tests.
}

// A Set is a store's runs. Any goroutine may take its View. One at a time may change it, and one at a time may merge.
type Set struct {
	files        *retryfile.Folder
	memory       int64
	blockSize    int
	tableRecords int // The most that a merge puts in one table.

	view    atomic.Pointer[View]
	merging []merge // Those that are under way. Each is of later runs than the one before.
}

// New returns a Set that has a view's runs. No filter is in memory until LoadFilters.
func New(v *View, o Options) *Set {
	s := &Set{files: v.files, memory: o.Memory, blockSize: 8 << 10, tableRecords: int(min(max(o.Memory/32, 1<<16), 1<<21))}
	if o.Tiny {
		s.blockSize, s.tableRecords = 128, 8
	}
	s.view.Store(v)
	return s
}

// View returns the runs as they are now.
func (s *Set) View() *View { return s.view.Load() }

// LoadFilters reads the filters for which memory has room, unless it is stopped first. It returns the memory that they take.
func (s *Set) LoadFilters(ctx context.Context) (used int64, _ error) {
	missing, used := s.View().fit(s.memory)
	for i := 0; i < len(missing) && ctx.Err() == nil; i++ {
		filter, err := s.files.Read(missing[i].filter)
		if err != nil {
			return used, err
		}
		missing[i].resident.Store(new(tablefilter.Bloom(filter)))
	}
	return used, nil
}

// An Edit is changes that have yet to take effect. Each Edit must be published or dropped before the next is begun.
type Edit struct {
	set    *Set
	before *View
	tables []*Table
}

// Edit begins one.
func (s *Set) Edit() *Edit { return &Edit{set: s, before: s.View(), tables: s.View().tables()} }

// Add adds a table from Writer.Finish.
func (e *Edit) Add(t *Table) { e.tables = append(e.tables, t) }

// Delete deletes all the records within a span, which it keeps.
func (e *Edit) Delete(s Span) { e.narrow(s, func(*Table) bool { return true }) }

// narrow takes a span out of some tables, and returns what was live of it.
func (e *Edit) narrow(s Span, chosen func(*Table) bool) (taken []Span) {
	for i, t := range e.tables {
		if chosen(t) && t.live.overlap(s) {
			taken = append(taken, t.live.within(s)...)
			e.tables[i] = &Table{file: t.file, rank: t.rank, live: t.live.without(s)}
		}
	}
	e.tables = slices.DeleteFunc(e.tables, func(t *Table) bool { return len(t.live) == 0 })
	return taken
}

// A Change is a table's new description, or nil if the table is gone.
type Change struct {
	File        retryfile.Number
	Description []byte
}

// Changes returns what the owner must store before it publishes the edit, in order of file.
func (e *Edit) Changes() (changes []Change) {
	before := map[retryfile.Number]*Table{}
	for _, t := range e.before.tables() {
		before[t.number()] = t
	}
	for _, t := range e.tables {
		if before[t.number()] != t {
			changes = append(changes, Change{t.number(), t.encode()})
		}
		delete(before, t.number())
	}
	for n := range before {
		changes = append(changes, Change{File: n})
	}
	slices.SortFunc(changes, func(a, b Change) int { return cmp.Compare(a.File, b.File) })
	return changes
}

// Publish makes the edit take effect.
func (e *Edit) Publish() {
	after := newView(e.set.files, e.tables)
	after.fit(e.set.memory)
	if !e.set.view.CompareAndSwap(e.before, after) {
		panic("idrun: two edits have overlapped")
	}
}
