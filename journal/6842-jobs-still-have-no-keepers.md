# Jobs still have no keepers

**The problem.** A job is accepted once its standby has it. So submissions stall from a standby's death until its failover, while a table with [keepers](6720-keepers-by-default.md) goes on.

## The experiment

We let `WantsKeeper` include the jobs, and removed the invariant that forbids it. Nothing of that is committed.

- With the standby cut off, a job was accepted in 0.19 s.
- **It then lost that job, on three seeds of three.** The home was restored to before an earlier job, so the jobs moved to the standby with no command. A rescue counts as a handover, so the keeper's log was freed. No salvage listed the job.
- Six of the 37 stories in six files about jobs failed, on one seed each. In one, a short restart of a cell's storage nodes stopped tasks on healthy machines, and in another the jobs stayed closed after a power cut.
  Both have a second cell dead, and a cold home waits for its keeper too. We did not trace the other four.

## What it would take

| Rule today | With keepers |
| --- | --- |
| A rescue moves jobs to the standby, and loses nothing. | It must apply the tails first. Only a failover can, through its retired copy, fence and cut. It must also start when only the keeper is ahead, and wait while a keeper is silent. |
| A task is passed to another shard once the standby has that (P11). | The same tail, or the task can run twice. |
| A fallback, or the later of two kept copies, has every job that was accepted until it was set aside. | It does not, and takes no tail. |
| A replaced standby of jobs is freed at once, since every change waited for both followers. | That needs a new argument. |
| A salvage of a copy turns rows into jobs. | That of a log lists raw rows. |
| A cold cell's tasks need its standby. | They need a third cell too, or `cell adopt`. |
| A failover needs a keeper only for tables that have one. | Every failover in a fleet of three needs one. |

## Options

| Option | Result |
| --- | --- |
| Give jobs keepers, and treat a home that has gone back like a table's | Small and safe. But P12 would be weaker: jobs would need a command, and `cell adopt` would drop accepted ones. |
| Give a rescue the tails | It would keep P12. It adds a fourth way to begin an epoch with a cut, and the last search of recoveries found a lost job once in 1,619 seeds. We had time for about 100. |
| **Leave jobs as they are** | Chosen. A stalled submission is safe to repeat, and a standing order ends the stall. |

## What remains

Keepers would trade a stall of submissions for stopped tasks after two faults. So first find a way for a cold home's tasks to go on while only its keeper is silent. Then add the rescue to `internal/lab/keepermodel`, before any code.
