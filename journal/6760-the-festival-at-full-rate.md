# The festival at full rate

## The question, written before any machine was borrowed
`scripts/festival` played three cells of 30, with TLS and streams but no delay, on 24 of one machine's 32 cores. The load had the other 8. The nodes were `46fc7872`.

| Offered for 20 s | Completed | Nodes' cores | Load's cores | p50, p99 (ms) | The load was late by (p99) |
| --- | --- | --- | --- | --- | --- |
| 150,000 | 125,000 | 22.2 | 6.4 | 158, 5,440 | 2.4 s |
| 300,000 | 192,000 | 22.5 | 7.2 | 213, 4,915 | 2.3 s |
| 600,000 | 206,000 | 22.1 | 7.3 | 151, 5,308 | 2.9 s |

Every answer was right. Both the nodes and the load had filled their cores, so that machine cannot say what gives way.

So: with cores to spare for both, what rate does the merged code hold, at what cost, and what breaks first on the way to 1,200,000 writes/s?
In [4081](4081-the-festival-on-separate-machines.md), ten machines a cell did no better than six, and nine for the load ran late. So we take six machines of 8 cores for each cell, and twelve for the load.
