package redis

import "time"

// bulkCommands is how many commands a pipeline must begin in time to count as a bulk load. It is two windows, so the
// store has answered at least half of them.
const bulkCommands = 2 * window

// A pipeline decides when the time of a connection's commands begins: when they were sent, or when they were read.
//
// A client that times out sends its whole pipeline again. The only defense is to answer all of it in time, if need be
// with refusals. But a bulk load keeps the socket full for as long as it lasts, and has no timeout. The two look alike,
// so a command counts from when it was sent in these cases, and otherwise from when it was read:
//
//   - It is unsafe to repeat, or may be in one pipeline with a command that is.
//   - It was sent before the end of a stall. Its client may have given up meanwhile, and written newer values. While
//     replies flow there is no such danger, since a client that gives up resets the connection, and nothing more is read.
//
// Neither applies to a bulk load, which is a long pipeline that began well, from a client that is no library.
// See journal/931-a-busy-redis-connection-has-fresh-counters-refused.md.
type pipeline struct {
	timeout time.Duration

	// isLibrary says that the client has sent HELLO or CLIENT. The libraries that retry do so when they connect, and
	// redis-cli --pipe does not.
	isLibrary bool

	// What was sent before strictBefore counts from when it was sent.
	strictBefore time.Time

	// timely counts the commands that were begun in time since the node last kept up with the client, at keptUp.
	timely int
	keptUp time.Time

	overdue bool // The last command was too late to begin.
}

// noteWait is told how long the node has just kept the connection from being read.
func (p *pipeline) noteWait(wait time.Duration, now time.Time) {
	if wait > p.timeout/2 {
		p.strictBefore = now
	}
}

// begin returns the time from which a command counts.
func (p *pipeline) begin(sentAfter, read time.Time, unrepeatable bool, now time.Time) time.Time {
	if !sentAfter.Equal(p.keptUp) && now.Sub(sentAfter) < p.timeout/8 {
		p.keptUp = sentAfter
		p.timely = 0
	}
	from := read
	isBulkLoad := !p.isLibrary && p.timely >= bulkCommands
	if !isBulkLoad && (unrepeatable || sentAfter.Before(p.strictBefore)) {
		from = earlier(read, sentAfter)
	}
	p.overdue = now.Sub(from) > timeToStart(p.timeout)
	if !p.overdue {
		p.timely++
		if unrepeatable {
			p.strictBefore = now
		}
	}
	return from
}
