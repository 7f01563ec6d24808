package idrun

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
)

// A blockCursor is at an entry of a block.
type blockCursor struct {
	memory     []byte
	rest       codec.Reader
	key, value []byte
}

func (b *blockCursor) next() bool {
	if !b.rest.More() {
		return false
	}
	shared := b.rest.UintUpTo(uint64(len(b.key)))
	b.key = append(b.key[:shared], b.rest.Bytes()...)
	b.value = b.rest.Bytes()
	return b.rest.Err() == nil
}

// A fileCursor is at a record of a file, live or not.
type fileCursor struct {
	files *retryfile.Folder
	path  []blockCursor // From the root to a leaf.
	err   error
}

func (c *fileCursor) leaf() *blockCursor { return &c.path[len(c.path)-1] }

// seek moves to a file's first record whose key is not less than a given one, and reports whether there is one.
func (c *fileCursor) seek(f *file, key []byte) bool {
	c.path = slices.Grow(c.path[:0], f.depth)[:f.depth]
	return c.load(0, f.root) && c.descend(0, key)
}

// descend moves on within a level's block to the first entry that is not less than a key, and then down to a leaf.
func (c *fileCursor) descend(level int, key []byte) bool {
	b := &c.path[level]
	for b.next() {
		if bytes.Compare(b.key, key) < 0 {
			continue
		}
		if level == len(c.path)-1 {
			return true
		}
		below, err := retryfile.ParseRef(b.value)
		return c.isWellFormed(err) && c.load(level+1, below) && c.descend(level+1, key)
	}
	c.isWellFormed(b.rest.Err())
	return false
}

func (c *fileCursor) next() bool {
	for level := len(c.path) - 1; level >= 0 && c.err == nil; level-- {
		if c.descend(level, nil) {
			return true
		}
	}
	return false
}

func (c *fileCursor) load(level int, ref retryfile.Ref) bool {
	b := &c.path[level]
	b.memory, c.err = c.files.ReadInto(b.memory, ref)
	b.rest, b.key = *codec.NewReader(b.memory), b.key[:0]
	return c.err == nil
}

func (c *fileCursor) isWellFormed(err error) bool {
	if err != nil {
		c.err = fmt.Errorf("%w: %w", retryfile.ErrDamaged, err)
	}
	return err == nil
}

// A runCursor is at a live record of a run.
type runCursor struct {
	fileCursor
	age    int    // Zero for the latest run.
	bounds Span   // Of the whole scan.
	tables run    // Those that it has yet to begin.
	file   *file  // The one that it is in,
	left   spans  // and the live parts of that which it has yet to finish.
	key    []byte // Of the record.
}

// enter moves to the first record of the spans that are left, in this table or a later one.
func (c *runCursor) enter() bool {
	for c.err == nil {
		switch {
		case len(c.left) > 0:
			if c.settle(c.seek(c.file, c.left[0].Start)) {
				return true
			}
		case len(c.tables) > 0 && bytes.Compare(c.tables[0].live[0].Start, c.bounds.End) < 0:
			c.file, c.left, c.tables = c.tables[0].file, c.tables[0].live.within(c.bounds), c.tables[1:]
		default:
			return false
		}
	}
	return false
}

// settle drops the spans that the file's cursor has passed, and reports whether that is in one.
func (c *runCursor) settle(isAtRecord bool) bool {
	if !isAtRecord {
		c.left = nil
		return false
	}
	if c.key = c.leaf().key; bytes.Compare(c.key, c.left[0].End) < 0 {
		return true
	}
	c.left = c.left.from(c.key)
	return c.left.contain(c.key)
}

func (c *runCursor) advance() bool { return c.settle(c.next()) || c.enter() }

func (c *runCursor) isBefore(other *runCursor) bool {
	order := bytes.Compare(c.key, other.key)
	return order < 0 || order == 0 && c.age < other.age
}

// A Cursor goes through the records of some runs in order of key. Of those with one key, it shows only the latest.
type Cursor struct {
	heap   []*runCursor
	passed []byte // Scratch.
	err    error
}

func scan(files *retryfile.Folder, runs []run, bounds Span) *Cursor {
	c := new(Cursor)
	for age := 0; age < len(runs) && c.err == nil; age++ {
		r := &runCursor{fileCursor: fileCursor{files: files}, age: age, bounds: bounds, tables: runs[age].from(bounds.Start)}
		if r.enter() {
			c.heap = append(c.heap, r)
		}
		c.err = r.err
	}
	for i := len(c.heap)/2 - 1; i >= 0; i-- {
		c.sink(i)
	}
	return c
}

// Valid reports whether the cursor is at a record.
func (c *Cursor) Valid() bool { return len(c.heap) > 0 && c.err == nil }

// Err returns the error that has ended the cursor, if one has.
func (c *Cursor) Err() error { return c.err }

// Key lends the record's key, until Next.
func (c *Cursor) Key() []byte { return c.heap[0].key }

// Record lends the record, until Next.
func (c *Cursor) Record() []byte { return c.heap[0].leaf().value }

// Next moves a valid cursor to the next key.
func (c *Cursor) Next() {
	c.passed = append(c.passed[:0], c.Key()...)
	for more := true; more; more = c.Valid() && bytes.Equal(c.Key(), c.passed) {
		if top, last := c.heap[0], len(c.heap)-1; !top.advance() {
			c.err = top.err
			c.heap[0], c.heap = c.heap[last], c.heap[:last]
		}
		c.sink(0)
	}
}

// sink is heap.Fix without the calls through an interface, which a merge would make six times for each record.
func (c *Cursor) sink(i int) {
	for h := c.heap; 2*i+1 < len(h); {
		child := 2*i + 1
		if child+1 < len(h) && h[child+1].isBefore(h[child]) {
			child++
		}
		if !h[child].isBefore(h[i]) {
			return
		}
		h[i], h[child], i = h[child], h[i], child
	}
}
