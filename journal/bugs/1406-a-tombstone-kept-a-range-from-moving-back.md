# A tombstone from writes that were given up kept a range from moving back

- Bug: review-1406
- Status: fixed
- What happened: After a trust, a move to a node that had left the range in the writes that were given up never ended, so that range could make no other move or repair.
- Test: `TestStoryAPartThatWasBroughtBackCanMoveToANodeThatHadLeftIt` in `internal/lab/sim`
- Found by a random generator: yes

## How it showed

One seed in 400 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree` did not settle.

## The cause

The node's tombstone said that the present leader had left too. So it answered each heartbeat with that, and never said that it lacked the replica. The leader rightly ignored the answer, and sent no snapshot.

## The fix

A tombstone answers only messages for a replica that is older than itself. A sender that knows of a later one cannot be behind. The story fails without the fix.

## The cost

None was found.

## Review

An independent review read the orders in which a sender can know of a later replica than the tombstone does. Each needs a trust, and the node then answers as one with an empty disk would. It found nothing.
