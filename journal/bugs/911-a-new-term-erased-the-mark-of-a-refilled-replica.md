# A new term erased the mark of a refilled replica

- Bug: review-911
- Status: fixed
- What happened: A snapshot on a new disk lost its mark in the log when a peer raised its term, so after a restart it no longer counted as a blank.
- Test: `TestARefilledReplicaKeepsItsMarkThroughANewTerm` in `internal/replication/replica`
- Found by a random generator: no

## How it showed

An independent review of [723](723-two-empty-disks-lose-a-write.md) found it by reading. It was not shown to lose a write.

## The cause

The mark is kept in place of the vote, and Raft is not shown it. A peer's question can raise the term of a mute replica, and Raft then saves the new term with no vote.

## The fix

The replica writes the mark again in the same batch of the log.

## The tests

The test raises the term of a refilled replica, and starts another on the same log.

## The cost

None.

## Review

A second independent review read the fix and ran its test, and found no fault.
