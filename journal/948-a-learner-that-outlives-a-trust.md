# A learner that outlived a trust differed from the trusted replicas

- Bug: review-948
- Status: open
- What happened: In one of 60 new seeds, two replicas of a range had different contents at the same log index after `node trust`.
- Test: `TestReplicasAgreeAfterATrustThatALearnerOutlives` in `internal/lab/sim`
- Found by a random generator: yes, by `TestGoingBackSeeds`, with seed 94538

An independent review of entry 890 met this failure. The simulation's observer had recorded a learner's state from before the trust, and compared the trusted range with it.
In the trace, that learner reports its replica as missing, is offered a snapshot, and follows the new history. So the fault may be the observer's. Nobody has proven that, and no fix has been tried.

The test replays the seed, and is expected to fail. A change of timing can make it pass without explaining it.
