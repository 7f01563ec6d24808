# Keeping the neighbors

**Problem.** With a region lost, cells kept 92% of their own traffic and then 68%, and nothing recovered while the load was on. With one
cell lost they kept 91.6%. Bystanders of a greedy table kept 62%. [264](264-what-the-overload-drills-found.md) blamed the valve for being
each node's own. That was the least of it.

We printed each second's share and p99 for every cell, beside each node's window, batch times, refusals and questions, and took profiles
at the bad seconds. Six cells had one core each, with their disks in memory. The machine's other 20 cores were overloaded, which changed
the speed of ours by nearly a factor of two. Each figure is from one run.

| What we saw | Why | Now |
| --- | --- | --- |
| 1,000 route lookups a second at each node, after a promotion. | A range that is slow for 60 ms makes every client ask who leads it, which makes it slower. | A replica holds the question until it has news: about 100. |
| Own traffic refused at its usual rate, with batches of 64 that took 70 ms. | Late batches shrank the window, whoever had made them late. | A range may always put 40 ms of its *habit* in a batch. |
| A standing queue served a third of its requests, in batches that were half empty. | Batches were 100 ms apart, and all that was over 20 ms old had been refused. | It keeps what its next batch is sure to take. |
| Two nodes of three led nothing. | A starved node saw its own sync late, called its disk slow, and handed everything over. The steward handed it back. | The limit stretches with the node's own lateness. |
| Every cell dipped at each promotion, even one that adopted nothing. | Creating a range spilled every buffer in the store: 0.28 s of a 3 s profile, and then the compactions. | Only its own. |
| A dip every 10 s. | Replicas take the same writes, so all three flushed in the same second. | Memtables differ by up to a sixth. |
| Adopted traffic at 4%, while seeds finished in 10 s. | The valve shut at a mean delay of 10 ms, which compactions reach alone. It closed twice as fast as it opened. | 20 ms, and a tenth each way unless own traffic is refused. A seed's floor starts at nothing. |
| One node refused while its peers took 3,000 turns a second. | Their tiny batches were its work too. | Beats carry a mood. Lower classes heed their followers', and a crowded node gathers for 4 ms. |
| A dip to 10% as a region returned. | We think that its standbys' pulls, a MiB each, took every batch. We did not trace it. | Answers halve while the home refuses its own. |

## The habit

| Option | |
| --- | --- |
| A larger least batch | [Tried before](264-what-the-overload-drills-found.md): at 512, p99 under overload was a second. |
| No shrinking while anything is adopted | Does nothing for a compaction or a greedy table. Not built. |
| A floor from what each range was lately served, lost if it asks for twice that | Chosen. One rule covers all three. |

It first counted refusals as demand, so rude retries took it away just when it was needed. It then learned from arrivals, and the first
tenth of a second of a surge became a habit. Its price is that an overload which creeps up has a higher p99 for some seconds.

## Streams no longer yield to adopted traffic

The order was own, adopted, streams. But a stream's work is only put off, and a span cannot move while its stream lags, so an heir with no
room could be kept from the one thing that relieves it. Streams now yield only when the cell refuses its own. Seeds yield to both.

## Getting the spans back

Failback queued behind new standbys, and those were slow because the heirs were full.

1. A span that is going back has room of its own, and calls off a first standby that it will not need. Reading a page is cheap beside
   storing it, so the heir sends at full speed unless it is refusing its own. All was served again after 35 s.
2. The fleet then took too long to settle under load. It had re-seeded eight standbys away from the lost region, and moved them back one at
   a time, 19 s and more each. Homes now do that together.
3. That was still not enough: on an older store they took a minute each, and we stopped a run that had not settled after 145 s. The
   standbys in the returning cells were good all along. One that has not yet been replaced is now kept.
4. Pages had meanwhile been made larger between slow cells. A crowded standby is slow, so it was sent up to eight times
   as much. One run kept 84% and 78%. With pages larger only if they are also rarer, the next kept 89% and 91%. The noise is about as large.

## Two checks, restored

`stampede` had come to stop its load before it waited for the fleet to be whole, and to leave a cell out of the count of lost leases if any
of its spans had moved. Both are as they first were. The first is what found 2 and 3.

## Is the capacity true?

| Probe, for 3 s | Then held for | Completed | p99, ms |
| --- | --- | --- | --- |
| 9,157 | 15 s | 9,139 | 156 |
| 59,921, on two cores | 15 s | 59,045 | 328 |
| 7,045 | 50 s | 7,049 | 119 |

So for `overload` and `midnight`, whose scenes last 10 s, the probe is right about the rate, and it stays. It is too hopeful about p99.
But after a probe of 15,627, cells could not hold two thirds of that two minutes later, with almost nothing adopted. Compaction then had 32%
of their time, against 9% in a younger run. The machine had also become busier, and we could not tell the two apart.

`stampede` lasts minutes, so it now offers the probe's rate for 50 s, and takes what is completed in the last 20, however late. Holding
p99 against it would have given a lower figure, and easier targets. It reports both. In the one run that has used it, they were the same.

## Still wrong

[The figures](5780-measurements-that-newer-ones-replaced.md#overload-and-stampedes) have the misses.

- p99. On so few cores a compaction takes a third of the time, and Go gives the host no priority over it.
- A surge's first second is the worst of it. Its backlog is in the sockets, where no queue sees it.
- Before its failback, a cell that has returned may be given the standby of another's span, which must then be copied again.
- A new leader has no habit.
- Adopted traffic gets less than there is room for, and on one core even the slowest seeds are a burden.
- Standbys that were replaced before a failback take a minute each to move back, under load.
