package eval

import "iter"

// pending is a queue of items that can also be found by their hashes. It replaces a Go map, which took an allocation
// and a deletion for each key.
//
// Items are numbered from 1, and lie in a ring. Those whose hashes share a bucket form a chain from the newest to the
// oldest. A chain ends at the first item that has been dropped, so dropping items changes no chain.
type pending[T any] struct {
	ring           []chained[T] // Its length is a power of two.
	buckets        []uint64     // The number of the newest item in each.
	dropped, added uint64
}

type chained[T any] struct {
	item    T
	hash    uint64
	older   uint64
	removed bool
}

func (q *pending[T]) at(number uint64) *chained[T] { return &q.ring[number&uint64(len(q.ring)-1)] }

func (q *pending[T]) bucket(hash uint64) *uint64 { return &q.buckets[hash&uint64(len(q.buckets)-1)] }

// find returns the newest item that matches, or nil. The pointer is valid until the queue next changes.
func (q *pending[T]) find(hash uint64, matches func(*T) bool) *T {
	if link := q.linkTo(hash, matches); link != nil {
		return &q.at(*link).item
	}
	return nil
}

func (q *pending[T]) linkTo(hash uint64, matches func(*T) bool) *uint64 {
	if q.added == q.dropped {
		return nil
	}
	for link := q.bucket(hash); *link > q.dropped; link = &q.at(*link).older {
		if c := q.at(*link); c.hash == hash && matches(&c.item) {
			return link
		}
	}
	return nil
}

// replace adds an item at the end of the queue, and removes any that matches.
func (q *pending[T]) replace(hash uint64, item T, matches func(*T) bool) {
	if link := q.linkTo(hash, matches); link != nil {
		old := q.at(*link)
		*link, *old = old.older, chained[T]{removed: true}
	}
	if q.added-q.dropped == uint64(len(q.ring)) {
		q.resize(max(4, 2*len(q.ring)))
	}
	q.add(chained[T]{item: item, hash: hash})
}

func (q *pending[T]) add(c chained[T]) {
	q.added++
	if !c.removed {
		c.older, *q.bucket(c.hash) = *q.bucket(c.hash), q.added
	}
	*q.at(q.added) = c
}

func (q *pending[T]) resize(length int) {
	old := *q
	q.ring, q.buckets, q.added = make([]chained[T], length), make([]uint64, 2*length), q.dropped
	for q.added < old.added {
		q.add(*old.at(q.added + 1))
	}
}

// dropThrough drops the items up to a number. A ring that a lagging store has made large is given up once it is empty.
func (q *pending[T]) dropThrough(number uint64) {
	const large = 4096
	for ; q.dropped < number; q.dropped++ {
		*q.at(q.dropped + 1) = chained[T]{}
	}
	if len(q.ring) > large {
		q.releaseIfEmpty()
	}
}

func (q *pending[T]) releaseIfEmpty() {
	if q.dropped == q.added {
		q.ring, q.buckets = nil, nil
	}
}

// all yields the items, oldest first.
func (q *pending[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for number := q.dropped + 1; number <= q.added; number++ {
			if c := q.at(number); !c.removed && !yield(&c.item) {
				return
			}
		}
	}
}
