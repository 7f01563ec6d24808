# The festival to scale

> **Superseded** as a measurement by [7052](7052-the-festival-to-scale-with-1000-tables.md).

## The question for separate machines, written before the run
`drill festival` passes with 15 nodes. A node with the festival's share of the load takes 6.6% of a core, so 1,026 nodes need about 68 cores, and one machine of 32 cannot hold them.
Does a fleet of 27 cells of 38 come up from one description, does it live through the same story at 31,000 writes/s, and how many cores does it use?

## The drill
Its scenes are those of other drills, but the jobs and the loan last through all of them, and machines die in other cells during each. Separate scenes, and not one long one,
give each fault its own row of stalls. Its first two versions failed, at seed 2694051185, and both times the drill asked for something that the fleet does not promise.

| The scene `lost-cell` demanded | What happened | Now |
| --- | --- | --- |
| A new job, while one of another cell's three nodes is dead | That is a dead domain. Such a cell places no new ranges, so the promoted spans got no standby, and jobs were refused until the machine was back. | In cells with one storage node a domain, only batch machines die in this scene. Larger cells lose any machine. **The limit itself stands.** |
| That a batch job runs while the cell is lost | The loan had replaced its lost nodes with all the batch nodes that were left, and the job rightly queued. | A checkout job must run at once. The batch job must be accepted at once, and run when the cell is back. |

## The first try at 1,026 nodes
At `8076de27`, on 18 virtual machines of 8 cores, with 57 nodes on each, the fleet came up in 100 s. Idle, it used 20 cores. At 31,000 writes/s it used 75, the machines were 75% busy, p50 was 14 ms, and no call failed.

Then our own script scraped `/metrics` on 114 nodes at once, each of which asks every cell. Twice in two tries, that began a storm of TLS handshakes, which took 27 to 43% of the CPU for 25 to 40 s.
Leases lapsed, ranges stalled for 24 and 32 s, and a loan was refused. No answer was wrong. Half of the dials were the calls inside a cell, which use HTTP/1, so that a call which times out closes its connection.
Most others were for streams and their detours. The handshakes cost a node only about 4% of a core, so this needs machines that are nearly full. HTTP/2 between nodes should end it, and is not tried.
The next try has 30 machines, and scrapes `/metrics/node`, as the manual says.

## The whole story at 1,026 nodes
At `e0c2434d`, on 30 such machines, some with older processors, the fleet came up in 92 s. `drill festival` starts its own fleet on one machine, so here a schedule of faults told the story, once.
The load was `bench checkout --mode blocking --rate 31000`, with 300,000 items and then 100,000, beside `drill record --light`. A batch job had a sleeping task on each of the 324 batch nodes, so the drill's checks of tasks were not made.

| Event | Result |
| --- | --- |
| 231 nodes are lent, and returned at the end | 2.9 s, and 7.4 s |
| Seven nodes die, one by one; two nodes of a cell pause for 4 s; a machine with a domain of each of nine cells is cut off for 20 s | Over those 165 s, all 31,000 writes/s completed, with p50 38 ms and p99 184 ms. The longest stall was 0.9 s, and 13 requests failed after their retry. The books balanced. |
| Within that time, a link between regions is capped at 5 Mbit/s for 30 s | Lag reached 38 s. No call failed meanwhile. |
| A cell is killed and failed over | The command took 14.9 s, after a first attempt that got no answer, and the cell's keys stalled for 17.4 s. It dropped 35 acknowledged orders, about 0.1 s of that cell's, and had stated 9.5 s. So that load's books did not balance. |
| The recorded clients, throughout | Every check passed. |

**The nodes used 113 cores, and the target of 40 is missed.** That includes the recorder's 19 statuses of the whole fleet a second. The 75 of the first try were without it, and on faster processors.
The round trip was 5.5 ms between nodes' machines (p99 31 ms), and 19 ms from the load's machine (p99 60 ms), so about half of the latency is the network's.
