# Many cells on one machine

## How far it goes

One run of each, on 32 cores that were shared with other heavy work. Memory and cores are taken just after `dev up`.

| Cells | Processes | `dev up` | CPU to start | Cores, idle | Memory |
| --- | --- | --- | --- | --- | --- |
| 3 of 8 | 27 | 3.3 s | | | |
| 27 of 3 | 84 | 5.2 s | | 1.6 | 0.9 GB |
| 3 of 38 | 117 | 4.9 s | 31 s | 1.2 | 1.0 GB |
| 9 of 38 | 345 | 8.7 s | 103 s | 3.0 | 3.0 GB |
| 27 of 38, held to 16 cores | 1,029 | **not up after 75 s** | over 1,100 s | | |

The smaller rows grow in a straight line, which puts 27 cells of 38 at 310 s of CPU, 9 cores and 9 GB (*derived*). The real
attempt used more than three times that CPU and did not finish: every node joined, and then stewards kept losing their cell
groups once the default table had been asked for. We think that it ran out of processor and that elections then fed on
themselves, but did not show it. That size is untested on a machine that has the room.

The 27 cells of 3 also took 3,000 checkout writes a second for 22 s over 80 ms links, while two nodes and one of the directory's
were killed, another was paused and a 28th cell was added. Nothing was refused or unknown, and the books balanced. The
longest stall was 785 ms and p99 was 56 ms, at a load average near 200.

## Founding

`fleet.json` lists the cells that have yet to be founded, and a cell leaves the list for good. A cell that is wiped whole
therefore stays unfounded, and `dev up` fails, where the alternative is an empty cell that answers to the old name.

## Starting again took 12 s

A new steward takes every node to have just faltered, and gives none any leaders for 10 s. After a crash of the last steward
that is what we want. After `dev down` it only left the leaders wherever they fell.

Having `dev up` wait for less would have hidden it, and a real cell that regains power has the same wait. So the steward now
skips it while all the nodes are under 10 s old and began within 2.5 s of each other. It reads that from the map and keeps no
state, because evening the leaders out may well move the steward too. Two runs each: 12.3 and 12.3 s before, 0.57 and 0.58 s after.
