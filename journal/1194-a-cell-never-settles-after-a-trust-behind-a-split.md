# A cell never settles after a trust of a replica that missed a split

- Bug: review-1194
- Status: open
- What happened: After `node trust`, the map kept a split that the trusted replicas lacked, and the two never agreed again.
- Test: `TestStoryACellSettlesAfterATrustOfAReplicaThatMissedASplit` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The story of [1193](1193-a-trusted-replica-served-keys-that-had-split-off.md) waited in vain for the cell to settle.

## The cause

The map cannot take back a split. The controller's orders name the map's generation, so the trusted leader ignores them, and the range can be neither repaired nor moved.

## The fix

None has been made. The trusted range could split again where the map has it. If the right part is lost, that would bring it back. But if the right part is healthy elsewhere, the new one would outrank it, and its nodes would be stopped.
That case needs a new kind of entry, which cuts a range short and discards the rest.

## The tests

The test is marked as expected to fail.

## The cost

None.
