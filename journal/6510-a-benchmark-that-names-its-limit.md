# A benchmark that names its limit

## The problem

An independent study of three nodes found that nearly all refusals at high rates came from the load's own client, and never reached a node. `bench checkout` showed them all as `refused/overloaded`.
It also could not use a caller's own ids without blocking calls, which cost the load twice the CPU, and it said nothing of the time that a virtual machine's host withheld.

## What was chosen

| Need | Chosen | Not chosen |
| --- | --- | --- |
| Who refused | `client.Error.ClientLimit`, counted in `refused_by`. Applications need it too: `client_cpu` calls for more of their own processes, and not for more nodes. | New error codes. Programs test for `overloaded`. |
| Withheld time | Each node adds it to its usage, so it is right on separate machines. The load reads its own. | The load's alone |
| Several processes | `--processes` starts copies of the program, and merges their files. | More clients in one process. They share the collector and the run queue, which are what fill up. |
| A write's stages | `write_stage_seconds`, timed once for each batch | Following sampled requests, as the study did. That needs a field in every request. |

`scripts/checkout-performance` does one run on a fresh fleet. The wait in the caller, and the reply's way back, are in no stage.

## Where a node's time goes

This is a CPU profile of one of three nodes, at 90,000 writes a second with a million items and dated ids, on a busy machine.

| | % of the node |
| --- | --- |
| The event loop, of which evaluation is 14 | 38 |
| Finding the rows to read ahead | 13 |
| Spills, and Pebble's flushes | 18 |
| Decoding | 6.9 |
| Reading each frame a first time, to check and count it | 1.4 |
| Two filters that copied each request | about 2 |
| Encoding answers, with the growth of their frames | 2.1 |

| Change | Its own gain |
| --- | --- |
| A batch remembers eight rows that it has read, so a hot key is read once | Evaluation in the store's `BenchmarkCheckout`: a median of 1,959 ns a write in nine runs before, and 1,850 in six after. The ranges overlap, so it is **not proven**. Three more runs after it had about 2,800, while the host withheld cores. `--hot` was not measured. |
| The filters take pointers, and an answer's frame starts at the size of the last | At most 3% by the profile. **Not proven:** runs of a cell differ by 10%. |
| Decoding once | **Not built.** It could save 1.4% at most. The first reading is what lets a malformed frame run nothing, and a refused command allocate nothing. |

Evaluation has no large copy left. Its time is in cache misses, spread over the view, the write buffers and the row cache.

## What remains

A request and its operation are allocated and zeroed for each command, which is about 3% of a node. Reusing them needs to know when a hand-off's last request has been answered.
`longest_stall_ms` misses a stall at a split, because both sides count as one range for a second or two. Use the timeline's `max_ms`.
