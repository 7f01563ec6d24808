# What a power cut costs

After [3000](3000-what-has-lost-its-memory-waits.md), a cell that loses power waits for the directory and its standbys before it serves. The aim was that, on healthy links, writes come back at most a second
later than at commit `4cc6361b`, with no operator. They come back about 0.2 s later, which is two round trips between regions.

## In the simulation

The figures are the seconds from power on until every span has taken a write, as the median and the worst of 16 seeds. There are three cells of three nodes, 80 ms apart there and back.
Each cut lasts 20 s. Cuts of 1 s gave the same medians to within 0.1 s, and no worse maximum.

    go test ./internal/lab/sim -v -run SoonAfterAPowerCut -seeds 16

| Power is cut to | `4cc6361b` | First version (8 seeds) | Now |
| --- | --- | --- | --- |
| One rack | 0.02, 0.02 | 0.02, 0.02 | 0.02, 0.02 |
| Two racks | 0.17, 0.24 | 1.19, 1.38 | 0.34, 0.90 |
| A cell | 0.16, 0.18 | 0.36, 0.78 | 0.33, 0.74 |
| A region | 0.16, 0.18 | 0.38, 0.84 | 0.32, 0.34 |
| Everything | 0.16, 0.24 | 1.14, 1.28 | 0.42, 0.80 |
| A cell, while the directory is down | 0.16, 0.22 | 0.90, 0.92 | 0.37, 0.74 |

The design's estimate, from one seed and one span, had been 0.37 to 0.85 s. Watching every span over several seeds showed that the first version missed the aim. Each cause was a pause that suits a healthy fleet:

| Change | Its gain alone, in the median |
| --- | --- |
| A cold replica raises its term only past a witness that may lead. | Two racks: 1.14 to 0.44 s |
| A standby compares all its ranges at once, and again as soon as a home says that it has not. | Everything: 1.23 to 0.42 s |
| A home asks a standby that was cold for its lease again after 100 ms, and not after a second. | Directory down: 1.29 to 0.37 s. The slow spans were those of the *other* cells, whose leases had run out. |
| A cold range asks for its role when it elects a leader. | One range that restarts whole: from up to 5 s to 0.32 s |
| A cold span manager repeats its report after 100 ms. | None that we could measure. We had guessed that it was the cause for "everything". It stays, because a cell that reports just before the last one would otherwise wait a second. |

Our first version of the third change counted cold answers, and stopped hurrying after five. One seed in eight still took 1.28 s: the petitions that had piled up during the outage were all answered cold at once, and used up the count. It now goes by time.

## With real processes

Three cells of three nodes and a directory of nine ran on four cores of a machine that was busy with other work, with no delay between regions. The nodes were killed for 2 s.
The figures are the seconds from `cellstone dev restart` until every span had taken a put through JSON, as the median and the worst of five. They include the start of the processes.

| Killed | `4cc6361b` | Now |
| --- | --- | --- |
| Two racks | 0.63, 0.81 | 0.67, 1.11 |
| A cell | 0.54, 0.84 | 0.61, 0.72 |
| A region | 0.77, 0.92 | 0.66, 0.71 |
| Everything | 1.04, 1.30 | 1.17, 1.31 |

The differences are within the noise of that machine. Throughput was not measured.
