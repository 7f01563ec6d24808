package node

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// These are longer than the times of a range's queue, because a disk's reads come in fits: a compaction, a throttle's
// time slice or a new leader's cold cache can each hold them up for 100 ms. They were not tuned.
const (
	// A lane is standing once its oldest request has been waiting for over standingDelay for a whole standingTime, and
	// the lane is no shorter for it. So a burst that drains is served to the end.
	standingDelay = 100 * time.Millisecond
	standingTime  = 200 * time.Millisecond

	// A lane that has begun to shed refuses what has waited for sheddingDelay, until it has refused nothing for a
	// standingTime.
	sheddingDelay = 50 * time.Millisecond

	// While no more than fewReads wait, a standing lane sheds only if its callers' deadlines are in danger.
	fewReads = 128

	// Batch requests get one of so many turns while others wait, as in a range's queue.
	batchTurn = 16

	// A lane may be so many rows ahead of its turns, which is enough for the widest request. Otherwise one such request
	// would hold up all that follow it in its lane, even if its table asks for less than its share.
	maxOwed = kv.MaxOps

	// readOverhead is about what a waiting request takes in memory beyond its keys and values, for each of its rows.
	readOverhead = 512
)

// A readQueue holds the clients' requests whose rows have to be read from the disk, and refuses those that the disk has
// no time for. It is not safe for concurrent use.
//
// Each table has a first-come lane, and the lanes take turns. A request uses one turn for each of its rows. So a table
// that asks for less than its share does not wait for a greedy one, beyond the one request that has begun.
type readQueue struct {
	lanes map[laneKey]*readLane
	plain []*readLane // In the order of their turns. Some may have become empty.
	batch []*readLane
	turn  int

	begun *pendingRead // It has left its lane, and some of its rows have yet to be taken.
	count int          // Of the requests in the lanes.
	size  int

	// done has the requests that have been read or refused, until the caller takes them.
	done []replica.Request
}

type laneKey struct {
	table       keyspace.TableID
	sharedTable string
	batch       bool
}

type readLane struct {
	waiting []*pendingRead
	hasTurn bool // It is in plain or in batch.
	owed    int  // Turns that it has yet to pass, for the rows of its earlier requests.

	checkAt     time.Time // When to see whether it has drained. It is zero while the delay is short.
	lengthThen  int       // As of a standingTime before that.
	standing    bool
	shedsBefore time.Time
}

type pendingRead struct {
	request replica.Request
	arrived time.Time
	size    int
	misses  []store.Miss // That have yet to be taken.
	reading int          // Calls of take that have some of its rows, and have not finished.
}

func (r *pendingRead) allowed() time.Duration { return admission.AllowedWait(&r.request.Command) }

func (q *readQueue) isEmpty() bool { return q.count == 0 && q.begun == nil }

func (q *readQueue) push(now time.Time, request *replica.Request, misses []store.Miss) {
	key := laneKey{request.Command.Table, request.Command.SharedTable, request.Command.Batch}
	lane := q.lanes[key]
	if lane == nil {
		lane = new(readLane)
		q.lanes[key] = lane
	}
	if !lane.hasTurn {
		lane.hasTurn = true
		if key.batch {
			q.batch = append(q.batch, lane)
		} else {
			q.plain = append(q.plain, lane)
		}
	}
	size := request.Command.Size() + readOverhead*len(request.Command.Ops)
	lane.waiting = append(lane.waiting, &pendingRead{request: *request, arrived: now, size: size, misses: misses})
	q.count++
	q.size += size
}

func (q *readQueue) removeOldest(lane *readLane) *pendingRead {
	oldest := lane.waiting[0]
	lane.waiting[0] = nil
	lane.waiting = lane.waiting[1:]
	q.count--
	q.size -= oldest.size
	return oldest
}

// take returns up to so many rows to read, or else one scan, and the requests that they are for. The caller must finish those.
func (q *readQueue) take(now time.Time, rows int) (misses []store.Miss, owners []*pendingRead) {
	for len(misses) < rows && !q.isEmpty() {
		if q.begun == nil {
			q.begun = q.next(now)
			continue
		}
		r := q.begun
		if len(misses) > 0 && (misses[0].IsScan() || r.misses[0].IsScan()) {
			break
		}
		n := min(rows-len(misses), len(r.misses))
		misses = append(misses, r.misses[:n]...)
		owners = append(owners, r)
		r.misses = r.misses[n:]
		r.reading++
		if len(r.misses) == 0 {
			q.begun = nil
		}
	}
	return misses, owners
}

// next gives one lane its turn, and returns its oldest request, unless it has none or must pass. Some lane must have a
// request.
func (q *readQueue) next(now time.Time) *pendingRead {
	q.turn++
	turns := &q.plain
	if len(q.plain) == 0 || len(q.batch) > 0 && q.turn%batchTurn == 0 {
		turns = &q.batch
	}
	lane := (*turns)[0]
	*turns = (*turns)[1:]
	q.shedLane(now, lane)
	if lane.mustPass() {
		lane.owed--
		*turns = append(*turns, lane)
		return nil
	}
	if len(lane.waiting) == 0 {
		lane.hasTurn = false
		return nil
	}
	*turns = append(*turns, lane)
	oldest := q.removeOldest(lane)
	lane.owed += len(oldest.misses) - 1
	return oldest
}

// mustPass reports whether a lane pays for earlier rows with this turn. It does so when it has no use for the turn, or
// when its next request would take it too far ahead of the others.
func (l *readLane) mustPass() bool {
	return l.owed > 0 && (len(l.waiting) == 0 || l.owed+len(l.waiting[0].misses) > maxOwed)
}

// finish notes that the rows of one call of take have been read.
func (q *readQueue) finish(now time.Time, owners []*pendingRead) {
	for _, r := range owners {
		r.reading--
		if r.reading > 0 || len(r.misses) > 0 {
			continue
		}
		deductWait(&r.request, now.Sub(r.arrived))
		q.done = append(q.done, r.request)
	}
}

// takeDone returns the requests that are to be handed to their ranges.
func (q *readQueue) takeDone() []replica.Request {
	done := q.done
	q.done = nil
	return done
}

// shed refuses what has waited too long in any lane, and forgets the lanes that are idle.
func (q *readQueue) shed(now time.Time) {
	for key, lane := range q.lanes {
		q.shedLane(now, lane)
		if !lane.hasTurn && now.After(lane.shedsBefore) {
			delete(q.lanes, key)
		}
	}
}

// shedLane refuses the oldest, as a range's queue does. That holds a client that retries at once to one attempt in
// each sheddingDelay, and leaves the disk to the requests that have most of their time left.
func (q *readQueue) shedLane(now time.Time, lane *readLane) {
	lane.observe(now)
	for len(lane.waiting) > 0 {
		waited, allowed := now.Sub(lane.waiting[0].arrived), lane.waiting[0].allowed()
		begins := lane.standing && (q.count > fewReads || waited > allowed/2)
		if (begins || now.Before(lane.shedsBefore)) && waited > min(sheddingDelay, allowed/4) {
			lane.shedsBefore = now.Add(standingTime)
		} else if waited < allowed {
			return
		}
		refused := q.removeOldest(lane).request
		refused.Shed = true
		q.done = append(q.done, refused)
	}
}

// observe decides whether the lane is standing.
func (l *readLane) observe(now time.Time) {
	switch {
	case len(l.waiting) == 0 || now.Sub(l.waiting[0].arrived) <= min(standingDelay, l.waiting[0].allowed()/2):
		l.checkAt = time.Time{}
		l.standing = false
	case !now.Before(l.checkAt):
		l.standing = !l.checkAt.IsZero() && len(l.waiting) >= l.lengthThen-l.lengthThen/10
		l.checkAt = now.Add(standingTime)
		l.lengthThen = len(l.waiting)
	}
}
