# A broken stream kept the node's stream memory

- Bug: cells-6
- Status: fixed
- What happened: a broken stream's receiver kept the memory that it had reserved, so its replacement on the same node fetched one entry in each round trip and never finished.
- Test: `TestStoryABrokenStreamLeavesItsMemoryToItsReplacement` in `internal/lab/sim`
- Found by a random generator: yes, by `TestFleetJobSeeds` with seed 301809100301

## How it showed

In a soak test, a job could not be stopped for 31 s, because its stream was 43 s behind. The replacement of a broken stream was given up and begun again without end.

## The cause

Each receiver notes what it holds in each round of pulls, and the others on its node subtract that from the limit. A broken stream has no more rounds, so its last
figure stayed: all 32,768 bytes, in that seed. Its receiver lasts until the replacement has been backfilled.

## The fix

A broken receiver drops its waiting entries, takes no more, and counts as holding nothing.

A receiver on a dead link had the same fault in another form. It kept the entries that it had taken while it was alone on its node, though its part had
since shrunk. A receiver that is stalled with more than its part now starts again from its head, which frees them.

## The tests

The story fails without the fix. `TestAStalledReceiverGivesBackWhatItTookWhenItWasAlone` in `internal/multicell/stream` checks when a receiver must start again;
that second case was found by reading, and no run has shown it.

## The cost

A stalled receiver that starts again pulls its waiting entries a second time.

## Review

An independent review ran the tests of the streams with the race detector, and 90 new fleet seeds. Nothing broke.
