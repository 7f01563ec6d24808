# Tasks cannot leave a cell whose standby is far behind

- Bug: review-1242
- Status: open
- What happened: In the simulation, with the stream of jobs 5 s behind, the tasks of failed machines had not run again after 30 s, although a third cell had room.
- Test: `TestStoryLostTasksRunInAnotherCellWhileTheStandbyIsFarBehind` in `internal/lab/sim`
- Found by a random generator: no

This breaks P13, and is what remains of [suspects-14](1041-writes-that-wait-for-a-standby-that-is-behind.md). With a delay of 1 s the same story passes.

**Cause.** A job shard sends nothing to another until its own standby has what it sends. Each attempt makes a new write and waits 4 s for
it. Then the shard takes its queued tasks back, so that a dead link cannot keep them from running at home. From reading the code, a stop,
a new count or an update reaches a job's tasks in other cells in the same way, and the receiving shard waits for its own standby likewise.

**Left to try.** No fix has been tried. The sender could keep waiting for the same write while its cell has no room for the tasks, and
take them back only once it has. The receiver could remember which write each parcel waits for.
