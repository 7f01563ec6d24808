# Routes to a restored cell go back

- Bug: fleetsim-5
- Status: fixed
- What happened: No cell found a restored directory if the machine that had led it last was gone.
- Test: `TestARestoredCellIsFoundThoughItsLastLeaderIsGone` in `internal/platform/rangeclient`
- Found by a random generator: no

## How it showed

The directory had its majority and called every cell silent, while every cell went on dialing a dead machine.

## The cause

A route cache ignores a leader of an earlier term, and a restored cell goes back to earlier terms. The cache was dropped only if the old leader itself answered.

## The fix

The internal client drops a table's routes when a command expires without having reached any leader. The Go client had the same fault with a restored cell, which a test of the
same name in `client` showed. It now accepts an older route once the range has answered nothing for 5 s.

## The cost

During an outage, a node asks for a table's routes again after each command that expires.

## Review

An independent review repeated the first reproduction with real processes, and the bug was gone.
