package store

import "math"

// GapKeys is how many deleted keys a read in order steps over before it yields a gap, which lets its caller end a
// page. They take about two milliseconds. See journal/bugs/1310.
const GapKeys = 8192

// gapSize is what a gap counts for in a page whose size is given in bytes.
const gapSize = 32 * GapKeys

// A gapCounter counts the deleted keys that one read in order has stepped over, and pauses Pebble's iterator when they
// make a gap.
//
// One step of that iterator passes any number of tombstones, and only a limit on the key can pause it. Which key that
// should be is not known beforehand. But the iterator shows each key to IterOptions.SkipPoint, so the limit is lowered
// from there. A Pebble that copied the limit would never pause, but would yield the same rows.
type gapCounter struct {
	keys  int     // Those seen since the last gap, less those that were rows.
	limit [1]byte // Above every key, or below every key if a gap is due.
	last  []byte  // The last key seen, if a gap is due.
}

func newGapCounter() *gapCounter {
	c := new(gapCounter)
	c.set(0)
	return c
}

func (c *gapCounter) due() bool { return c.keys >= GapKeys }

func (c *gapCounter) set(keys int) {
	c.keys, c.limit[0] = keys, math.MaxUint8
	if c.due() {
		c.limit[0] = 0
	}
}

// see counts a key that may be deleted. It serves as IterOptions.SkipPoint, and skips nothing.
func (c *gapCounter) see(key []byte) (skip bool) {
	if c.set(c.keys + 1); c.due() {
		c.last = append(c.last[:0], key...)
	}
	return false
}

// sawRow takes back the last key seen, which was not deleted.
func (c *gapCounter) sawRow() { c.set(c.keys - 1) }

// takeGap returns a gap at the last key seen, and starts the count again.
func (c *gapCounter) takeGap() pair {
	gap := pair{key: c.last, gap: true}
	c.last = nil
	c.set(0)
	return gap
}
