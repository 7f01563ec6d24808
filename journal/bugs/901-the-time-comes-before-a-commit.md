# A frozen machine learns the time before it answers

- Bug: review-901
- Status: fixed
- What happened: A leader that had been frozen with both its clocks acknowledged a write after its span had a new home, because a Raft message reached it before any heartbeat.
- Test: `TestStoryAFrozenLeaderLearnsTheTimeBeforeItAnswers` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review froze a range's leader in the simulation, killed one follower so that no other leader was elected, and failed the cell over. The connections
timed out meanwhile, and the first heartbeats on the new ones were lost. The leader acknowledged a write 3 ms after it woke.

## The cause

The [lease clock](744-a-suspended-machine.md) jumps when a heartbeat shows that a peer is ahead. An old connection delivers its queue of heartbeats first, but a new one may begin with any frame.

## The fix

A range that needs a lease, or that holds the state of streams, ignores the Raft messages on a connection until that has delivered the time.

The first attempt ignored only acknowledgments. The story still failed: the frozen node lost its leadership, learned from the new leader that its writes had committed, and answered them.

## The tests

The story above.

## The cost

If the first frames of a connection are lost, those ranges wait for the peer's next heartbeat.

## Review

A second independent review saw the story fail without the fix. The fix does not cover the permits of tasks, which are checked before a write enters the log and not when it is
answered. That is [review-940](940-a-frozen-leader-trusts-its-permits.md).
