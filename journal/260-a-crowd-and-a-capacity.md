# A crowd, and a capacity to measure it by

**Problem.** Every target of overload is a share of "its capacity", offered in an open loop. Neither existed. The checkout benchmark
is open only at the door: a cart's order waits for its takes, and a cart that gets half its lines sends releases until they succeed.
At five times capacity, what it offers would depend on what is refused. And no cell on one machine had a CPU of its own.

All figures are from a 32-core virtual machine whose other 20 cores were heavily loaded. Treat them as noisy.

## The load

| Option | |
| --- | --- |
| Teach the benchmark to vary its rate | Offered load still follows from answers, and its retries would count as latency. |
| A new generator, with the same mix and no dependence between requests | Chosen: package `crowd`. It needs books of its own. |

The books matter more here than anywhere: shedding makes millions of refusals, and each is a promise that the write never appears.
The crowd keeps a byte for each order and four counters for each item, and reads every one back.

A rude client could have been the Go client with its manners switched off. That would put a switch in the shipped client, and would
still share its pauses and its route cache. So `crowd/rude` speaks the wire format itself.

## The CPU

Affinity needs no root, and a cgroup quota would add pauses of its own, up to a period long. A child inherits its parent thread's
affinity, so a node is confined from its first instruction.

## The capacity

Three nodes on three cores, with no admission:

| Offered, writes/s | Completed | p99, ms | Cores busy |
| --- | --- | --- | --- |
| 6,000 | 5,819 | 12 | 86% |
| 15,360 | 15,215 | 17 | 84% |
| 31,086 | 31,151 | 57 | 91% |
| 37,078 | 37,440 | 82 | 93% |
| 74,625 | 45,169 | 1,016 | |

**A wrong guess.** We first showed that the search was honest by demanding 85% busy cores at its top. The first row passes that, at a
sixth of the capacity. The check is now the capacity as a share of the most that was completed however late. It has since caught the
search itself, which had stepped down too far after one failure and reported 23,095 beside 42,712.

**It is circular, a little.** The search runs with admission on, and a bad admission lowers what it finds. The first one did: 33,040
against 37,440. `--capacity` takes a figure from elsewhere, such as a build without it.

**It is young.** The search takes 40 s on an empty store. In one run, with 2 cores to a cell, it found 14,209; a minute later
compaction had a third of a node's CPU, and the cells served under half of that, with seeds to bear too. That errs toward hard targets.
`stampede` reports how much was served before its fault, so that such a run can be told from a cascade.

## The generator

At first every answer took one lock for its group. When the store became three times as fast, the generator was on time for 3.5% of
970,000 requests a second, on 9 cores, and said so. With a tally at each of its servers it sent 700,000 on about 4 cores' worth. One
cell now gets at most 3 cores, so that there is always several times as much for the load.
