# Two trusts can give two histories the same count

- Bug: review-937
- Status: fixed
- What happened: A replica on a trusted disk was dropped by a move that had been given up, because that move came after an earlier trust which the disk had missed.
- Test: `TestAMoveThatASecondTrustGaveUpDropsNoReplica` in `internal/replication/replica`
- Found by a random generator: no

## How it showed

An independent review of [910](910-a-node-that-returned-after-trust-erased-later-writes.md) found it by reading. The test confirms it for one replica. It was not run with real processes.

## The cause

`node trust` raises the count that the trusted disk has by one. If that disk is from before an earlier trust, both histories have the same count, and the higher generation is believed.

## The fix

The count became an epoch, which is the cell time of the trust in seconds, or one more than the replica's own epoch if that is higher (`cell.TermAfterTrust`). A restored disk does not take the time back.
A number from the directory would not serve a cell that stands alone, and a random number would not say which of two histories is the later.

## The tests

The marked test gave the first trust the count 1 by hand. It now performs both trusts on the same disk, two seconds apart, and fails if the epoch ignores the clock.

## The cost

After a trust, terms are near 2^51, so each takes 8 bytes in a message in place of 3. The order of two trusts rests on the cell time, but only if the second disk is from before the first trust. The assumptions say so.
The field `trusts` of a generation is now `trust_epoch`.

## Review

An independent review saw the test fail when the epoch ignores the clock. It found no code that narrows or scales a term. One consequence of the assumption remains: if the cell time was far ahead at a trust, a fleet's
directory remembers that epoch, and the cell cannot be restored to before it until the time has caught up. That was found by reading, and was not run.
