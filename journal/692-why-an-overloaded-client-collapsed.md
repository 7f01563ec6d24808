# Why an overloaded client collapsed, and what its callers cost

- Date: 2027-01-01. Status: current. It extends [611](611-a-client-that-is-offered-too-much.md).
- Commits: "client: let a range queue's timer have only one firing under way", and "client: count at most six processors in the bounds on the run queue".
  The loser is "client: try a throttle that late answers also tighten". For the measurements, one build chose among them by environment variables.

```sh
cellstone drill blocking-overload --only one-client --cores 3 --capacity 55000 --duration 4s --light-record
NODE_CORES=8-27 CALLER_CORES=28-31 journal/692-measure.sh cell=50000 cell=70000 no-client=150000 no-client=210000 cell=210000
```

## The problem
Entry 611 left three targets missed: a client that is its own limit completed 44% and not 85%, it was normal after 2.8 s and not 1 s, and when the cell was the limit, failures were slow.
We began with the last one, and found something worse. With the cell on 3 cores and the callers on 29, the client completed under 8% of the capacity, while most of its cores were idle.

## Two causes
**A timer started tens of thousands of goroutines.** A goroutine dump of the collapse showed 42,913 of them in `rangeQueue.onTimer`. While one firing waited for a lock, each new call or answer
could set the timer to a time in the past, which fired it again. They all queued for locks that the connection's reader also needs. Now the timer is not set again until its last firing has been handled.

**The bounds on the run queue grew with the processors.** With 29 of them, the client waited for a run queue of 29,696 goroutines, and then allowed 59,392 pending calls. But a growing
backlog needs new stacks, and the Go runtime allocates those under one lock. The process grew by 300 to 600 MB a second, often on only 2 to 5 cores, and passed 100,000 pending calls. The bounds now count at most six processors.
Envoy's circuit breakers likewise limit pending requests to a number that does not depend on the processors.

These figures are *measured* on quiet machines, with the first command above. The last two rows took turns on one machine, with a profiler running, and the others on another.

| Option | Share of 55,000 writes/s completed | p99 of failures, ms | Until normal, s |
| --- | --- | --- | --- |
| Before | 7.6%; 1.8%; 5.7% | 3,539; 3,670; 3,408 | 5.5; 2.4; 4.4 |
| Late answers also tighten the throttle | 2.1%; 8.8%; 13.3% | 3,670; 5,767; 3,408 | 3.4; 6.5; 5.1 |
| The timer alone is fixed | 44.6%; two runs did not end within 30 s | 2,884 | 0.3 |
| **The timer is fixed, and at most six processors count** | 150%; 130%; 105% | 1,114; 1,049; 1,311 | 0.5; 0.5; 0.8 |

So this case now meets the targets for completion and recovery. **Failures are still not prompt.** The load generator sent only 38 to 57% of its load on time, and a call is timed from when it was due.
Most of the backlog builds in the first second, while the process takes new memory. With 21 cores of a busy machine and a capacity of 70,000, the p99 of failures was 221 and 279 ms, against 1,180 ms without the second change.

The throttle that follows late answers did not help in the drill's other scenario either, where nothing collapsed: its failures took 557 to 623 ms, against 295 to 426 ms. It could also starve a client that shares a range with bulk callers.

The second change has a price. Callers on 12 cores that were offered 360,000 writes a second completed 46,002, 66,905 and 75,424 with it, and 80,768, 78,278 and 75,353 without it. We accept that, because
neither meets the target there, and the collapse was far worse. It gave no errors in two kills and two pauses of a leader at 60,000 writes a second.

## When the client's process is the limit
`BenchmarkCallers` runs the drill's callers with no client at all: each request starts a goroutine, makes an ID and two contexts, and waits 25 ms between its attempts. No client can refuse a request for less.
Each figure is *measured* in one run, on cores that nothing else used, of a machine whose other cores were busy.

| Callers on 4 cores | Writes/s offered, with as many reads | CPU for each request | Cores used | Result |
| --- | --- | --- | --- | --- |
| A real client and cell | 50,000 | 23 µs | 2.3 | All completed, with a p99 of 11 ms. |
| The same | 70,000 | 18 µs | 2.5 | All completed, with a p99 of 164 ms. |
| No client | 150,000 | 9.3 µs | 2.8 | The callers keep up. |
| No client | 210,000 | 15.6 µs | 3.7 | **The callers end only 56% of the requests**, and are 1.1 s late. |
| A real client and cell | 210,000 | 21 µs | 3.7 | 57,702 writes/s completed, 2.5 s late. |

With more cores, a request with no client cost 7.6 to 9.5 µs, and one with a client 19 to 21 µs. So the callers' own work for a refused request is over a third of the cost of a served one. If serving some
rate fills the processors, then merely refusing three times that rate fills them too. To complete 85%, a refusal would have to cost under 7% of a success (*derived*: 0.85 + 2.15 × 0.07 = 1).

**The miss is therefore inherent when the callers' processors are the limit.** The generator falls behind with no client at all, so no client can make those failures prompt, or spare the process that backlog afterwards.
A server has to limit the requests that it accepts, as [the docs](../docs/applications/client.md) say.

This does not excuse the case of entry 611, which offered 360,000 writes a second to 12 cores. With no client, the callers keep up there on 5.6 cores, so a better client could do more than the 38 to 63% of 120,000 that ours completes.
We have not established why a request costs 20 µs there although most are refused.
