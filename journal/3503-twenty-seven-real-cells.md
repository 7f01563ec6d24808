# Twenty-seven real cells: new tables under load, and the cost of idling

`BenchmarkCreatingTablesUnderLoad` starts 27 cells of three nodes and a directory, on one quiet machine with 32 cores. It adds to 400 counters about 2,000 times a second, checks every sum, and creates tables meanwhile.

## Tables with their own spans

These runs used an earlier form of the benchmark, which stopped creating tables after 50 s.

| | `8ccf7e51`, one run | `87664131`, three runs |
| --- | --- | --- |
| Tables created | None. The first command failed, and the benchmark printed nothing more. | 9 or 10 |
| Median time for one | | 4.9 to 6.0 s |
| Failed writes to another table | | 0 of 287,608 |
| Longest write | | 0.17 to 0.27 s |
| Idle cores before | | 5.3 to 5.7 |
| Idle cores afterwards | | 13.1 to 13.4 |

## 1,000 tables: not shown

The one run of the whole benchmark, at `3b42432d`, failed. It was cut off after 280 s, and its last lines were nodes' logs, so neither its error nor how many tables it had made is known.
The machine's cores had waited 2,445 s for their host, against 3 to 21 s in the runs above. That may be the cause, but a fault in the product is not ruled out.
So 1,000 tables have run only in the directory's and the span manager's own benchmarks. The next step is to run this one again with all its output, first with 3 cells.

## What idling costs

An independent review had measured 5 to 6 idle cores at this size, so that has not improved. Each table with its own spans adds about 0.85 cores, which is 0.03 for each cell. A shared table adds no range and no task.

We had guessed that span managers and leases were much of the cost. A profile of nine idle cells with two tables, on a busy machine, says otherwise:

| | Share of CPU |
| --- | --- |
| The nodes' event loops | 29% |
| Go's scheduler | 24% |
| Connections between actors, at both ends | 13% |
| The actors' scheduler | 7% |
| Estimating the sizes of ranges | 6% |
| Jobs | 5% |
| Span managers | 3% |
| Streams | 3% |
| Nodes' leases | 2% |
| The directory | 1% |

Some of the first two rows is caused by the actors' calls, and the profile cannot say how much. Nothing here was changed for it.
