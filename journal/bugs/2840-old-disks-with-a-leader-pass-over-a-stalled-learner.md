# Old disks that have elected a leader pass over a stalled learner

- Bug: review-2840
- Status: fixed
- What happened: All three voters of a range went back to old disks and elected a leader. A learner that had five later writes was trusted while its disk stalled for seconds. The voters went on without it, and those writes were lost.
- Test: `TestStoryOldDisksThatHaveALeaderWaitForALearnerWhoseDiskStalls` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The fix of [2541](2541-a-voter-that-missed-the-last-leader-waits-for-a-hung-learner.md) brought this bug, and named it as a cost. An independent review wrote the story, which passes without that fix.
The range has more old disks than it is promised to survive. But the trust had saved these writes before, and 2541 was only an outage.

## The cause

The voters had followed a leader since their start, so they were intact. They could then pass over a hung learner for any log that was not behind its applied entry, in term and then index.
The learner had applied the writes of one term, and its log ended with the first entry of a leader two terms later. The old disks' leader had the term between, so its short log seemed to have all that the learner had applied.

## The fix

Voters pass over a learner only if it has applied an entry of its last term. A leader from old disks then has either an earlier term, and so a log that is behind the applied entry, or a term that is at least the learner's last.
Voters that follow a leader of the second kind did not wait before 2541 either, unless they lacked the learner's move, and those still do not campaign.

The story fails without this condition, because the voters commit other entries in place of the learner's. It passes with 30 seeds, and the stories of 2541 pass unchanged.

## The cost

The outage of 2541 is back where the learner has applied nothing of its last term. That is open as [2841](2841-voters-wait-for-a-hung-learner-that-applied-nothing-of-its-last-term.md).

A second reader went through the change and found no fault, but wrote no test to attack it.
