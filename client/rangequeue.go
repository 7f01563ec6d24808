package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A rangeQueue holds the pending calls of one kind for one range, and sees each of them to its end: it offers them to
// the leader's connection, acts on the answers, retries, and decides when to ask who leads.
//
// A queue's route never changes. When the client learns of another leader or of a split, the router retires the queue
// and moves its calls to new ones. See tableState.replaceQueues.
type rangeQueue struct {
	// These fields do not change.
	target
	router  *router
	table   *tableState
	kind    requestKind
	leader  *node // Nil if none is known.
	account *memoryAccount

	// Callers use the inbox, and parts of admission, without the lock.
	inbox     inbox
	admission admission

	// cancelMu lets only one caller at a time wait for mu in order to cancel. When thousands of calls time out
	// together, their goroutines queue here, and not ahead of the connection's reader and writer.
	cancelMu sync.Mutex

	// mu guards the other fields, and the calls. Changing conn or retired needs the router's lock too.
	mu        sync.Mutex
	retired   bool
	conn      *conn // To the leader. Nil until a call needs it, and after it has closed.
	scheduled bool  // The conn's writer will visit this queue.

	// Each pending call that has left the inbox is in exactly one of these lists, or in one of admission's lines.
	unsent     callList // Never sent.
	resend     callList // To be sent again, ahead of the unsent calls.
	inFlight   callList // Sent on conn, oldest first.
	backingOff callList // Refused for load, and not yet due for a retry. They are in backoffs too.

	backoffs    backoffHeap
	watch       leaderWatch
	lastFailure reason // Why the latest attempt failed. It explains the calls that time out.

	// These identify the queue's lookups of its range and of its span. They are zero until the first lookup.
	rangeLookup, spanLookup wire.CallID

	// See router.search.
	searched bool
	searches []*conn

	timer   *time.Timer // Nil until it is first needed.
	timerAt time.Time   // Zero unless the timer is running, or has fired and onTimer has yet to finish.
}

// lists returns the lists of calls, with the calls that have the most need of a new route first.
func (q *rangeQueue) lists() [6]*callList {
	return [...]*callList{&q.resend, &q.inFlight, &q.unsent, &q.backingOff, &q.admission.interactive.callList, &q.admission.bulk.callList}
}

// calls yields every call in the lists. The call that was just yielded may leave its list.
func (q *rangeQueue) calls(yield func(*call) bool) {
	for _, list := range q.lists() {
		for c := range list.all {
			if !yield(c) {
				return
			}
		}
	}
}

// active counts the calls that are in flight or ready to be sent.
func (q *rangeQueue) active() int { return q.unsent.len + q.resend.len + q.inFlight.len }

// deferred counts the calls that are waiting because of the leader's load.
func (q *rangeQueue) deferred() int { return q.backingOff.len + q.admission.inLine() }

func (q *rangeQueue) idle() bool { return q.active()+q.deferred() == 0 }

// submit adds a new call, whose queue field must be q. It runs no callback, and waits for nothing but the lock.
func (q *rangeQueue) submit(c *call, now time.Time) {
	if !q.inbox.push(c) {
		return
	}
	q.mu.Lock()
	q.emptyInbox(now)
	q.advance(now)
	q.mu.Unlock()
}

func (q *rangeQueue) emptyInbox(now time.Time) {
	wasIdle := q.idle()
	added := 0
	for c := range q.inbox.takeAll {
		switch {
		case c.ended.Load(): // It was canceled in the inbox.
		case q.retired: // The caller chose this queue just before it was replaced.
			go q.forward(c)
		default:
			q.unsent.push(c)
			added++
		}
	}
	if added == 0 {
		return
	}
	if wasIdle {
		q.watch.becameBusy(now)
	}
	if q.offerToWriter() {
		q.conn.batcher.add(added)
	}
}

// forward passes a call from a retired queue to the queue that has taken its place.
func (q *rangeQueue) forward(c *call) {
	next := q.router.queueFor(q.table.tableKey, q.kind, c.position)
	var done completions
	defer done.deliver()

	q.mu.Lock()
	if c.ended.Load() {
		q.mu.Unlock()
		return
	}
	if next == nil {
		q.fail(c, reasonClosed, &done)
		q.mu.Unlock()
		return
	}
	c.moveTo(next)
	q.mu.Unlock()
	next.submit(c, time.Now())
}

// advance must follow every change to the queue, before the lock is released. It tells the writer about calls that can
// be sent, tells callers how loaded the queue is, and sets the timer.
func (q *rangeQueue) advance(now time.Time) {
	if q.retired {
		return
	}
	wasScheduled := q.scheduled
	if q.offerToWriter() && (!wasScheduled || q.resend.len > 0 || q.nextInLine() != nil) {
		q.conn.batcher.flush() // These calls have already had to wait.
	}
	q.publishLoad()
	if !q.idle() {
		q.setTimer(q.nextTimeout(now), now)
	}
}

// offerToWriter makes sure that the writer's next frame includes this queue, if it has a call that may be sent.
func (q *rangeQueue) offerToWriter() (offered bool) {
	if q.conn == nil || q.nextToSend() == nil {
		return false
	}
	if !q.scheduled {
		q.scheduled = true
		q.conn.schedule(q)
	}
	return true
}

// nextToSend returns the call to send now, or nil.
func (q *rangeQueue) nextToSend() *call {
	switch {
	case !q.watch.maySend(q.inFlight.len):
		return nil
	case q.watch.probing:
		return q.nextProbe()
	}
	return cmp.Or(q.resend.front, q.nextInLine(), q.unsent.front)
}

// nextProbe returns the call that is to find out whether a failure has passed, or nil. The others wait for its answer, so
// it needs time for one. After a long outage under a steady load, the oldest call is always about to expire.
func (q *rangeQueue) nextProbe() (probe *call) {
	for _, c := range [...]*call{q.resend.front, q.unsent.front, q.unsent.back, q.admission.interactive.back, q.admission.bulk.back} {
		if c != nil && (probe == nil || c.deadline.After(probe.deadline)) {
			probe = c
		}
	}
	return probe
}

// appendCalls adds calls to a frame that the writer of conn is filling. Calls whose deadlines have passed are ended
// instead, because nobody is waiting for their answers.
func (q *rangeQueue) appendCalls(frame []byte, conn *conn, expired *completions) []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.conn != conn {
		return frame
	}
	now := time.Now()
	header := q.commandHeader()
	ids := q.router.ids
	var idDate kv.Timestamp

	conn.pendingMu.Lock()
	for len(frame) < frameTarget {
		c := q.nextToSend()
		if c == nil {
			break
		}
		if !now.Before(c.deadline) {
			q.fail(c, q.whyWaiting(c).until(context.DeadlineExceeded), expired)
			continue
		}
		if q.joinLine(c, now) {
			continue
		}
		if q.missedItsTurn(c, now) {
			q.fail(c, reasonOverloaded, expired)
			continue
		}
		if c.attempts.noID && c.attempts.inDoubt() {
			q.fail(c, reasonOfResult(&kv.Result{Code: kv.Interrupted}), expired)
			continue
		}
		if !c.aimAt(q.span.incarnation()) {
			q.endAsDropped(c, c.attempts.inDoubt(), expired)
			continue
		}
		if c.attempts.ownID && c.id.IsZero() {
			if idDate == 0 {
				idDate = conn.dateForID(q.cell, now)
			}
			c.id = ids.next(idDate)
		}
		if q.remote && c.source != q.span.source() {
			c.source = q.span.source()
			c.mustReach = q.router.watermarks.required(q.table.name, &q.span, c.position)
		}
		frame = c.appendAttempt(frame, attemptID{conn, conn.pending.add(c)}, &header, now)
		q.inFlight.push(c)
		if c.needsPlace {
			q.admission.turn++
		}
	}
	conn.unlockPending()

	q.scheduled = false
	q.advance(now)
	return frame
}

// commandHeader returns the fields that all the queue's commands have in common just now.
func (q *rangeQueue) commandHeader() kv.Command {
	if q.remote {
		return kv.Command{Table: q.copy, Remote: true}
	}
	seen := q.cell.seenClock()
	return kv.Command{Table: q.copy, Seen: seen.at, SeenSignature: seen.signature, WaitRemote: q.kind.waitsRemote(), Finishes: q.kind.finishes()}
}

// handleAnswer acts on the answer to one attempt, which need not be its call's latest.
func (q *rangeQueue) handleAnswer(a *answer, batch *answerBatch) {
	c, result, now := a.call, &a.result, batch.received
	if result.Code.Outcome() == kv.Answered {
		q.noteAnswer(c, now)
	}
	if c.ended.Load() {
		return
	}
	if !c.fits(result) {
		*result = kv.Failure(kv.Interrupted, "a node's answer did not fit the request")
	}
	if c.sentToOthers && c.latest != a.attempt && result.Code.Outcome() != kv.Refused {
		*result = kv.Failure(kv.Interrupted, "the answer may have come from a table that has since been dropped")
	}
	q.checkSource(batch.from, result, c)
	if result.Now != 0 {
		q.router.ids.clock.refused(batch.from, result.Now, now)
		batch.acceptedID = false
	} else if result.Code == kv.OK && c.attempts.ownID {
		batch.acceptedID = true
	}

	step := c.attempts.answered(result.Code)
	if step == renew && result.Code == kv.ClockSkew && result.Now == 0 {
		step = giveUp // The cell's own time is in doubt. Retrying would pause the whole queue.
	}
	awaited := c.list == &q.inFlight && c.latest == a.attempt
	leaderRanIt := step == deliver || step == reject || result.Code == kv.Lagging || result.Code == kv.NoStandby
	if awaited && leaderRanIt {
		if q.watch.isSuspected() && q.kind == homeRequest {
			q.cell.patience.suspectedNeedlessly(now.Sub(q.watch.progressAt))
		}
		q.watch.answered(now)
		batch.quickest = min(batch.quickest, max(now.Sub(c.sentAt), 0))
	}
	switch step {
	case deliver:
		if c.pin != nil && !c.pin.take(c.sentTo) {
			q.endAsDropped(c, c.attempts.writes, &batch.done)
			break
		}
		q.end(completion{call: c, answer: result}, &batch.done)
	case reject:
		q.end(completion{call: c, outcome: ErrInvalid, why: reasonOfResult(result)}, &batch.done)
	case giveUp:
		q.fail(c, reasonOfResult(result), &batch.done)
	case renew, retry:
		if step == renew {
			c.id = kv.RequestID{}
		}
		if awaited && result.Code == kv.Overloaded {
			q.backOff(c, result, now, &batch.done)
		} else if awaited && result.Code == kv.Interrupted && now.Sub(c.sentAt) >= longAttempt {
			q.watch.actsAsLeader()
			q.resend.push(c)
		} else if awaited {
			q.resendLater(c, result, now)
		}
	}
}

// checkSource replaces an answer that may not be used because of who gave it, and otherwise notes the answer's clock.
// After a failover, what the old home did may have been dropped, so only the new home can give the outcome.
func (q *rangeQueue) checkSource(from *cellState, result *kv.Result, c *call) {
	outcome := result.Code.Outcome()
	fromOldEpoch := !q.remote && result.Epoch != 0 && result.Epoch < q.span.epoch
	switch {
	case outcome == kv.Refused:
		if from != q.cell {
			result.Code = kv.NotHome // Whatever the reason was, it does not apply to the new cell.
		}
	case from != q.cell || fromOldEpoch:
		*result = kv.Failure(kv.Interrupted, "the answer came from a cell that has since been replaced")
	case !q.remote:
		from.observeClock(result)
	case outcome == kv.Answered && result.Clock < c.minWatermark:
		// This ends only the one call. Retrying it would pause the whole queue.
		*result = kv.Failure(kv.Lagging, "the standby has yet to reach the watermark that the reader asked for")
	case outcome == kv.Answered && (c.source != q.span.source() || result.Epoch != c.source.epoch):
		// A standby outlasts a planned move. A watermark is on the home's clock, so the client must know which home.
		*result = kv.Failure(kv.NotHome, "the key's standby and the client do not yet agree on its home")
	case outcome == kv.Answered && result.Clock < c.mustReach:
		*result = kv.Failure(kv.NotHome, "the key's standby has not yet caught up with what earlier reads saw")
	case outcome == kv.Answered:
		q.router.watermarks.raise(q.table.name, c.position, result.Epoch, result.Clock)
		q.router.watermarks.raiseStream(c.source.stream, result.Clock)
	}
}

// resendLater handles a failed attempt which suggests that the route is wrong, or that the range has no leader.
func (q *rangeQueue) resendLater(c *call, result *kv.Result, now time.Time) {
	q.resend.push(c)
	q.lastFailure = reasonOfResult(result)
	if result.Code == kv.Interrupted && result.Detail == "" && q.kind.waitsRemote() {
		// This is also how a leader ends a write that has waited too long for its standby.
		q.lastFailure.message = reasonUnconfirmed.message
	}
	q.watch.refusedByCell = result.Code == kv.NotHome || result.Code == kv.NoLease
	if result.Code == kv.Moved {
		q.watch.moved(now)
	}
	q.watch.failed(now)
}

// resendAll stops waiting for the answers of a leader that is gone, and for that leader to have room.
func (q *rangeQueue) resendAll() {
	for _, list := range [...]*callList{&q.inFlight, &q.backingOff} {
		for c := range list.all {
			q.remove(c)
			q.resend.push(c)
		}
	}
}

// remove takes a call out of its list, if it is in one.
func (q *rangeQueue) remove(c *call) {
	if c.list == &q.backingOff {
		q.backoffs.remove(c)
	}
	if c.list != nil {
		c.list.remove(c)
	}
}

// end ends a call that has not ended yet.
func (q *rangeQueue) end(ending completion, done *completions) {
	c := ending.call
	q.remove(c)
	c.ended.Store(true)
	c.ops = nil // A connection may point to the call for a while yet.
	*done = append(*done, ending)
}

// fail ends a call without an answer, as refused or unknown.
func (q *rangeQueue) fail(c *call, why reason, done *completions) {
	q.end(completion{call: c, outcome: c.attempts.outcome(), why: why}, done)
}

// cancel ends the call because its context has ended, unless it has ended already.
func (c *call) cancel(ctxErr error) {
	if c.ended.Load() {
		return
	}
	var done completions
	defer done.deliver()
	cancelMu := &c.queue.Load().cancelMu
	cancelMu.Lock()
	defer cancelMu.Unlock()
	q := c.lockQueue()
	defer q.mu.Unlock()
	if c.ended.Load() {
		return
	}
	now := time.Now()
	if errors.Is(ctxErr, context.DeadlineExceeded) {
		q.noteTimeout(c, now)
	}
	q.fail(c, q.whyWaiting(c).until(ctxErr), &done)
	q.advance(now)
}

// whyWaiting returns the best explanation of why a call has not been answered.
func (q *rangeQueue) whyWaiting(c *call) reason {
	switch {
	case q.isDeferred(c) && q.watch.failingSince.IsZero():
		return reasonOverloaded
	case !q.watch.failingSince.IsZero() && q.lastFailure.code != "":
		return q.lastFailure
	case q.cell == q.router.nodes.seeds:
		return q.router.nodes.lastFailure.load()
	case !q.Known():
		return q.cell.lastFailure.load()
	case q.leader == nil:
		return reasonNoLeader
	case q.kind.waitsRemote():
		return reasonUnconfirmed
	}
	return reasonSilence
}

// nextTimeout returns when a queue that has calls next needs its timer.
func (q *rangeQueue) nextTimeout(now time.Time) time.Time {
	at := q.nextLookup()
	if !q.watch.pausedUntil.IsZero() {
		at = earlier(at, q.watch.pausedUntil)
	} else if q.conn == nil {
		return now
	}
	if q.deferred() > 0 {
		at = earlier(at, q.nextRetry(now))
	}
	return at
}

// setTimer makes the timer fire no later than at. It never postpones the timer: firing early is harmless, and much
// cheaper than moving the timer at every answer. An idle queue's timer fires once more, and then stays stopped.
func (q *rangeQueue) setTimer(at, now time.Time) {
	if !q.timerAt.IsZero() {
		if !at.Before(q.timerAt) {
			return
		}
		// If the timer has fired, onTimer has yet to finish, and it will set the timer again. Another firing would
		// only add a goroutine that waits for the lock, ahead of the connection's reader and writer.
		if !q.timer.Stop() {
			return
		}
	}
	q.timerAt = at
	if q.timer == nil {
		q.timer = time.AfterFunc(at.Sub(now), q.onTimer)
	} else {
		q.timer.Reset(at.Sub(now))
	}
}

func (q *rangeQueue) onTimer() {
	q.mu.Lock()
	now := time.Now()
	q.retryDueCalls(now)
	q.watch.resumeIfDue(now)
	if probe := q.inFlight.back; probe != nil {
		q.watch.endProbeIfTaken(probe.sentAt, q.cell.roundTrip.load(), now)
	}
	needsRouter := !q.idle() && (q.conn == nil || !now.Before(q.nextLookup()))
	if !needsRouter {
		q.timerAt = time.Time{}
		q.advance(now)
	}
	q.mu.Unlock()
	if !needsRouter {
		return
	}

	q.router.mu.Lock()
	defer q.router.mu.Unlock()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.timerAt = time.Time{}
	q.router.reachLeader(q, time.Now())
}

// nextLookup returns when next to ask who leads the range.
func (q *rangeQueue) nextLookup() time.Time {
	usualWait := q.usualWait() + q.cell.patience.load()
	if oldest := q.inFlight.front; oldest != nil {
		return q.watch.nextLookup(oldest.sentAt, usualWait)
	}
	if q.deferred() > 0 {
		usualWait += 2 * maxBackoff // The range is silent only because the client is sending nothing.
	}
	return q.watch.nextLookup(time.Time{}, usualWait)
}

// usualWait returns how long even a healthy leader takes to answer.
func (q *rangeQueue) usualWait() time.Duration {
	if q.kind.waitsRemote() {
		return q.cell.roundTrip.load() + standbyWait
	}
	return q.cell.roundTrip.load()
}

// lookupPosition returns the position to ask about. If the range has split, this decides which side is asked about, so
// it is that of the call with the most need of a new route.
func (q *rangeQueue) lookupPosition() keyspace.Position {
	for _, list := range q.lists() {
		if list.front != nil {
			return list.front.position
		}
	}
	return q.First
}

// attach makes conn the queue's connection, or with nil leaves it none. It needs the router's lock too.
func (q *rangeQueue) attach(conn *conn) {
	if conn == q.conn {
		return
	}
	if q.conn != nil {
		delete(q.conn.queues, q)
	}
	if conn != nil {
		conn.queues[q] = struct{}{}
	}
	q.conn = conn
	q.scheduled = false
}

// retire takes the queue out of use. The caller must hold the router's lock too, and must move or end the calls.
func (q *rangeQueue) retire() {
	q.retired = true
	q.attach(nil)
	if q.timer != nil {
		q.timer.Stop()
	}
}
