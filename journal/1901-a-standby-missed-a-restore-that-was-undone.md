# A standby missed a restore that was undone

- Bug: review-1901
- Status: partly fixed
- What happened: In the simulation, a home was restored with its clocks set back, and the restore was later undone. Its standby noticed nothing, and a write that had waited for it was in no salvage and was lost.
- Test: `TestStoryASilentStandbyIsKeptThoughARestoreIsUndoneAndTheClocksWentBack` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[1740](1740-a-restore-that-was-undone-freed-an-old-standby.md) named the case, and had not run it. It is within the promises, since clocks may say anything, and a write that reached a standby must be listed before it is dropped.
An independent review showed it with an ordinary standby. It takes all of these:

1. The link fails before the home's disks are copied. Later some pulls reach the home, but their answers are lost.
2. The home is restored from that copy, and its clocks go back too. The standby has nothing newer, so it rightly goes on, and copies new writes.
3. The former disks return before the clocks have passed the time of the lost answers.

## The cause

The two ends compare timestamps. The returning disks have answered the standby up to a later time than it has reached, so it seems merely behind. It has writes that they lack, and may lack some of theirs.

## The first attempt

A range lists each leader's first write until it knows that its followers have it ([1223](1223-a-false-delete-after-the-clocks-went-back.md)), and a restored range always has a new leader.
The receiver remembered the latest such write of each range, in memory, and looked for it in a new leader's first answer. That mended `TestStoryAStandbyNoticesARestoreThatIsUndoneThoughTheClocksWentBack`.

## Review

A second independent review found no false alarm in that check by reading, but lost a write in each of these stories.

| What else happens | Story |
| --- | --- |
| The receiver restarts. | `TestStoryARestartedStandbyNoticesARestoreThatIsUndoneThoughTheClocksWentBack` |
| The range splits. | `TestStoryAStandbyNoticesARestoreThatIsUndoneAfterASplit` |
| The first answers of the returning disks are lost. By then the pulls have told them that the write was copied. | `TestStoryAStandbyNoticesARestoreThatIsUndoneThoughTheFirstAnswersAreLost` |
| The clocks pass the lost answers. The loss is noticed, but the salvage begins too late. | `TestStoryASalvageListsAnEarlyWriteOfARestoreThatIsUndoneLate` |
| The same, after an election in the restored home. | `TestStoryASalvageListsAnEarlyWriteOfARestoreThatIsUndoneAfterAnElection` |
| The restored home takes no write. The standby skips one of the returning disks, and a drain loses it. | `TestStoryADrainLosesNoWriteThatAStandbySkippedDuringARestoreThatIsUndone` |
| The same, after a single round of answers. | `TestStoryADrainLosesNoWriteThatAStandbySkippedInOneAnswerOfARestoredHome` |

A second attempt also remembered how far the range had stored the standby's progress. It failed in the last story, in which the restored range never hears of any progress.

## What was fixed

The receiver keeps two *landmarks* for each of the home's ranges: the last entry that it has received, and the latest first write. They go by position, so a split inherits them, and the stream's head stores them.
Each pull repeats them, and the range checks them before it takes any acknowledgment, much as a Raft follower checks the previous entry. It must have that entry, no other that the standby has passed, and that first write.
Otherwise it stores that the standby is ahead, and that the two agree only as far as the standby had acknowledged. The stream then breaks as after any restore.
A new leader's answer is dropped if the standby has received more since it sent that pull, because that leader has checked older landmarks. That rule comes from reading, and has no test of its own.

The latest first write says nothing of earlier leaders. So when a receiver finds a loss, it also looks among all the first writes that it has seen for one that the range lacks, between the last acknowledgment and the last answer.
If the histories differ, the salvage begins at that acknowledgment. Keys that the home has written since are listed as only possibly deleted. Without that, the fourth story listed a delete that nobody made.

All seven stories fail without this fix. `TestAHomeChecksTheLandmarksOfAFollowerThatSeemsBehind` in `internal/storage/eval` covers the range's side.

## The cost

None of this was measured.

- A pull and a stream's head each have a new optional field. A pull grows by about 70 bytes, and a head by about 50 bytes for each range that it follows.
- A range may read up to two more entries of its backlog for a pull that does not name its leader. Those are the pulls of a backfill, and the first ones after an election or a receiver's restart.
- A stream may need one more round trip after an election at its home.
- When the histories differ, the salvage begins at the last acknowledgment, so it may list some writes that the home still has. That can also follow an ordinary restore, if the disks were copied while another range's first write was on its way.

## What is left

The marked test shows a standby that is replaced while it is silent. It sends no pull, so it is still checked by timestamps alone, and is freed with the only copy of a write.
No fix for that was written. Two were considered.

- The check could go by what the standby had acknowledged, and not by what it was sent. Then a standby that fails with writes on their way would be kept for a salvage after a mere election at its home, and would list writes that were never lost.
- The home could check the landmarks when the standby returns. But it drops that part of its backlog and its first writes at the replacement. Keeping them changes the formats of a range's state and of the directory's row, and there was no time to test that.

Narrower gaps come from reading, and no test shows them. A head stores the landmarks of only 2,000 ranges, so a receiver that restarts knows none for the rest until they answer.
A salvage after a restore that is undone late can still begin too late, if the restored range's list of 8 first writes was full, or if the stream has seen 128 leaders since.

## Review of the landmarks

A third independent review looked for false alarms. It read the check against elections, splits, trims, backfills, moves, restarts of either end, late answers and heads without the field, and found none. It wrote no story for them, and did not measure a stream of many ranges.
The simulation fails a run in which a stream reports a loss though no cell has gone back. `TestGoingBackSeeds` passed on 150 new seeds, but makes that check only until its first restore. New seeds of the two fleet generators ran for six minutes.
One raised a false alarm, which did not come from the landmarks; see [2080](2080-a-restored-directory-brought-back-a-former-standby.md).
The story of a restarted standby lost its mark and is otherwise as it was, so it is as strict.
