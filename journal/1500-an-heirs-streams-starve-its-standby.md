# An heir's streams starve the cell that holds its standbys

- Bug: review-1500
- Status: open
- What happened: While a lost cell's shoppers flooded two heirs with slow disks, one of them kept only 25% to 84% of its own traffic, and the new standbys were not seeded within minutes.
- Test: `TestNeighborsKeepTheirTrafficOnStoresLargerThanMemory` in `internal/lab/drill`, marked as expected to fail; it runs with `CELLSTONE_SOAK`
- Found by a random generator: no

## How it showed

Three cells of three nodes hold 256 MiB, which with the standbys' copies is 170 MiB on each node. Each cell serves its own 1,000 writes a second in full. One is killed and failed over, and its shoppers offer a flood.
Each heir must then seed two spans in the other. All runs had two cores, and their files were in memory, so no read waited for a disk.

| Log, MiB/s | `--memory`, MiB | Flood, writes/s | One heir kept | The other | Notes |
| --- | --- | --- | --- | --- | --- |
| 4 | 128 | 16,000 | 65% to 81% in each 10 s | 99% | The cores were full. In an earlier such run, no span of the table was seeded in 200 s. |
| 2 | 128 | 8,000 | 80%, and then 25% to 34% | 99% | After 70 s, the starved cell had copied out 7 MiB of about 85. |
| 2 | 512 | 8,000 | 61% over 40 s | 100% | So it is not for want of memory. |
| 2 | 128 | 8,000 | 55% over 40 s | 100% | With the attempt below. |

With almost no data, and the same disks of 2 MiB/s, the seeds end within 10 s and both heirs keep 97% or more (`TestNeighborsKeepTheirTrafficWhileTheySeedNewStandbys`).
With one heir, which has no standby to seed, it keeps 99%. Disks as slow as these are not realistic. We do not know whether a cell that is bound by faster disks fails in the same way. In one run of the drill with small stores, cells that were bound by their cores kept 99.8%.

## The cause

The trials below bear this out. An heir admits as much of the flood as its own clients can bear, and streams all of it to its standby, with a seed's pages besides.
Nothing tells it to admit less when the standby's cell suffers. That cell writes each byte twice: once in the stream's log, which is never held back, and once in the standby range.
The standby's valve does not go below 1 MiB a second for each range. The starved cell then refuses its own clients, so the seeds that it sends go at their least pace. That leaves the other heir more room for the flood.

## An attempt that failed

We lowered the floor of the standby's valve to 64 KiB a second, and let it close for delay as well as for refusals. The neighbor kept 55%, so the change was dropped.
A likely reason is that a range rests for at most a second after a batch, and a segment can bring it 1 MiB or more, so the lower floor is never reached.

## A second attempt, which was promising and was not kept

An independent review tried three changes, on two cores, with 256 MiB of data, `--memory=256MiB`, disks of 2 MiB/s and a flood of 8,000 writes a second.

- **Small segments.** A standby range's answer says whether the own clients of its nodes suffer. For a second after that, the receiver's `fit` cuts segments at 128 KiB, and not at 4 MiB.
- **Backlog.** An adopted range whose outbox holds over 2 MiB tells its gate that it has heard `Hurt`, which closes the adopted valve.
- **Signal.** The next pull passes that answer on to the home, whose adopted range then does the same.

| Changes | The worse neighbor kept | Of the flood, served | Every span had a standby |
| --- | --- | --- | --- |
| Signal | 48% over 40 s | 11.5% | Not by then |
| Backlog | 39% over 40 s | 13.1% | Not by then |
| Small segments | 99.9% over 40 s, and 87% over 90 s | 2.3% | Not by then |
| Small segments and backlog | 100% over 60 s, and 88% over 130 s | 4.1% | Not by then |
| The same again | 100% over 170 s | 4.2% | After 170 s |

In both runs that began well and then declined, a compiler may have shared the cores, so they settle nothing. The last run had its cores to itself.

The size of a segment is thus the main cause: closing the heir's valve does nothing without it. We did not keep the pair, for three reasons. It passed only one run of two. The heirs served only
about 340 of the lost cell's writes a second, a third of its usual peak. And a backlog also grows behind a dead link, where P15 says that the home goes on serving, so that rule would throttle adopted traffic for nothing.

## What is left to try

Keep the small segments. Close the adopted valve only while the backlog grows and the standby's cell also says that it suffers, and open it as the backlog falls.
Then check that the lost cell's usual peak is served, and that a stream into a cell which is overloaded by its own clients does not fall behind for good.
