# A backlog held up a repeated split for ever

- Bug: review-1408
- Status: fixed
- What happened: A trusted range that had missed a split, and had over 32 MiB waiting for its standby, would never have served again.
- Test: `TestALargeBacklogDoesNotHoldUpARepeatedSplit` in `internal/replication/replica`
- Found by a random generator: no

## How it showed

An independent review of [1194](1194-a-cell-never-settles-after-a-trust-behind-a-split.md) found it by reading. It was not run in a fleet.

## The cause

A split waits until the range's outbox is small. But the range answers nothing, not even a standby's pull, until it has repeated the split.

## The fix

A repeated split does not wait. The test fails without the fix.

## The cost

If the part is brought back, the store copies the whole outbox in one batch, which may be as large as `--backlog-size`.
