# A learner from before a restore erases later writes

- Bug: review-2400
- Status: fixed
- What happened: Every disk of a cell but a learner's was restored, and a range took five writes. When the learner returned, status advised trusting it, and that trust erased the five writes.
- Test: `TestStoryALearnerFromBeforeARestoreErasesNoLaterWrite` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1961](1961-a-former-learner-erases-the-last-copy-of-a-range.md) wrote the story. That fix brought the bug, since no trust could use a learner's copy before it.
The cell has more old disks than it is promised to survive, but the lost writes were acknowledged after the restore, and all three voters had them.

## The cause

The fix assumed that a leader from old disks has served nothing if the map has a later generation. But the map had gone back too, and got that generation only from the returning learner's report.
The learner's copy then replaced the voters' copies, because it had the later generation or the later term.

## The fix

The range's hybrid logical clock rises with every entry that has effects. So a copy that is only earlier than the learner's has no later clock. If a voter has a later clock and is not simply ahead in the same log,
it has served since the histories parted. Such a voter does not hold back, asks for no snapshot, and does not vote for the learner. Status then names the leader's node, as it did before 1961.

A sweep of expired keys also advances the clock, so a leader does not sweep while the map has a later generation. `TestStoryALeaderFromOldDisksDoesNotSweepAheadOfALearner` fails without that rule.

Both histories may hold acknowledged writes, and only one can be kept. It is the one that clients have seen last. The restore had already given up the other.

## The cost

Each replica's report and each candidacy notice has one more number, `clock`.
The comparison misses the later writes if the cell's time went back with the restore, or if the learner's clock had been pushed past them. The trust then acts as it did before this fix.

## Review

A second independent review showed that the case under "The cost" loses acknowledged writes. It became [2540](2540-a-learner-erases-later-writes-if-the-clocks-went-back.md).

It read how the range's clock advances, and found no way for a voter that is merely behind to refuse a learner. If the map lacks the learner's move too, old disks serve with no trust.
A sweep or a stream's pull then counts as serving, though no client has written, and the learner's copy is given up. That was only read, and needs more old disks than are promised.

It added `TestStoryTheLaterOfTwoLearnersWins` and `TestStoryANeedlessTrustOfALearnerLosesNoWriteAmongFiveVoters`, which passed with over 40 seeds each.
`TestStoryLearnersAreTrustedThroughoutMovesAndFaults` passed with 100 new seeds, the slowest in 2.6 s. Its usual seeds took 2.7 s together with the race detector, so its search is far from the limit of a minute.

`TestReplicasAgreeAfterATrustThatALearnerOutlives` is as strict as it was. It has the same checks and seeds, still fails without the allowance of [948](948-a-learner-that-outlives-a-trust.md), and passes with seeds 1001 to 1010.

Two trial stories, which were not kept, aimed at `standAgain` and `mayOutlastLeader`. In one, a trusted learner lost power four times while it stood, and no write was lost in 24 seeds.
In the other, two old disks were trusted instead, while a leaving learner kept restarting. The cell settled in all 18 seeds. Most of them then failed the check of the history, as expected of a trust that gives up the learner's writes. Those histories were not examined.
