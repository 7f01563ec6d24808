# An old home that had never pulled was freed with writes that only it had

- Bug: review-2362
- Status: fixed
- What happened: A span moved, and its new home at once went back to older disks. The old home, now the standby, was replaced before any of its pulls was answered, and was freed. Orders and jobs from before the move were lost, and no salvage listed them.
- Test: `TestStoryAnOldHomeThatNeverPulledKeepsWhatTheNewHomeHasLost` and `TestStoryAJobOutlivesARestoreOfANewHomeThatTheOldOneNeverPulledFrom` in `internal/lab/sim`
- Found by a random generator: yes, by `TestGoingBackSeeds` with seed 2241039 at `73966f1`

## The cause

A drain replaces the old home soon after the move. A standby that could not be compared with its home is [checked later](887-a-standby-replaced-without-a-comparison.md), by how far it had come in the epoch.
This one had copied nothing in the new epoch, so it seemed to have nothing that the home had not sent. But it had the whole of the epoch before.

The home's range knew that it had lost the end of that epoch ([890](890-a-new-home-that-went-back-to-the-middle-of-its-move.md)), and would have said so in its answer to a pull. It told nobody else.

## The fix

The range now says so in the tail that it gives the directory (`fleet.Tail.LostEpoch`). The directory then treats the standby as ahead: a span of jobs moves back to it, and a table's copy is kept for a salvage.
If the news comes only with the home's final figure, the later check of the replaced standby keeps the copy.

All three cases of the stories fail without the fix. The seed already passed after other changes, which had altered its schedule.

## The cost

One bit in a tail, within format 5 of the data folder and version 10 of the protocol.

## Review

An independent review ran these in the simulation, with four seeds each, and lost nothing:

- The new home is restored after it has reported on the replacement, for a table and for jobs. Its next reports arrive, or are lost for 5 s.
- The old home of a span of jobs loses power after the move, and returns 30 s after the restore. It is not replaced meanwhile.

The first of those lost a write when a single range went back by a trust. That is [2480](2480-a-report-from-before-a-trust-freed-a-standby.md).

It only read that a stale flag cannot move a span of jobs: a report counts only for the revision that it names, and a follower that returns does not get the flag back.
It also only read that the jobs are still given up if an operator fails the silent old home over, as for any standby of jobs that cannot be rescued. It did not rerun the two stories without the fix.
