package admission

import (
	"math"
	"time"
)

// MaxBatch is the most requests in a batch. It keeps each turn of the node short.
const MaxBatch = 2048

const (
	// A round of replication costs as much as dozens of requests. Smaller batches would be
	// no quicker, and would waste the time that makes them late.
	minBatch = 64

	// easyBatch is where the window rests. It goes higher only while batches fill it.
	easyBatch = 512

	// slack is how much longer than on an idle node a batch may take.
	slack = 20 * time.Millisecond

	// A patient window allows a batch this much longer again. Journal 1893 has the measurements.
	patience      = 30 * time.Millisecond
	patienceLasts = time.Second

	resizeEvery = 20 * time.Millisecond

	// An event loop that waits for less than this between two resizes is itself what keeps batches waiting.
	leastIdle = resizeEvery / 20

	// memory is how long the quickest batch stands for an idle node's. Disks and
	// networks do change.
	memory = 30 * time.Second

	never = time.Duration(math.MaxInt64 / 4)
)

// A window sizes batches: smaller while most are late, and larger while they are
// full and on time. It counts batches and not their delays, so that one range with
// a paused replica cannot outvote the rest.
//
// Batches are also late for reasons that their size has little to do with. Where cores are shared and full, each step of a
// round of replication waits for one, and the round takes longer than slack however small it is. The window would then
// stay at minBatch, and a node would complete far less once it was overloaded than just before, when its ranges still had
// their habits. So the window is patient while the node refuses its own clients, if batches have lately been slow although
// its event loop had time to spare.
type window struct {
	size int
	next time.Duration

	patient      bool
	patientUntil time.Duration

	// These are since the last resize.
	idle         time.Duration // That the event loop has waited.
	slow         int           // The batches that would be late without patience.
	late, timely int
	largest      int

	quickest [2]time.Duration // Of the writes in this span of memory, and the last.
	forgetAt time.Duration
}

func newWindow() window { return window{size: easyBatch, quickest: [2]time.Duration{never, never}} }

func (w *window) note(b Batch) {
	if b.Wrote {
		w.quickest[0] = min(w.quickest[0], b.Took)
	}
	limit := w.limit()
	if b.Took > limit {
		w.slow++
	}
	if w.patient {
		limit += patience
	}
	if b.Took > limit {
		w.late++
	} else {
		w.timely++
	}
	w.largest = max(w.largest, b.Requests)
}

// limit allows for a batch that finds one sync under way, and so waits for two.
func (w *window) limit() time.Duration { return slack + 2*w.idleRound() }

func (w *window) idleRound() time.Duration {
	if idle := min(w.quickest[0], w.quickest[1]); idle != never {
		return idle
	}
	return 0
}

func (w *window) advance(now time.Duration, overloaded bool) {
	if now >= w.forgetAt {
		w.quickest, w.forgetAt = [2]time.Duration{never, w.quickest[0]}, now+memory
	}
	if now < w.next || w.late+w.timely == 0 {
		return
	}
	if w.idle >= leastIdle && 2*w.slow > w.late+w.timely {
		w.patientUntil = now + patienceLasts
	}
	w.patient, w.idle, w.slow = overloaded && now < w.patientUntil, 0, 0
	switch {
	case w.late > w.timely:
		w.size = max(minBatch, w.size*4/5)
	case w.largest >= w.size && w.patient: // A stall shrinks the window, and clients are refused until it has grown again.
		w.size = min(MaxBatch, w.size+minBatch)
	case w.largest >= w.size:
		w.size = min(MaxBatch, w.size+max(2, w.size/8))
	case w.late == 0:
		w.size = min(max(easyBatch, 2*w.largest), MaxBatch, w.size+2) // Room for a burst, which a hiccup may have taken.
	}
	w.next, w.late, w.timely, w.largest = now+resizeEvery, 0, 0, 0
}
