# A job shard waits after a cold start

This closes review-2600, 2801, 2802, 2861 and 2862. [3111](3111-the-tests-of-jobs-that-were-replaced.md) lists the tests that it replaced.

## The problem

A restored cell used to accept jobs and run tasks at once, and a replay repaired the damage. Under the new rules a cold range answers nobody until its span manager and its standby have confirmed it.
That leaves two things which no standby knows:

- **Leases.** A grant does not wait for the standby. A restore can forget a remote lease, or one on a batch machine that ran on, and that task runs for up to 12 s more.
- **Passed tasks, if the standby was restored too.** Only the shards that received them know.

## The options

| Option | Two storage nodes of three restart for 1 s | The same, while an unrelated cell is dead | Both copies are restored |
| --- | --- | --- | --- |
| The last release: no wait | Tasks survive | Tasks survive | A task runs twice |
| First trial: the range stays closed for one lease | Every task is killed | Every task is killed | A task runs twice |
| Second trial: the shard also waits for every cell's records | Every task is killed | 0 of 3 tasks run after 90 s | Safe |
| **Chosen:** renew at once, start nothing for one lease, and ask meanwhile | Tasks survive | Tasks survive | Safe, unless the task's cell is silent for those 14.2 s |

The trials' figures are from an independent review, in the simulation. The last row is asserted by the stories of `coldjobs_test.go`, and its first cell on real processes too.
No rule closes the last gap. A shard whose two copies went back, beside a silent cell, sees exactly what it would see after a power cut beside a dead one. We chose the 30 s of P13 there, and P11 states the assumption.

We did not go on asking a silent cell after the wait. Its answer could only stop a second instance that had already run, which is the kind of repair that these rules replace.

## How it works

- **The range counts its reopenings,** and every answer carries the count. The shard's header has the last count that it saw. If they differ, the wait begins. An open shard that sees a new count is closed and read again.
  The second trial went by the scheduler's own start, so an election during the wait skipped it.
- **The wait is stored** each second, like that after a failover, and does not reach zero until one scheduler has asked every cell. It goes with a shard that moves.
- **A shard that moves or is failed over asks too.** Its new copy may have been restored. If the old home cuts the wait short, a silent cell is given 1.5 s.
- **Cells are asked every 2 s,** not once. A cell answers from the shards that it has open, and a delivery from before the restore can still be on its way.
- **An unsent mark holds the span's epoch and the count.** Those replace its lineage, trust epoch, age and three witnessing processes. A mark is now also believed after a minute, and after a rolling restart.
- **Requests that the last release stored provisionally** are replayed once, after the wait, and deleted. Their receipts and the dates of requests are kept for that, so a replay undoes no later request. The wait is what fixes review-2802: the head has by then recovered the job from the shards that run it.

## What the trials had wrong

Each of these has a test that fails without its fix.

| The mistake | What would follow | Now |
| --- | --- | --- |
| Renewing every lease on record | A batch machine that outlived the restore had finished a lease, and was ordered to start it again under the same epoch. | A lease from before the reopening is renewed only while its node reports it. Until then it gets no permit either. |
| Leaving owed tasks out of an answer | The remote shard may take such a task back, while the head runs it too. | It counts as still in that shard, one hop earlier. |
| Taking any record with more hops | With no restore at all, a shard can take hops that a failover then undoes, and ignore the task's real return. | A task counts the hops that its holder added by taking it back, and an answer leaves those out. We first only skipped a record that named the same shard, which still lost the task after a restore and such a failover. |
| Asking only about the jobs that the shard has | A job that was submitted after the copy ran on with no head, and could not be stopped. | A shard asks what the others share with it, and also by name. |
| Numbering a change as the next revision | A forgotten revision with a higher number overruled a stop that had just been accepted. | A revision made during the wait is at least the time. |
| Believing the stored silences | If only the metadata range went back, a live node's lease was taken to have run out. | A cold scheduler discards them, before its range can become warm. |

Two more were found on the way. A job with `spread: cells` that arrived during a wait was not spread, since only tasks in line were dealt. And each shard of a closed span tried it twice a second, which the simulation reported as a storm of messages in a story of seven minutes. They now take turns.

## The cost

After a cold start, no task starts for 14.2 s, even of a new job: a restore can forget a job whose acceptance was never answered, and whose tasks still run. A rolling update and the end of a job wait too, and the cell offers others no room.
A cell that stands alone does not wait, since it has no witness.

## What was run

The stories about jobs passed, as did 36 new seeds each of `TestJobSeeds` and `TestFleetJobSeeds`, and 160 of the new `TestNoTaskRunsTwiceOrIsLostWhateverIsRestored`. Sixteen single faults were put into the new code by hand. Three went unnoticed at first, and tests were added for them.

The drills ran on four cores of a machine whose load was 150 to 800. `zombie-task` and `loan` passed. The first runs of the other two gave no wrong answer, but failed `no_progress` after two minutes:

- **`cell-jobs`, seed 2316138305.** In the last scene, a table's backfill to the new cell had reached 67%. Side by side at a third of the load, the scenes `drain` and `destroy` of that seed passed with this code and with the last release, at the same pace.
- **`task-failover`, seed 804152365.** The scene `scheduler` kills three leaders of five voters in turn, and waits only until each is live again. After the third, most ranges had no leader until that node returned. It looks as if the first two had not yet rejoined, 7 s and 2 s after their restarts, but the logs do not show that.
  The same schedule did not stall in the simulation, at five gaps from 0 to 600 ms, nor in about ten kills of each version on one starved core, where both versions timed out on a single range instead. **So the cause is not proven.**

Both then passed under `TestEverySceneWithJobsPasses`, which draws other seeds and has five minutes of patience.
