# A standby missed a restore that was undone

- Bug: review-1901
- Status: partly fixed
- What happened: In the simulation, a home was restored with its clocks set back, and the restore was later undone. Its standby noticed nothing, and a write that had waited for it was in no salvage and was lost.
- Test: `TestStoryARestartedStandbyNoticesARestoreThatIsUndoneThoughTheClocksWentBack` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

[1740](1740-a-restore-that-was-undone-freed-an-old-standby.md) named the case, and had not run it. It is within the promises, since clocks may say anything, and a write that reached a standby must be listed before it is dropped.
An independent review showed it with an ordinary standby. It takes all of these:

1. The link fails before the home's disks are copied. Later some pulls reach the home, but their answers are lost.
2. The home is restored from that copy, and its clocks go back too. The standby has nothing newer, so it rightly goes on, and copies new writes.
3. The former disks return before the clocks have passed the time of the lost answers.

## The cause

The two ends compare timestamps. The returning disks have answered the standby up to a later time than it has reached, so it seems merely behind. It has writes that they lack, and may lack some of theirs.

## What was fixed

A range lists each leader's first write until it knows that its followers have it ([1223](1223-a-false-delete-after-the-clocks-went-back.md)), and a restored range always has a new leader.
A receiver now remembers the latest such write of each range. If it has received that write, and a new leader neither lists it nor knows it to be copied, the home has gone back.
`TestStoryAStandbyNoticesARestoreThatIsUndoneThoughTheClocksWentBack` fails without that. It costs one timestamp of memory for each range, and changes no format.

## What is left

That attempt did not close the class. The marked test shows the first of these cases, and the others were only read.

- The receiver forgets the write when it restarts, and the new half of a split does not inherit it. The stream's head lists first writes, but not by range.
- A standby that is replaced while it is silent is still checked by timestamps alone.
- If the restored range took no write, the standby can skip writes of the returning disks. A move would then lose them.

A full fix needs a name for each history, which every range stores and every pull repeats. That changes the formats of the log and of the stream's head, and was not tried.
