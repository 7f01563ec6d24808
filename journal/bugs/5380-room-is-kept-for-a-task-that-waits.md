# Room is kept for a task that waits

- Bugs: compute-9, compute-1, compute-2
- Found by: an independent test of jobs and loans
- Tests, in `internal/jobs/scheduler`: `TestATaskThatWaitsForATimerKeepsItsRoom`, `TestAServiceGetsItsRoomBackAfterAMoveWhateverIsQueued`, `TestALostTaskIsNotKeptFromRoomByWorkThatCannotLeave`, `TestPriorityHoldsAcrossCells`

No task is ever stopped to make room, so one placement out of turn is permanent. All three bugs counted room for the wrong tasks.

| Bug | How it showed | Cause |
| --- | --- | --- |
| compute-9 | After an update, a service of priority 100 had no task, and a job of priority 0 had its room. | A task that waited for its permits, its backoff, its shard or the pace of adoptions was invisible to `Place`. |
| compute-1 | A lost task stayed queued for over 60 s beside an idle cell. | That cell's room was counted for a job that could not leave, because its standby was down. |
| compute-2 | A job of priority 100 waited while another cell started 26 tasks of priority 0. | A cell refilled its room within 5 ms, and was asked about room once a second. |

## The fix

Room is counted, in the order of the queue, for exactly the tasks that will take it.

- A task that waits for a timer stays in the queue, in a line that is offered nothing. `Place` deducts that line's room before it serves the next. Answers to other cells deduct it too.
- A cell lists first the wants that could leave at once. A task that is not lost cannot, if a standby is silent or its shard's last handoff has waited for 1.5 s. The second case is a relative that the report did not have: with a standby far behind, a large job hid the room by passing one more task each second.
- A cell remembers those wants for 3 s as claims, and deducts them before it serves a lower priority.

The first version kept room on the first node that had any. An independent test of it (patience-1) showed a small task that kept crashing hold a large one off an empty node.
Room is now kept where it fits most tightly (`TestRoomIsKeptWhereItLeavesTheMostForLargerTasks`).

## Options that were not taken

- **Hold the task's old node with an offer.** The node may be draining, the new version may need more, and a higher priority could not take the room.
- **List lost tasks first.** A lost task of priority 0 would then overtake a job of priority 100 that can leave.

## Cost

Room stands idle while it is kept: up to a minute for a task that keeps crashing, and up to 3 s for a claim that another cell met first. A demand has a new field, `priority`, and a want has `ready`. Nothing stored changes.
Claims lapse between questions if a cell takes over about 2 s to answer, so priority across such a link holds only part of the time.
