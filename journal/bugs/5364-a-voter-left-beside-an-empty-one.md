# A voter left while another was known to be empty

- Bug: stories-2
- Status: fixed
- Found by: a soak test, with seed 291191277377 of `TestReplacementSeeds`, and again by an independent test of the stories
- Test: `TestStoryALeaderLetsNoVoterGoWhileAnotherIsKnownToBeEmpty` in `internal/lab/sim`

## How it showed

A range stayed in its joint configuration for good, with no leader. [1840](../1840-soak-tests-of-earlier-commits.md) put it outside the promises, because two of three new voters were empty.

## The cause

The leader had been told that one staying voter had no replica. It still proposed to let an intact voter go, because the incoming voter had acknowledged the barrier. That voter's machine had just been replaced.
With that proposal in its log, no candidate may refill the empty voters.

## The fix

A leader does not leave a joint configuration while a staying voter has said that it is empty, and has acknowledged nothing since. A second loss then finds the old majority whole, and a candidate refills both.

It does not wait for a node that is down or full, nor for over five minutes. Only a settled range can move off a node, so a wait with no limit could itself last for good.

Nor does it wait for a node that does not want the snapshot. The first version did, and `TestStoryATrustedRangeGoesOnWithoutAReplicaThatWasErasedBeforeTheLoss` failed: another replica was in the snapshot's way until the move had ended.
Giving up after 10 s of failed transfers was still too slow for that story, and would also give up on a node that is only busy. So a receiver now says which it is.

The seed no longer showed the bug, since schedules had shifted. On 8ccf7e51, where it does, it passes with only this change. The story sets the scene directly, and takes the place of the seed's test.

## The cost

Such a move ends later, by the time of one snapshot.
