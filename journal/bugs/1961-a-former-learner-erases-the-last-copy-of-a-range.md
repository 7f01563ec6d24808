# A former learner erases the last copy of a range

- Bug: review-1961
- Status: fixed
- What happened: A node was cut off in the last step of a move, when it had gone from voter to learner. The range then lost all three of its disks. The node heard that it had left, and erased the only copy.
- Test: `TestStoryAFormerLearnerKeepsTheLastCopyOfARange` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md) wrote a story for the case that its fix had left out. The range has by then lost more disks than it is promised to survive.
Had the node not been cut off, it would have erased the copy a moment later, while the voters were well. In the scene *trust-learner* of journal 1820, an arriving learner had the latest copy, and no trust could use that either.

## The cause

`Host.drop` erased a learner at once, without asking whether a voter still had the range. And a learner never stood for election, so empty voters never took its copy.

## An attempt that failed

A trial kept every dropped replica, as former voters are kept. The copy then survived, but twenty rounds of trusts on every node did not bring the range back, and status went on advising a trust
that changed nothing. The trial also put a round trip into every ordinary move, and was not kept.

## The fix

**The copy stays.** A learner that hears from others that its range has left it is kept as a former voter is, until a voter shows a later copy. One that applies its own removal is still erased at once,
because the voters have just committed all that it has.

**A trust lets a learner with no leader stand for election** (`internal/replication/replica/trustedlearner.go`). It counts itself as one more voter in its own Raft node, and nowhere else. So it needs the votes of
a majority of the real voters, it loses to a longer log, and it cannot fork a range. If it wins, it sends its snapshot and its log, takes no request, and hands over. Trusted empty nodes ask it for a snapshot, as they ask any candidate.

**Voters hold back for it.** It announces its candidacy ten times a second. A voter with a shorter log then neither campaigns nor votes for a shorter log. Old disks may already have elected a leader, which serves nothing
while the map has a later generation. Such a leader steps down, and its voters take the learner's snapshot.

**The controller prefers no earlier copy to it** (`internal/control/controller/lastlearners.go`). Status names the learner's node, to be trusted first. The map takes back the moves that the learner missed,
and a replica that missed a split does not revive a part that a learner has.

A revival under a new generation, as in [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md), was considered and not built. It needs the controller, so it could not bring back the metadata range, and only the controller's
reports would keep it from forking a range.

The stories found five faults in the first version.

- A leader from old disks took a leaving learner for a voter, and contradicted it. The learner then erased itself before any trust. It now waits for a leader from after a trust.
- A power cut ended the candidacy, and voters with the learner's snapshot went on without a write that was only in its log. A learner now stands again after a restart, if its term shows a trust that its log lacks.
- The controller waited only for a learner that already stood, and a laggard's report came first. It now waits for any learner whose voters have room for its copy.
- A voter that held back sent no pre-vote, so it never drew the learner's snapshot, which a map that has missed moves needs; see [1411](1411-no-trust-helps-after-moves-that-the-map-missed.md). It now asks for the snapshot.
- A trusted learner that was not needed stayed for a minute, in the way of moves to its node. A voter with a later copy now answers its announcement, and it leaves at once.

## The tests

The marked test passes unchanged. The stories in `internal/lab/sim/lastlearners_test.go` cover arriving, leaving and abandoned learners, with none to three old disks among the voters. They also cover the metadata range,
missed moves, a missed split, a write that is only in the log, a learner with no snapshot, voters that are only out of reach, and needless trusts.

## The cost

A learner that misses its own removal keeps its disk space until a voter answers, which usually takes one round trip. A needless trust of a learner during an election starts a trust epoch in that range.
Reports and notices have new optional JSON fields, which older nodes ignore, so a voter of an older version does not hold back.

A learner's later writes are still given up in these cases, as a former voter's are.

- The operator trusts other nodes first, or while the learner is out of reach, and the range goes on from an earlier copy.
- Most voters go back to old disks of the learner's own generation, or the range is the metadata range. They then elect a leader that serves without a trust.
- The learner stops for over a second between sending its snapshot and being elected. Only the writes that it had not applied are then lost.

## Review

An independent review found no fork and no lost write within the promised number of bad disks. It found two bugs that this fix brought, and fixed both: [2400](2400-a-learner-from-before-a-restore-erases-later-writes.md)
and [2401](2401-healthy-voters-wait-for-a-learner-that-cannot-win.md).

It ran these checks.

- The marked test fails if a learner is erased at once again.
- With real processes, the scenes of a new learner and of a former learner pass, both before and after those two fixes.
- The stories in `internal/lab/sim/mistakentrusts_test.go` pass with 30 or more seeds each. They trust every learner throughout moves, partitions and power cuts, set an earlier learner against the one voter that is left, and wipe a voter as the copy is passed on.
  The first of them at first sent so many unanswered writes that the linearizability search did not end for one seed. That seed's answers were checked by a script, and the story now sends fewer writes.
- The stories of this fix pass with 36 new seeds each, and four generators with 24 or 30.

It only read `mayOutlastLeader`, `standAgain` and `findLaterCopy`, beyond what those stories reach. It did not try five voters with a needless trust, or two learners that stand at once.

This fix had taken away the premise of `TestReplicasAgreeAfterATrustThatALearnerOutlives`. That test trusted every node, so its learner could win and give up nothing, and its last check then failed with seed 1001 while the learner was one message behind.
The test now leaves the learner untrusted, and has the same checks and seeds.

The three cases under "The cost" are not open bugs. In the first and the third, a trust gives up a copy that is out of reach, which is its purpose: nothing can tell a stopped learner from a lost one.
The runbook now says to keep that node running. The second needs more old disks than a range is promised to survive, and the voters would have to wait for a node whose vote never counted to rule it out.
