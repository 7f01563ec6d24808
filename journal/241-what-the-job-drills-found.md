# What the job drills found

All runs shared 20 cores with other work, at load averages of 40 to 400. Times are noisy, and those of checkout mean little.

## In jobs and loans: nothing

We expected the first runs to fail, and they passed. That is a reason to doubt a checker, so each of its checks has a hand-made record
that breaks it, and three bugs are planted in real nodes. Each of those was caught: 12 overlaps, 789 stale writes accepted, and 15 tasks
in the wrong pool.

| Seconds until the last lost task ran again | Each run |
| --- | --- |
| A machine destroyed (`rolling`) | 14.7, 14.0, 13.8, 13.7, 14.4 |
| Its replacements spoiled | 15.1, 13.8, 13.8, 13.7, 15.0 |
| Agents killed, paused and cut off | 13.8, 14.1, 15.4, 13.9, 14.0, 13.9, 13.9 |
| Machines frozen | 14.1, 14.4, 14.4, 13.8, 13.8, 14.2, 14.3 |
| A domain, and then the next scheduler | 17.7, 17.8, 17.8, 18.0, 14.8 |
| A cell cut off, from the failover command | 24.3, 26.2 |
| A cell destroyed, from the failover command | 24.5, 25.8 |

We had guessed 27 s for the domain (*derived*: 13 s, and then a new scheduler's whole wait of 14.2 s). It takes 18 because a scheduler
stores how long each node has been silent. A lost cell has the least to spare: the failover waits 8.8 s, and its heir 14.2 s more.

A zombie outlived its thaw by at most 117, 119 and 185 ms in three runs, and by 728 ms with the whole fleet on two busy cores.

Lending 26 of 114 nodes took 17.2 and 17.5 s, of which 10 were grace, and the return 14.7 and 14.3 s. Each displaced 52 tasks, and all
finished. With a node cut off as it is lent, a small loan took 30 s: it waits for the silence, and then for a spare's grace.

## In streams: a failover just after a move

`cell-jobs/chaos` runs the random faults of `cell-chaos` among jobs and loans. One of four runs of about three minutes failed, with
`not_a_prefix`, in ordinary keys. A span moved into a cell, which was fenced 0.2 s later and died 1.5 s after that. The span's standby
had yet to join its stream, and a newcomer did not hold the watermark back. So the heir had one client's later write, to another span,
without its earlier one. The loss that the failover stated was true; the promise that what is kept is a prefix was not.
The watermark now waits for every span that a failover could promote.
