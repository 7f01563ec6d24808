# What a quiet node costs

```sh
go test -tags e2e ./cmd/cellstone -run NONE -bench AQuietFleet -benchtime 1x
```

## The problem
1,026 nodes in 27 cells should serve 31,000 writes a second on 40 cores, which is 3.9% of a core each. We meant to leave half of that for the load.
27 idle cells of three used 5.3 cores, and each table with its own spans added 0.85 ([3503](3503-twenty-seven-real-cells.md)).

## What was found, and changed
Waking a sleeping Go process costs far more than what it then does, so we counted wake-ups in execution traces.

| Found | Change |
| --- | --- |
| The runner looked for tasks to evict 20 times a second, on a node that had none. That was a third of the times that our goroutines woke. | It looks once a second until it has a task. |
| Sizes were estimated for every replica every second: 10% of all CPU with seven tables. | A replica that applies nothing is weighed ever less often, down to once in 20 s. |
| Each span repeated its assignment on a timer of its own. | They wake on whole seconds, and share frames and rounds. |
| With a few tables, the actors' own requests made the node count as busy, and the CPU probe took 52 samples a second. | They no longer count. |

No heartbeat, lease or report was slowed, so no stall is longer. These are single runs on four cores of a busy machine, and include the directory's nine nodes. Other changes landed between them.

| Idle fleet, in cores | Before | After | Changes between them |
| --- | --- | --- | --- |
| 3 cells of 12 | 0.84 | 0.58 | All four |
| Its quietest nodes, each | 0.011 | 0.007 | |
| 9 cells of 3 with seven tables, 10 s after the last was made | 1.79 | 1.65, and 1.15 after 25 s | The second and third |

## The wrong guess
We took idling for the problem. In large cells an idle node was already near 2%: an independent run of all 1,026, with TLS, idled on 20 cores. **The target under load is missed by 35 cores:** that run used 75 cores.

Three cells of 12 at 30 writes and 30 reads a second for each node used 2.5 cores before these changes, and **3.4 after them.** In between, placement began to give a cell's homes a range on every copyset, which doubled the ranges that take writes.
That is the likely cause, but we did not test it apart. The profile of the first run was flat:

| | Share of CPU |
| --- | --- |
| Event loops, with their socket calls | 41% |
| Go's scheduler and its monitor thread | 23% |
| Syncs of the log | 12% |
| The CPU probe | 3% |

At that rate nothing is batched, so each write pays for a whole round. A follower of a standby took 20 entries a second and woke 125 times, mostly for the heartbeats that a leader owes every 15 ms after an entry.

| What would help | Why it was not built |
| --- | --- |
| Hold lone requests for a tick | A lone request is meant to go at once. |
| No frequent heartbeats for a standby's entries | It would save about 0.8% of a core a node (derived), and lengthen by 90 ms the stall of writes that wait for the standby. |
| Fewer ranges while the load is low | A surge would then have to move data first. |

On real machines 7 to 9% of one core does not matter. It matters to anybody who tests a large fleet on few machines.
