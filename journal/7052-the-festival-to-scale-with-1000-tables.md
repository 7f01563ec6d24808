# The festival to scale, with 1,000 tables

## The question, written before any machine was borrowed
No table beyond the 11th has been made in 27 real cells, because one machine runs out of cores ([4452](4452-the-targets-for-full-size.md#the-12th-table-in-27-cells)). And 1,026 nodes last ran before keepers, shared tables' later changes and the admission of cells ([4082](4082-the-festival-to-scale.md)).

Does that fleet still come up, does it take 1,000 tables under load, does it then live through the festival's story, and how many cores does it use?
It filled three quarters of 18 machines of 8 cores, which was too full to be stable, so we take 24, and one for the load.

## The method
The code was `188b6a66`. Each cell had 26 storage nodes and 12 batch nodes, with TLS, and the regions were 80 ms apart. Each machine ran 42 to 45 nodes, with `GOMAXPROCS=2` and `--memory=512MiB`, and was a rack of each of its region's cells.
`drill festival` starts its own fleet on one machine, so a schedule of faults told its story, and the drill's checks of tasks were not made. Every figure is *measured*, in one run, and the runs followed one another on one fleet.

```sh
CELLS=9 NODES=26 BATCH=12 scripts/festival prepare FOLDER east=HOST,... west=HOST,... north=HOST,...
scripts/festival sell FOLDER RESULTS 1 1 31000 --mode blocking --items 100000 --duration 130s
```

**The machines were too full after all.** Under load their network and their runtime took about 1.5 cores each, their hosts withheld up to 42% of a server's time, and about a sixth was idle.
One machine was also too little for the load, which ran late in most runs. So read no latency here as the product's.

## The answer
It came up in 88 s, and took 1,000 shared tables. **It idles on 29 cores and serves 31,000 writes/s on 96, so the target of 40 is missed by 56.** These were other processors than 4082's, so we cannot tell whether the code has become dearer.

| Run, at 31,000 writes/s | For | Nodes' cores | Errors | Longest stall | Load late (p99) | Answers |
| --- | --- | --- | --- | --- | --- | --- |
| No fault. The nodes were profiled for 10 s. | 30 s | 96 | 0 | 0.4 s | 76 ms | Right |
| Tables are created | 75 s | 107 | 0.4% | 4.4 s | 1.1 s | Right |
| **The story, with recorded clients** | 150 s | 110 | **Only a quarter of the rate was served** | 68 s | 115 s | The record passed. The books could not be checked. |
| No fault, with recorded clients from 18 s on | 50 s | 112 | None for 22 s, and then 12% | 19 s | 11 s | Right, and the record passed. |
| The story without them, up to the lost cell | 130 s | 101 | 0.06% | 1.6 s | 10 s | Right |
| The lost cell, without them | 55 s | 100 | 4% | 50 s | 11 s | At most 11 orders were dropped, as a failover may. |

*Errors* are a share of the writes and reads offered.

### Tables
| What | Result |
| --- | --- |
| The first shared table, which lays out its group's 162 spans | 32 s. Nearly all of that run's errors came then, so **it does disturb other tables** on full machines. |
| Further ones, 32 at once | 368 of 877 commands failed. Most got no answer within the 3 s of a call to the directory, which we take to be its queue: it stores one change at a time, across regions. |
| Those again and the rest, 8 at once | 470 in 49 s, with a median of 0.4 s and no failure. The fleet then had 1,001 tables. |
| One key in each of 999, read after the failover | All right. They had the same name, and so shared one span. |
| Tables with their own spans, afterwards, with no load | 20 and 23 s. We stopped during the third, when the nodes used about 90 cores and streams were 29 s behind. **So the default of 16 such tables is still not shown in 27 cells.** |

### The story
1,257 sleeping tasks ran throughout. 231 nodes were lent in 1.6 s, and were back at the end.

**The first telling failed.** The fleet collapsed 5 s in, before any fault, and recovered by itself once the load had ended. Most refusals were for lapsed leases.
The fourth run shows that the recorder sets it off. It asks many nodes for the whole fleet's status, and calls their gateways, and each such node then dials many cells. TLS handshakes took 15% of the nodes' CPU, and the machines had less than that to spare.
That is the storm of 4082, which is not fixed. A node lets the handshakes that it accepts take a third of a core, which protects nothing where 43 nodes share eight. A node with its own machine should fare better.

We then told it again without the recorder, which is an easier test. Nine nodes died, and then nine more while two of another cell paused for 4 s. A machine was cut off for 20 s, and a link was capped at 5 Mbit/s for 30 s.
No range changed its replicas, and 978,000 orders were read back with the books balanced. Four fifths of the errors were the client's own throttle, or its lack of CPU.

Last, a cell and eight other nodes were killed. The failover was asked for at once, and promoted the standbys 19 s after the kill. It stated a possible loss of 18.8 s, and the orders that it dropped are about 0.04 s of that cell's.
Five of the cell's nine ranges served again within 21 s, and the last after 50 s. Errors went on to the end of the run, so **this run does not show that the neighbors were spared.** A checkout job ran meanwhile.

## What remains
- Keep one connection between two nodes for all calls, and play the story with the recorder again.
- Find why a table with its own spans takes 20 s and so much CPU in cells of 26. It took 2 s in the simulation of cells of 3.
- Let the directory store several new tables in one change.
