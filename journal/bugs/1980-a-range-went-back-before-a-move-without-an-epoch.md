# A range went back to before a move, without a trust epoch

- Bug: review-1980
- Status: fixed
- What happened: After a trust, a range elected a leader among the voters that it had before a move, and started no trust epoch. It served, but was never repaired, and status gave no remedy.
- Test: `TestStoryALeaderThatMissedAMoveServesOnlyInANewEpoch` in `internal/lab/sim`
- Found by a random generator: yes

Seed 1980024 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree` showed this. `TestStoryATrustReachesALeaderThatMissedAMove` keeps that seed.

**Cause.** The survivor waited for no witness, so a trust passed over it, as in [1721](1721-a-middle-part-gets-no-leader-after-two-missed-splits.md). An empty node that has been trusted starts the epoch when it takes a copy,
but not if it has lost power since, or if its map lacked the range at the trust. The map then keeps a generation that no replica has, and the leader ignores every order.
By reading, a disk with the move that was put back could also have won an election, and overwritten the writes since.

**Fix.** This is to moves what [1702](1702-no-trust-reached-a-leader-that-missed-a-split.md) is to splits. A leader serves nothing while the controller's map has a later generation, unless its term is in a later epoch than the map's.
A trust of its node starts that epoch. Status names the node once no voter has the map's generation. Both stories fail without the fix.

**Cost.** Such a range needs one more trust before it serves. A new leader that has yet to apply a change of members which its node's map already shows has clients try again, where it used to hold their requests.

## Review

An independent review asked whether a healthy leader can be refused. The map takes a generation only from a replica that has applied it, so a true leader has that change in its log, and is refused only until it has applied it.
A map that is behind refuses nothing, a trusted leader's epoch outranks a stale map, and the metadata range is exempt. The check adds one binary search of the map to a leader's request. Its cost was not measured, and standby ranges were only read.

With real processes, at 500 writes a second, the drill `reshape` and the scenes `kill` and `stop` of `failover` passed, and callers saw no error. The machine was busy, and `stop` missed its target for the return of the p99.
Each trust generator ran on 80 new seeds, `TestReunionSeeds` on 60 and `TestSeeds` on 100, with no failure.

It found that a range could refuse requests with no word in status; see [2040](2040-status-was-silent-about-a-range-restored-to-before-a-move.md). With that fixed, a trial story restored a range's disks to a random step of a move on 80 seeds.
The cell always settled when the operator did only what status said.
