# Tasks cannot leave a cell whose standby is far behind

- Bug: review-1242
- Status: fixed
- What happened: In the simulation, with the stream of jobs 5 s behind, the tasks of failed machines had not run again after 30 s, although a third cell had room.
- Test: `TestStoryLostTasksRunInAnotherCellWhileTheStandbyIsFarBehind` in `internal/lab/sim`, `TestALostTaskRunsInAnotherCellWithin30SecondsWhateverTheLag` in `internal/jobs/scheduler`, and `TestStoryLostTasksRunInACellThatIsSlowToAnswerWhileTheStandbyIsOutOfReach` in `internal/lab/sim`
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

**What that left.** A task does not leave before the standby knows of it, or a failover could run it twice. So a lag of over about 15 s still took a lost task past 30 s,
and so did a standby that was out of reach. [Remote leases](#the-second-fix-remote-leases) mend most of that.

## Review

An independent review ran random histories in which each standby's lag changes between none and 35 s, among recalls, new leaders, moves and failovers
(`TestFaultsAndCommandsWhileStandbysFallBehind`). In 120 seeds no task ran twice at once, and none was lost. If a recall leaves the waiting parcels in place, that test fails.
`TestARepeatedParcelIsAcknowledgedOnceTheStandbyHasItsFirstArrival` now covers the receiver. It fails if either of its seals is not used again, or if one is used for another parcel.

The review found that the wait of 30 s did not always double ([1445](1445-a-task-never-left-behind-a-lag-of-over-30-s.md)). The fix had also added the limit of 15 s to P13.
The review took it out of the promise, and reopened this bug for it.

The two recordings are compared as exactly as before. In `neighbor`, the tasks still wait at home while the standby is cut off, and the last one leaves when it returns,
though for another cell. In `cells`, one task starts 0.3 s later.

## The second fix: remote leases

We weighed four designs, and built the last.

| Design | Against it |
| --- | --- |
| The home tells the standby's scheduler directly, beside the stream | It does nothing for a standby that is out of reach. |
| A promoted standby asks every cell what it has been given | One silent cell would keep it from starting any task, so the loss of a region would stop both cells' jobs. |
| The directory records which cells may have been given tasks | The new home must still hear from those cells. And jobs would depend on the directory, with a new format there. |
| The task stays in its job shard, and the home grants it a lease on another cell's node | The task depends on both cells while that run lasts. |

A lost task still tries to leave in the usual way. If it has not been sent 7 s after another cell had room, the home asks that cell, the *host*, to reserve room on a node.
It then takes the task back, and offers it to that node. The host relays the node's check-ins to the home, and adds the home's orders to its own. The code is in `engine/remote.go`, `engine/host.go` and `scheduler/remote.go`.

**Why no task runs twice.** The home grants, renews and waits out the lease with the same code as for its own nodes. A lease counts from when the node asked, so a relay is only a slower network.
It never outlasts the home's last confirmation by more than 12 s, and a new home waits 14.2 s for all such leases, whether or not it knows of them. The task's token names the home, which therefore gives its permits too.
The host stores nothing and grants nothing. A reservation lasts 3 s, and the home repeats it every second. A run that has none stops its node from taking other work, as any unknown run does.

Two more things were needed.

- If the host becomes the job's home, its copy says that the task is queued. It must not tell the node to forget the run while the last home may still renew it, because that cell would order the same epoch to start again.
- A receiver takes no task from a later reign until its own standby has heard of that reign, and a task that has been sent cannot be taken back. So an empty parcel now goes ahead of a lost task, while the sender waits for its own standby.

**Tests.** The case with a lag of 25 s is no longer marked. `scheduler/remote_test.go` and `sim/remoteleases_test.go` cover a standby that is out of reach, new leaders at both ends, status, permits, the host's room, and failovers.
`TestFaultsAndCommandsAmongRemoteLeases` plays random histories with about eight remote leases in each. It passed 120 seeds, and so did `TestFaultsAndCommandsWhileStandbysFallBehind`.
With a trial patch that gives any stuck task a remote lease at once, 36 seeds of `TestFleetJobSeeds` passed with about 400 such offers, and 30 of `TestFaultsAndCommandsInAnyOrder` with about 2,000.
On real processes with TLS, with the home cut from its standby, a killed node's task ran in the third cell after 21 s, and its token was accepted.
The scheduler's test machines now ask for a permit in the cell that the token names, as real nodes do.

**Cost.**

- A run on a remote lease is not handed over when the standby catches up, since that would restart it. So it ends if either cell, or the link, is down for 12 s, and then runs again as a lost task.
- A node's check-in waits up to 1 s for the home, for at most 3 s after the home has fallen silent. The host keeps the room for up to 3 s after the run.
- The copies of a service are not kept apart within a host.
- Schedulers have two new methods, `reserve` and `relay`, and an order has the new field `cell`. A task's record may name its node as `NODE in CELL`, which an older scheduler waits out as a silent node's lease.
  The protocol's version is now 9, because an older node would put its own cell in the token, and the store would refuse that task's requests. So there is no rolling upgrade from version 8, and Go clients must be rebuilt.

**What that left.** A relay had to be answered within the node's check-in, so only a cell that answered within 0.7 s was taken as a host. If the standby was far behind, and every cell with room was slower than that, a lost task still waited.
[The third fix](#the-third-fix-slow-hosts) mends that.
A new leader at the home also begins the 7 s again, and a cell grants at most 2,000 remote leases. Tasks beyond that wait to be passed on.

## Review of remote leases

An independent review found no way to run a task twice at once, to lose one, or to widen what a token reaches. It found two ways in which a lost task could wait without end, and mended both:
see [1940](1940-a-lost-task-kept-returning-to-a-node-that-could-not-start-it.md). It also raised the protocol's version, which the fix had left as it was.

- On real processes, tasks on remote leases outlived the death of the host's scheduler, and in another run that of the home's. They ran again 13 s after their healthy home was failed over, and 24 s after their host was cut off and failed over.
  The check of the record found no second instance and no unfenced write. These were trial scenes, which are not kept. The one that fails the home over used a build that grants a remote lease at once,
  because in a first run the tasks had been passed on in the usual way, and the scene waited in vain for their restart.
- The drills `cell-jobs`, `task-failover` and `zombie-task` passed.
- With a trial patch that gives any stuck task a remote lease at once, 60 new seeds of `TestFleetJobSeeds` passed, with about 650 such offers.
- In the scheduler's test world, a stop, a new count, an update, a loan under new leaders at both ends, a paused node, cuts of 5, 9 and 13 s, and a move there and back all did what the documents say.
- `reserve` and `relay` are internal commands, which only nodes may send. A node could already start a task in another cell through `deliver`.
- The change to the test machines' `askPermit` is as strict as before. It asks the same cell for any lease that is not remote, and the real `fence.Keeper` asks the cell that the token names.
- The marked story failed with its symptom in 12 new seeds of 12, and the two other stories of remote leases passed in all of them.

A restore from backups, and `cell forget`, were considered only by reading the code.

## The third fix: slow hosts

A relay now outlasts the node's check-in, and the host gives a late answer to the node at its next one (`engine/relayed.go`). So a host may take 3 s to answer, which is the limit
of every call that passes a task on. We had turned this design down for two reasons, and a third appeared.

| The danger | What prevents it |
| --- | --- |
| A late order to start arrives after its run has been forgotten. | The host remembers which runs the node has reported, and a late answer starts none of those. It is dropped altogether if the node has restarted. The runner also refuses a lease that it has had. |
| A late answer stretches a lease. | It is shortened by the time between the two check-ins. A check-in now says when the node asked, on the node's own clock. The host's clock is not used, because a frozen machine's stands still. |
| The 30 s are missed at a round trip of 2 s. | The wait for the usual way is shorter by three round trips, and the cell that the task was bound for is not asked about room again. |

The first version failed from a round trip of 1.4 s. A later question about room overtook the one whose answer had led to a reservation, and the home then gave that reservation up as lost.

**Tests.** The story of a slow cell is no longer marked. `TestALostTaskRunsInASlowCellWithin30SecondsWhateverItsStandbyDoes` tries round trips of up to 2.9 s. In a sweep of 56 such cases, the latest start was after 27.7 s.
`TestALateAnswerEndsALeaseWhenAPromptOneWould` and `TestALateAnswerIsDroppedOnceItCouldMislead` cover the first two rows. `TestFaultsAndCommandsAmongRemoteLeasesAcrossSlowLinks` plays
random histories in which messages overtake each other. It passed 60 seeds. This fix was not tried on real processes.

**Cost.**

- A check-in has the new field `asked_at_ns`. An older scheduler ignores it, and an older node is given no late answers, so the protocol's version is unchanged.
- A new reservation keeps its room for 5 s, and not 3 s, if the home never uses it.
- A task may now get a remote lease across a slow link where it would have been passed on a few seconds later.
- Across a round trip of over 1.3 s, the host's nodes get no permits for the task, and so refuse its requests. That holds for any task that is so far from a node.

A cell that took over 3 s to answer still got no task, whatever the standby did. That is [review-2320](2320-no-task-goes-to-a-cell-that-takes-over-3-s-to-answer.md).

## Review of slow hosts

An independent review found no way to run a task twice. `TestATaskOnASlowHostNeverRunsTwiceWhateverBefallsTheHost` gives the host's node the slowest clock that is allowed, kills and pauses the schedulers
of both cells, pauses and restarts the node, and then cuts the link after the latest possible answers. It passed 120 seeds. If late answers are not shortened, it finds two instances of the task.

`TestALostTaskRunsInASlowCellWithin30SecondsWhateverItsStandbyDoes` fails if late answers are dropped, and the two tests of late answers fail without the checks that they cover.

One case was considered only by reading the code. A deposed scheduler of the host may not have seen a run's reports, and so may pass on a late order to start it. The runner refuses that order, because it has had the lease.
Nothing was run on real processes.

The review also found that a new scheduler at the home does not always begin the 7 s again. It could be unable to take the task back at all, which was [review-2440](2440-a-new-scheduler-cannot-take-a-lost-task-back.md).
