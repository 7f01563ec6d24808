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
