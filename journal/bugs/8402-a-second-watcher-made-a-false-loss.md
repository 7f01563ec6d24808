# A second watcher made a sound home seem to have lost writes

- Bug: none listed
- Status: fixed
- Found by: seed 2 of `TestKeeperSeeds`, after other changes had reshuffled it
- Test: `TestAWatcherNamesNoTimeThatItsRangeHasNotReached` in `internal/multicell/stream`

## How it showed

A receiver logged that its home had lost data, after an ordinary crash of one node there. Nothing had been lost, but such a stream breaks, and its standby is backfilled again.

## The cause

The first requests of a watch can begin a watcher on two nodes, if the leader moves meanwhile. The receiver ignores the second one's replies, but its requests still reach it.
The first watcher had handed one range back, and reported how far the other had closed. The second had not handed that range back, and pulled it from that time on.
The range had never sent so much, and so marked its standby as ahead. The code is the same in `a70e083e`.

## The fix

A watcher pulls a range from no later than that range has closed for this watcher. For the watcher that the receiver listens to, that is never less than before.
It costs nothing, and changes no format.
