# Two trusts can give two histories the same count

- Bug: review-937
- Status: open
- What happened: A replica on a trusted disk was dropped by a move that had been given up, because that move came after an earlier trust which the disk had missed.
- Test: `TestAMoveThatASecondTrustGaveUpDropsNoReplica` in `internal/replication/replica`
- Found by a random generator: no

## How it showed

An independent review of [910](910-a-node-that-returned-after-trust-erased-later-writes.md) found it by reading. The test confirms it for one replica. It was not run with real processes.

## The cause

`node trust` raises the count that the trusted disk has by one. If that disk is from before an earlier trust, both histories have the same count, and the higher generation is believed.

## The fix

None has been tried. The count could come from something that a restored disk does not take back, such as the time of the trust, or a number that the directory gives out.

## The tests

The test is marked as expected to fail.

## The cost

None.
