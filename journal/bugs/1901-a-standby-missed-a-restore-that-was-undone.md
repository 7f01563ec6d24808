# A standby missed a restore that was undone

- Bug: review-1901
- Status: fixed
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

## The fix for a standby that can reach its home

The receiver keeps two *landmarks* for each of the home's ranges: the last entry that it has received, and the latest first write. They go by position, so a split inherits them, and the stream's head stores them.
Each pull repeats them, and the range checks them before it takes any acknowledgment, much as a Raft follower checks the previous entry. It must have that entry, no other that the standby has passed, and that first write.
Otherwise it stores that the standby is ahead, and that the two agree only as far as the standby had acknowledged. The stream then breaks as after any restore.
A new leader's answer is dropped if the standby has received more since it sent that pull, because that leader has checked older landmarks. That rule comes from reading, and has no test of its own.

The latest first write says nothing of earlier leaders. So when a receiver finds a loss, it also looks among all the first writes that it has seen for one that the range lacks, between the last acknowledgment and the last answer.
If the histories differ, the salvage begins at that acknowledgment. Keys that the home has written since are listed as only possibly deleted. Without that, the fourth story listed a delete that nobody made.

All seven stories fail without this fix. `TestAHomeChecksTheLandmarksOfAFollowerThatSeemsBehind` in `internal/storage/eval` covers the range's side.

## Its cost

None of this was measured.

- A pull and a stream's head each have a new optional field. A pull grows by about 70 bytes, and a head by about 50 bytes for each range that it follows.
- A range may read up to two more entries of its backlog for a pull that does not name its leader. Those are the pulls of a backfill, and the first ones after an election or a receiver's restart.
- A stream may need one more round trip after an election at its home.
- When the histories differ, the salvage begins at the last acknowledgment, so it may list some writes that the home still has. That can also follow an ordinary restore, if the disks were copied while another range's first write was on its way.

## Review of the landmarks

A third independent review looked for false alarms. It read the check against elections, splits, trims, backfills, moves, restarts of either end, late answers and heads without the field, and found none. It wrote no story for them, and did not measure a stream of many ranges.
The simulation fails a run in which a stream reports a loss though no cell has gone back. `TestGoingBackSeeds` passed on 150 new seeds, but makes that check only until its first restore. New seeds of the two fleet generators ran for six minutes.
One raised a false alarm, which did not come from the landmarks; see [2080](2080-a-restored-directory-brought-back-a-former-standby.md).
The story of a restarted standby lost its mark and is otherwise as it was, so it is as strict.

## The fix for a silent standby

That left the story in the header. A standby that is replaced while it is silent sends no pull, so it was still checked by timestamps alone, and was freed with the only copy of a write.
To go by what it had acknowledged was rejected: a standby that fails with writes on their way would be kept for a salvage after a mere election at its home.

Each of the home's ranges now describes its *tail*: how far the standby has acknowledged, and for the entries after that, each leader's first write and last entry. The range stores the tail when it drops the standby,
and the directory keeps the tails with the retired copy. The receiver keeps its landmarks until the check. The standby is freed only if, in every range, its last entry is one that its latest leader made in the home's history.
That is Raft's check of a term and an index. A leader's name alone would not do, since two histories can share a leader and only one have its last entries.
A dedup record now counts as a first write too, so that every entry belongs to a leader.

Three narrower gaps had been found by reading, and are closed too.

- **A salvage could begin too late** if a list of 8 first writes was full, or if the stream had seen 128 leaders since. It no longer depends on either list. After any loss it begins at the last acknowledgment, because no answer beyond that is known to have arrived.
- **A full list hid later leaders** once its first ones had been copied. It now stays full until those that it left out are copied too. Its last place serves as a landmark for all of them, and a tail vouches for none of their entries.
- **A head stored the landmarks of only 2,000 ranges.** A larger stream now stores them in rows of their own, in two sets that segments use in turn.

| What else happens | Test | Before the fix |
| --- | --- | --- |
| The clocks pass the lost answers. | `TestStoryASalvageBeginsAtTheLastAcknowledgmentAfterARestoreIsUndoneLate` | The silent standby's write was not listed. |
| The restore is undone and then repeated. No clock need be wrong. | `TestStoryAStandbyIsKeptThoughARestoreIsUndoneAndThenRepeated` | Three of its four cases lost a write. |
| The list of first writes is full. | `TestStoryAStandbyIsKeptThoughARestoreIsUndoneAfterManyElections` | Three of its four cases lost a write. |
| Nothing is restored. The standby fails with the writes of several leaders unacknowledged. | `TestStoryASilentStandbyIsFreedThoughItHadNotAcknowledgedSeveralLeaders` | It passed. It guards against a false alarm. |

`TestAReplacedStandbysHistoryHasEveryEntryThatItWasSentAndNoOther`, `TestAFullListOfFirstWritesStaysUntilTheLeadersThatItLeftOutAreCopied` and `TestTheLandmarksOfAnyNumberOfRangesOutlastTheirReceiver` cover the parts. No story has 128 leaders or 2,000 ranges.
This work also found [2220](2220-a-false-delete-after-a-restore-was-undone.md) and [2221](2221-a-final-figure-from-another-history.md).

## The cost of that fix

None of this was measured.

- **The wire's format is now 10, the data folder's 5, and that of the directory's row 5.**
- The role of a range that has replaced a standby is about 5 bytes longer, and about 8 more for each leader in the tail. Each listed first write takes about 4 more bytes. Both are in every entry. The bound on an entry's header rose from 640 to 896 bytes.
- An unchecked standby takes about 45 bytes of the map for each range of its home. Beyond about 8,000 ranges in all, the directory keeps only the last acknowledgment.
- A standby is kept for a salvage, with nothing lost, if it has unacknowledged entries that no tail vouches for. Those are the entries beyond that bound, and those of a range's eighth leader since the standby last caught up.
- After an ordinary restore, a salvage also lists the writes that were on their way when the disks were copied. The home still has them, and the list says `uncertain`, as before.
- A standby that is known to be ahead from its reports alone now always waits for its receiver's check before it can be salvaged.
- A stream of more than 2,000 ranges makes one more write for each segment.

## Review of the fix for a silent standby

An independent review looked for false alarms in the simulation. A standby was failed over under a load of writes, and in half of the runs lost power. The home's range was split, or its leader restarted, four times around the replacement.
In ten seeds the standby was kept for the check six times, and always freed. `TestAHistoryThatDoesNotFitInTheMapVouchesOnlyForWhatWasAcknowledged` now covers the bound on the map.
The review only read `Outbox.tail`, and `firstSkipped` of [2220](2220-a-false-delete-after-a-restore-was-undone.md), and found no fault in them. It did not rerun the stories without the fix.
