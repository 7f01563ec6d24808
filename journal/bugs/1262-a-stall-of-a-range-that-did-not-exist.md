# The checkout load reported a stall of a range that did not exist

- Bug: review-1262
- Status: fixed
- What happened: A drill reported that two ranges took no write for 121 s, during which those ranges did not exist and their keys belonged to others.
- Test: `TestARangeDoesNotStallWhileItDoesNotExist` in `internal/lab/workload/checkout`
- Found by a random generator: no

## How it showed

`cellstone drill cell-jobs --rate 200 --duration 5s`, with seed 1015316459, passed with a longest stall of 121 s. It began at the end of a failover, and looked like a client that was stuck.

## The cause

Among many cells the load names a range by its first position, and each cell cuts a span into ranges by itself. The two names vanished with the failover, just after a write had failed under each.
A gap ends only with a success, and nothing was sent under those names until the span moved to a new cell that made the same cuts.

The run's record shows this. Both gaps end one second after that move, when six other new names appear. The range before each of the two took writes in between,
and one scene of 22 s within the gap had only 44 errors in all. Most of the run's errors came in the three scenes in which a cell was down or cut off.

## The fix

Once a second the load notes which ranges do not exist. That ends a range's gap, unless a write is still waiting for it. A write that is sent again counts for its new range from the time when it was first due, as before.

## The cost

The load keeps three bits for each range and millisecond, where it kept two.

## Review

An independent review agreed that the old measure was wrong. It saw the test report a stall of 2.2 s for an outage of 0.2 s without the fix. By reading, the new measure is the same for a range that exists throughout,
for one that never returns, and for any time in which a write is waiting.

It differs in one other case. If a range vanishes and returns within one outage, and none of its writes is waiting in between, the outage is reported in parts under the names that its keys had. The old measure did the same
whenever the name did not return. The failed writes are counted either way.
