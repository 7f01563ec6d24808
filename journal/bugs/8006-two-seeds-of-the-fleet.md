# Two seeds of the fleet's simulation fail

- Bugs: prefix-1191, loss-1120
- Status: open and marked; neither has been traced
- Found by: `TestHundredsOfFleetSeeds`, in a full run of `1723ec37`
- Tests: `TestRemoteReadsShowAPrefixAcrossEpochs` and `TestALostCellCanBeWrittenOffWithinItsTrueLoss` in `internal/lab/sim`

- Seed 1191: a remote read in west-1, in epoch 2, showed write 339. A later one of another tag, in epoch 1, lacked the earlier write 330. Both had the same clock. **This may be a wrong answer.**
- Seed 1120: a failover was refused for two minutes, because it stated a possible loss of 720 hours.

Every change to the simulated code gives each seed another run. So these may be old bugs, or may come from the changes to streams ([8400](../8400-streams-with-speed-to-spare.md)).

The test still plays all 200 seeds, and fails at any other failure. While these two fail, it does not check that every kind of event has happened.
