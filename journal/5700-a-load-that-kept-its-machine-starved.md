# A load that kept its machine starved

**Found by** CI, on a host that was short of CPU. Four drills failed. No record broke a promise of safety, and no node crashed.

| Drill | Finding | The checkout load's lateness, p99 | Its repeats of writes with an unknown outcome |
| --- | --- | --- | --- |
| `cell-chaos` | `no_progress`, `checkout_unverified` | 19 s | 5.5 million in 10 minutes |
| `cell-jobs` | `no_progress` | 41 s | 1.6 million |
| `stampede` | `needless_restart`: seven tasks lost their leases, and none overlapped with its successor | 44 s | 1.6 million |
| `bad-disk` | A write in `most-full` ended as unknown, with the code `disk_full` | 333 s | 28 million in 27 minutes |

## Cause

The load is 200 writes and 200 reads a second. A call has 1 s, and is tried ten times. A write with an unknown outcome is repeated for ever, 25 ms after each failure, because the audit needs its answer.
So once most calls time out, the load is ten times larger, and then grows by another 200 calls a second in every second. The drill's own process, which has the race detector, cannot send that on time, and the nodes spend their CPU on calls whose callers have left.

`cell-chaos` shows that this state keeps itself going. For five minutes after the last cart, 7,043 writes were repeated, and the recorded callers got fewer than two answers a second.
When the load gave up, they got 3,353 answers within half a minute.

Two checks also took the machine's delays for the fleet's fault:

- `needless_restart` assumes that only the scene makes faults. A fleet that stands still for 12 s must let its leases run out.
- `most-full` demands a clean refusal of every write. In the second of the failure a node was silent, and six ranges elected leaders. The drill's own calls had just been 1.5 s late. A write that meets an election has an unknown outcome, and the client was right to say so.

We looked for a part that the fleet plays, and found only a small one. Nodes already share the threads of a local fleet among them (`threadsEach`). All four runs together had 84 reports of a sick node.
But a sick node keeps a fleet from counting as settled, and its probation doubles up to 80 s. After one minute of starvation, a stampede's fleet took another 85 s to settle.

## Options

| Option | Why it was or was not taken |
| --- | --- |
| A lower rate, fewer retries or a bounded backlog | It changes every run. The requests that pile up in an outage and arrive together are a part of the test. |
| Ease off once a request has failed for a minute | A fleet that collapses on a sound machine would then pass. |
| Ease off whenever the drill's own process is late | Our first version. An independent review found it weaker: the client runs in that process and the nodes share its cores, so a fault of theirs could earn the relief. |
| **Ease off only if it is late and other work fills the machine** | Taken. |

## Fix

`Options.SharedMachine` is set by the tests that `scripts/test` runs beside others. The tests that run alone, a plain `go test`, `cellstone drill` and the soak runs do not set it.
The drill then reads the kernel's counters each second. The machine is crowded if under a tenth of its time is spare, and over half goes to other programs or is stolen by the host.

- If it is crowded and the load is a whole deadline behind its schedule, callers stop retrying, overdue carts are dropped, and unknown writes are repeated at the rate of new ones (`checkout/brake.go`). New carts still arrive at the full rate.
  That ends when no retry is left and the load has kept time for 10 s. The report has a line `starved`.
- If it is crowded and the drill's own timer is over 500 ms late, that time counts as starved. Over 4 s of it in a task's last lease excuses `needless_restart`; a shorter pause must cost nothing.
  An unknown outcome in `most-full` within 3 s of it makes that scene begin its whole duration again. An acknowledged write or a failed read is never excused, and nor is any check of safety.

`TestTheBrakeEndsAStormThatAFrozenMachineBegan` shows a store that never recovers without the brake. `TestTheBrakeChangesNothingForALoadThatKeepsTime`, `TestOnlyOtherWorkMakesAMachineCrowded` and five cases in `jobhistory` hold the limits.
Beside 40 busy loops for a minute on five cores, `bad-disk` braked, and passed. The two excuses were not seen at work on real processes.

## What it does not cure

A fleet whose machine is too small even for the first attempts. On one core, `bad-disk` crawled with and without the brake. After one minute of busy loops on three cores, it recovered without the brake too, so a wrong guess of ours was that any dip starts the storm.
`cell-chaos` with the race detector needs six cores. On five, with the first version of the brake, it made progress but had not ended after nine minutes. So the brake's gain is shown only on a model of a store, and the runner must still leave room ([5800](5800-tests-starved-on-a-slow-host.md)).

Nor does it make a cell complete more when it is offered many times its capacity. In `cell-chaos` the cell completed almost nothing for five minutes, and we did not separate the cell's part in that from the machine's.

[3110](3110-a-job-shard-waits-after-a-cold-start.md) saw `cell-jobs` and `task-failover` fail `no_progress` on a loaded machine. The first fits this cause. The second had ranges with no leader after three restarts, which this does not explain, and it did not recur here.
