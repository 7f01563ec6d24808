# A leader that has just woken shortens a ttl

- Bug: review-1148
- Status: open
- What happened: A leader that had been frozen with its clocks for 3 s set a ttl of 5 s as it woke, and the key expired 3 s early.
- Test: `TestStoryAHomeThatHasJustWokenShortensNoTTL` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

A story that was written for [review-903](903-a-freeze-is-forgotten-at-a-restart.md) failed the check of expiries, once other changes had reshuffled its schedule. That story is kept as it was, as this
bug's test. The story for review-903 now stops the other clients first, and makes the same demand of the lag.

## The cause

A ttl becomes a date when its write is evaluated. A leader that wakes has its old cell time until its peers correct it, and the entry cannot be taken back by then.

## The fix

None has been attempted. Every write with a ttl could wait for a round trip, as [a task's write does](940-a-frozen-leader-trusts-its-permits.md), but the rest of its pipeline would have to wait too.
A cheaper way is to wait only when a request's ID is dated well ahead of the leader's time. Either must also wait until a majority of clocks has corrected the cell time.

## The tests

The story above is marked as expected to fail. It depends on the schedule.

## The cost

None.
