package redis

import "time"

// bulkCommands is how many commands a pipeline must begin in time to count as a bulk load. It is two windows, so the
// store has answered at least half of them.
const bulkCommands = 2 * window

const (
	// typedLoadCommands is bulkCommands for a connection that has sent a line of text.
	typedLoadCommands = 128

	// typedLoadWeight is the part of a window that such a load's counter takes. They are often all on one tag, where a
	// whole window takes eight round trips, and the last would be refused on a slow link.
	typedLoadWeight = 4

	// ownRoundWeight is that of such a load's command that takes a whole round trip of its tag. Other clients of the tag
	// then wait behind only a few.
	ownRoundWeight = window / 4
)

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
// The second does not apply to a bulk load, which is a long pipeline that began well, from a client that is no library.
// The first does, because an old library cannot be told from a bulk load. But no library sends a command as a line of
// text, so in a bulk load that has one, every command counts from when it is begun.
// See journal/bugs/931-a-busy-redis-connection-has-fresh-counters-refused.md and journal/bugs/1180-a-long-pipeline-of-counters.md.
type pipeline struct {
	timeout time.Duration

	// isLibrary says that the client has sent HELLO or CLIENT. The libraries that retry do so when they connect, and
	// redis-cli --pipe does not.
	isLibrary bool

	isTyped     bool // It has sent an inline command.
	isTypedLoad bool // It has since been taken for a bulk load.

	// Of the last command of that load.
	lastLane laneKey
	lastWay  way

	lastUnrepeatable time.Time // When a command that is unsafe to repeat was last begun.
	stallEnd         time.Time

	// timely counts the commands that were begun in time since the node last kept up with the client, at keptUp.
	timely int
	keptUp time.Time

	overdue bool // The last command was too late to begin.
}

// noteWait is told how long the node has just kept the connection from being read.
func (p *pipeline) noteWait(wait time.Duration, now time.Time) {
	if wait > p.timeout/2 {
		p.stallEnd = now
	}
}

// notePause is told how long a command has waited for a node that was paused. That is a stall even for a bulk load,
// because the client may have given up unnoticed.
func (p *pipeline) notePause(pause time.Duration, now time.Time) {
	if pause > p.timeout/2 {
		p.timely = 0
		p.stallEnd = now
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
	if p.isTypedLoad = p.isTypedLoad || p.isTyped && !p.isLibrary && p.timely >= typedLoadCommands; p.isTypedLoad {
		from = now
	} else if unrepeatable || sentAfter.Before(p.lastUnrepeatable) || !isBulkLoad && sentAfter.Before(p.stallEnd) {
		from = earlier(read, sentAfter)
	}
	p.overdue = now.Sub(from) > timeToStart(p.timeout)
	if !p.overdue {
		p.timely++
		if unrepeatable {
			p.lastUnrepeatable = now
		}
	}
	return from
}

// needsOwnRound notes a load's next unit, and reports whether it waits for the last one and cannot share its batch.
func (p *pipeline) needsOwnRound(u *unit) bool {
	lastLane, lastWay := p.lastLane, p.lastWay
	p.lastLane, p.lastWay = u.laneKey(), u.way()
	return p.lastLane == lastLane && (p.lastWay == taken || p.lastWay != lastWay)
}
