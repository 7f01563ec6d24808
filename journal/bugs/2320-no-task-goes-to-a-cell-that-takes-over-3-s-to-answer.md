# No task goes to a cell that takes over 3 s to answer

- Bug: review-2320
- Status: open
- What happened: In the scheduler's test world, a lost task did not run again although a cell had room for it, because a round trip to that cell took 4 s. That is fixed up to a round trip of 5 s, and remains beyond it.
- Test: `TestALostTaskRunsInAnyCellThatAMessageReachesInTime` in `internal/jobs/scheduler` shows what remains. `TestALostTaskRunsInACellThatTakesUpToFiveSecondsToAnswerWhateverItsStandbyDoes` there, and `TestStoryLostTasksRunInACellThatTakesFourSecondsToAnswer` in `internal/lab/sim`, cover the fix.
- Found by a random generator: no

This breaks P13, which counts room in any cell. We found it while fixing [review-1242](1242-tasks-cannot-leave-a-cell-whose-standby-is-behind.md). Unlike that bug, it needs no standby that is behind.

## The cause

A call that delivered a task, or reserved room for one, gave up after 3 s. Questions about room wait for 8 s, so the home knew of the room and could not use it.
Longer timeouts alone were not enough. The lost lease takes 14.2 s to run out, and the task then needed up to three and a half round trips, and 4 s more if it needed a remote lease.

## The fix, up to 5 s

- Those calls now wait 1.5 s longer than the cell's last round trip, and no less than before.
- The home asks a slow cell about room for the tasks whose leases are about to run out (`Board.WithExpected`). That saves a round trip. The question reserves nothing.
- A host may take 5.25 s to answer. Its reservations last longer by the round trip.
- Beyond a round trip of 3.5 s, the home waits 1.5 s for its standby, and not 4 s, before it looks for a host. If the standby has the record, it gives the receiver a round trip to answer, since a task that is passed on does not depend on the link.

These are the latest starts, in seconds after the fault, of eight runs each in the test world.

| Round trip | Standby prompt | Ten minutes behind | Out of reach |
| --- | --- | --- | --- |
| 4 s | 23.4 | 24.9 | 23.4 |
| 5 s | 25.4 | 26.9 | 25.4 |
| 6.3 s | 29.0 | Over 70 | Over 70 |
| 7 s | 30.7 | Over 70 | Over 70 |

`TestATaskOnTheSlowestHostNeverRunsTwiceWhateverBefallsTheHost` and `TestFaultsAndCommandsAmongRemoteLeasesAcrossVerySlowLinks` repeat the random histories of slow hosts with the new limits. They passed 300 and 24 seeds.
Nothing was run on real processes.

**Cost.** Beyond a round trip of 3.5 s, a lost task gets a remote lease if its standby is over 1.5 s behind, and the host's nodes then [refuse its requests](../../docs/jobs/jobs.md#remote-leases).
A lost message to a cell that takes over 1.5 s to answer is repeated later. A relay to a silent home waits 6.25 s, and not 4 s, though the node's check-in waits no longer than before.
A remote lease across 5 s has little slack: a round trip that grows by half a second as the task starts can end it, and the task then runs again.

## The limit that no design avoids

P14 says that four seconds of silence restart no task. Until 4 s after the fault, the home cannot tell a dead node from one that will check in again, so no message that it sends before then can make the task start.
A message sent after that must arrive within 26 s. So no design keeps both promises if one message takes longer, which is a round trip of 52 s.
As long as a home gives a task up only when its lease has run out, as ours does, the limit is 15.8 s for one message, or a round trip of 31.6 s.

## What remains between the two

- From about 6.5 s, a task that is passed on is late, because that still takes up to two and a half round trips. From 8 s, no question about room is answered in time, and the task stays queued.
- Beyond 5.25 s there are no remote leases, so the task waits for a standby that is behind. A first renewal would reach the node after the lease of 12 s had ended.
- A new scheduler starts the exchange again. With a standby that is behind, that was in time at a round trip of 1.4 s, and up to 1.5 s late at 2 s.
- From reading the code, a receiver that must first wait for its own slow standby costs one more round trip, which is too much from about 4 s.

To come closer, the home would have to reserve room and prepare the receiver before the lease has run out, and store that it has. A remote lease would need a longer first term, and so every failover a longer wait. Neither has been built.

## Review

An independent review gave each message between the home and the host a random delay, so that round trips varied between 3.6 and 7.2 s. The host's clock was as slow as is allowed, and schedulers died and paused among failovers, moves and cuts.
In 150 seeds no task ran twice, and each ran again once the faults had ended. That trial did not check the 30 s, and is not kept.
