# 431: Timing every request

**The problem.** Operators need a latency histogram and requests by outcome. Until now a node counted nothing for each request, and
writes per core is one of the three things that we measure ourselves by.

| Option | For each request | |
| --- | --- | --- |
| Prometheus's histogram, with the clock read at both ends | Two readings of the clock, and its atomics | Not measured. The steward could not have summed it for the console. |
| Time one request at a time on each connection | Nearly nothing | A stall would count once, however many requests waited in it. That hides what we most care about. |
| Pass the arrival time through the replicas | A wider `Request` | Changes the pure core for the sake of a door. |
| **One small caller for each frame, which holds its arrival time** | Three atomic additions: 21 to 24 ns (`BenchmarkNote`, on a busy machine) | Chosen. |

A frame costs one allocation and one reading of the clock for its reads, the same for its writes, and one reading for each frame of answers.
We did not measure the whole checkout rate before and after: the machine's noise was far larger than this.

The time ends when a turn first answers that connection, so it leaves out the rest of that turn and the socket. It also leaves out the time that a frame waited
to be read. The benchmark's figures, which start when a request was due, are the ones to trust under overload.

Refusals are counted and not timed. They are quick, and would pull the quantiles down just when a node is overloaded.

Each node puts its last two seconds of buckets in its report, and the steward adds them up. So a cell's p99 is that of all its requests, and not
a mean of its nodes'. An idle node's buckets are empty, so it still has nothing to report.
