# Tasks cannot leave a cell whose standby is far behind

- Bug: review-1242
- Status: partly fixed
- What happened: In the simulation, with the stream of jobs 5 s behind, the tasks of failed machines had not run again after 30 s, although a third cell had room.
- Test: `TestStoryLostTasksRunInAnotherCellWhileTheStandbyIsFarBehind` in `internal/lab/sim`, and for what is open `TestALostTaskRunsInAnotherCellWithin30SecondsWhateverTheLag` in `internal/jobs/scheduler`
- Found by a random generator: no

This breaks P13, and is what remains of [suspects-14](1041-writes-that-wait-for-a-standby-that-is-behind.md). With a delay of 1 s the same story passes.

**Cause.** A job shard sends nothing to another until its own standby has what it sends. Each attempt makes a new write and waits 4 s for
it. Then the shard takes its queued tasks back, so that a dead link cannot keep them from running at home. From reading the code, a stop,
a new count or an update reaches a job's tasks in other cells in the same way, and the receiving shard waits for its own standby likewise.

There were two more causes. A cell whose answers about room took over 1.5 s counted as silent, and no task was passed on without its standby. And where a round trip
took seconds, a stream had only one pull on its way for each range, so the 5 s of delay became 15 s of lag.

**Fix.**

- The sender waits for the same write, however long that takes (`scheduler/post.go`). It takes its tasks back after 4 s only if its cell has room for one, if one is no
  longer wanted, or if the standby has been silent for 3 s. Otherwise it does so after 30 s, and then after twice as long each time.
- What it comes to owe meanwhile gets a parcel and a write of its own. A first attempt without that moved only one task of three in time.
- A repeated parcel needs no new write from the sender, and the receiver waits for the write of its first arrival.
- Cells ask each other about room every second, and wait 8 s for an answer. Only one question at a time carries wants.
- A range that is not behind gets another pull after 1.5 s without an answer.

**Tests.** The story passes in 16 seeds of 16. `TestStoryANewCountReachesAnotherCellWhileTheStandbyIsFarBehind` covers the news of a job. The stories `cells` and `neighbor`
of the scheduler were rewritten for new times. In the second, tasks now come back after 4 s, where an attempt that hung had made it 6 s.

**Cost.** A cell that is down is asked every second instead of every 2.5 s. A receiver keeps a note of each parcel for a minute. A task that waits for a slow standby
can miss room at home for up to 4 s, as before, or for longer if other tasks take that room at once.

**What is open.** A task does not leave before the standby knows of it, or a failover could run it twice. So a lag of over about 15 s still takes a lost task past 30 s,
and so does a standby that is out of reach. The test's case with a lag of 25 s is marked as expected to fail.

**Left to try.** This limit belongs to the design, and has not been shown to hold for every design. Until the standby knows, the other cell could run the task on leases
that the home grants, as it does for its own nodes. A failover already waits those out. That needs leases between cells, and has not been tried.

## Review

An independent review ran random histories in which each standby's lag changes between none and 35 s, among recalls, new leaders, moves and failovers
(`TestFaultsAndCommandsWhileStandbysFallBehind`). In 120 seeds no task ran twice at once, and none was lost. If a recall leaves the waiting parcels in place, that test fails.
`TestARepeatedParcelIsAcknowledgedOnceTheStandbyHasItsFirstArrival` now covers the receiver. It fails if either of its seals is not used again, or if one is used for another parcel.

The review found that the wait of 30 s did not always double ([1445](1445-a-task-never-left-behind-a-lag-of-over-30-s.md)). The fix had also added the limit of 15 s to P13.
The review took it out of the promise, and reopened this bug for it.

The two recordings are compared as exactly as before. In `neighbor`, the tasks still wait at home while the standby is cut off, and the last one leaves when it returns,
though for another cell. In `cells`, one task starts 0.3 s later.
