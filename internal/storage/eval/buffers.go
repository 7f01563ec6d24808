package eval

import "sync"

// A node may lead thousands of ranges, of which few are busy at once. So no Evaluator keeps the room that its largest batch took.

// scratches hold encodings that are only hashed or measured.
var scratches = sync.Pool{New: func() any { return new([]byte) }}

// withScratch lends use the encoding that appendTo makes.
func withScratch(appendTo func([]byte) []byte, use func([]byte)) {
	scratch := scratches.Get().(*[]byte)
	*scratch = appendTo((*scratch)[:0])
	use(*scratch)
	scratches.Put(scratch)
}

// ReleaseBuffers gives up the memory that only spares the next batch some allocations. Call it between batches, every few seconds.
func (e *Evaluator) ReleaseBuffers() {
	if e.size == 0 {
		e.batch.Changes, e.batch.Retries = nil, nil
	}
	e.staged, e.keeping, e.going = nil, nil, nil
	e.view.changes.releaseIfEmpty()
	e.view.retries.releaseIfEmpty()
}

// Rest is ReleaseBuffers for a range that has fallen idle. It also gives up what spares reads of the store.
func (e *Evaluator) Rest() {
	const fewSessions = 64
	if e.ReleaseBuffers(); len(e.fresh.highest) > fewSessions {
		e.fresh.restart()
	}
	e.cold = coldRows{}
}
