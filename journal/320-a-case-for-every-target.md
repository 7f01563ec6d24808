# A case for every target

Of the nine targets for speed, one could be measured with a command. The rest each needed a decision about what would
be fair. Every figure here is from a machine with a load average above 100, and shows only that a case runs.

## Closing the loop
"2,000 clients, each with one request at a time" is a closed loop, and the engine was an open one.

| Option | What goes wrong |
| --- | --- |
| A goroutine for each client, walking through a cart | A second copy of the shopper's rules, and of every check. |
| An open loop over 2,000 connections | Nothing holds a client to one request. |
| **The same lanes and shoppers, with a pool of tills that each take one request** | Chosen. The lines of a cart go through different clients, which no store can tell. |

With a depth, the same tills saturate a cell without making it refuse, which the case of 30 nodes needs.

## etcd, used the same way
etcd cannot add, so its clients read, and then compare and swap. The first item has 7% of the lines, and in a closed loop
the clients pile up behind it. With 200 clients and 2,000 items, etcd did 330 writes a second with a p99 of 6.5 s, though
it backed off. With items chosen evenly it did 794, with a p99 of 0.4 s. Our ratio was 20 with the skew, and 8.9 without.
The first is what a user would meet, but it is mostly a figure about conflicts. So the case runs both, and both must pass.

## Preloading
More items would have been free: `--items 20000000` worked already. But Zipf's law reads few of them, and the generator
keeps 32 bytes for each. Preloaded orders follow from their numbers, cost the generator nothing, and are read evenly. The
audit samples them, because reading 30 million from a disk would outlast the run.

The soak preloads orders of 100 bytes, and not 300. At 300 their three copies take 21 GB, and ten minutes at 200,000 writes
a second add 31 GB (*derived*).

## When does a node serve again?
It votes 0.5 s after its restart, and was given a range to lead after 10.8 s, in a cell with almost no data. So the second
figure is mostly the steward's patience. The target is held against the first, and both are printed.

## A quicker search
A search took 3 to 5 minutes. A hold that fails ends when 1% of its writes have been slow, which is soon if the rate is far
too high. So the long holds are those that pass, or nearly do.

| Option | |
| --- | --- |
| Give up on a hold that is on course to fail | It would fail some that could pass. That is hardest on Redis, whose slow writes come in bursts. |
| Steps of 5%, 10% and up to 25%, and then bisect (before) | The small steps stay near a rate that fails late. The large ones need a second full hold. |
| **Even steps of 12%** | Chosen. Exactly one hold passes, and it is within 12% of one that failed, as before. |

A try now also ends when 1% of its reads have been slow. We have not timed the new search on a quiet machine.

## What we got wrong
The case for streams first required a p99 lag under 2 s, so that a stream which falls behind would not look cheap. A new
table's lag is unknown for its first moments, and that alone failed a short run. It now looks at the last tenth.
