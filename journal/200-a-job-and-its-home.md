# A job and its home

The directory gives each job a home, and each cell schedules for itself. But a job may ask for a region, or be larger than a
cell, and a fault in one cell must not stop another's work. A name hashes to a home that may be anywhere. So who runs the tasks?

| Option | If the home dies | Cost |
| --- | --- | --- |
| The home runs them all | Its jobs stop. | No regions, no large jobs, and "no room" beside an empty cell. |
| The submitter picks a span by region | Its jobs stop. | Nothing makes a name unique, and finding a job asks every cell. |
| The home leases tasks to other cells, as if to large nodes | **Its tasks stop in every cell,** within 20 s (derived). A service that was spread for safety has one point of failure. | No hand-off to get wrong. |
| Fixed shares, cut at submission | Only its own share stops. | A share cannot follow room, and a loan makes room hours later. |
| Tasks move between cells, one owner at a time | Only its own tasks stop. | A hand-off that must survive a failover at either end. |

We chose the last. The home stays the one place that decides about the job: its spec, its count, and how far an update has come.

## The hand-off
We first sketched channels with sequence numbers between each pair of cells. What we built has none. Both sides keep a record of
the task, with its owner and a count of hops, and the record with more hops wins, as records of the fleet's map do. Parcels can then be
lost, repeated and reordered. Only queued or ended tasks move, so no lease ever crosses between cells.

Streams drop their tails, so a parcel is sent only once the sender's standby has it, and acknowledged only once the receiver's has.
Without that, three of eight random histories went wrong.

Tasks go only from the home and back to it. Passing them straight on would save a hop, but the home would not know whom to tell of a stop.

## What we got wrong
- **A dead neighbor stranded tasks.** A task was marked as passed on, the standby never confirmed, and the task waited for it while
  its own cell stood idle. Cells now pass nothing without recent word from both standbys, and take back what was never sent.
  That is why an idle cell still asks every other for room once a second.
- **Taking back was unsafe.** The standby may have the passing and not the taking back. Once promoted, it sent the task on at once,
  while the old home still ran it. Sixty random histories passed, and 3 of 400 did not. An heir now sends no task until the old leases are over.
- **Updates were to be paced by each cell.** With three copies in three cells, "one at a time" is all at once. The home now moves one frontier.

## What is left
A task that ends in another cell is counted at home only when both standbys are up. And a planned move restarts a span's tasks, since
their leases are the old cell's. The old home says when they have exited, so in the stories the gap is 0.1 to 0.2 s, against 14.2 s without.
Letting them run on would need a lease to change cells.

## Dockets
A scan and a transaction stay within a tag, so a cell cannot list a span's jobs unless it knows the tags. There are 256, chosen to lie
evenly. 27 cells with six standbys each have 162 spans (derived), so nearly every span has one. A new leader pays three commands for each.
Leases are in the same rows as the tasks. Keeping them in the cell group would have made each completion two writes in two ranges.

We thought of making the table at the first submission, which would have left every existing drill as it was. Then the first job would
need the directory. The price is idle work: the default local fleet used 0.43 cores against 0.25 with jobs turned off, in single runs
of 20 s on a crowded machine.
