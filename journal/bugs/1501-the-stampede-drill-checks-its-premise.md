# The stampede drill did not check its premise, and no test could fail for P13, P16 or P17

- Bug: load-stampede
- Status: partly fixed
- What happened: The drill passed while a neighbor kept 78% of its traffic, and it never checked that the neighbors' own peak fitted. The drill is fixed; what is left in the product is review-1500.
- Test: `TestANeighborKeepsItsTrafficUnderALostCellsFlood` in `internal/lab/drill`
- Found by a random generator: no

## The cause

The drill took a cell's capacity from 3 s on a young store, and assumed that two thirds of it would fit for minutes. An independent review found neighbors that refused 8% of their writes before the fault.
We could not repeat that measurement at full size, for want of cores. On two shared cores the search erred the other way: it gave 64 writes a second for cells that had completed 1,000, so that the drill overloaded nothing. Either way, it passed.

The drill was not all of it. With a peak that fits, a neighbor can still be starved: see [1500](1500-an-heirs-streams-starve-its-standby.md).

## The fix

- The drill holds its peak for the scene's whole duration, and each cell must serve 98% of it. If not, the peak is lowered by a quarter. After four tries the drill fails with `premise_unmet`.
- The overload comes from the lost cell, whose shoppers ask each heir for a whole capacity until every span has a standby. Before, they asked for three quarters of one capacity in all. The report says how much found no room.
- A neighbor that keeps less than 90% fails the drill with `neighbor_starved`. The target of 95% is still reported.
- The 30 s in which the lost cell's traffic should be served in full now count from the flood's end, since a flood cannot be served in full. The fleet must then settle under the peak, as before.

`TestAStampedePasses` shares its machine and overloads nothing, so it sets `NoOverload` and judges no share, as before. The script that showed this bug is removed: given a capacity that its cores lack, the drill now lowers the peak or fails.
On two cores we saw it lower the peak, and fail with `neighbor_starved`. **It has not been run at full size since this change.** These runs had four cells:

- The script's own case, `--capacity 12000` on four shared cores, with `--duration 10s`, passed. The peak of 8,000 fitted, 77% of the flood found no room, and the worst neighbor kept 99.8%.
  Every span had a standby 65 s after the promotion, under the flood. The generator sent only 81% of the load on time.
- With a core for each cell, the search gave 10,608, and the peak of 7,072 fitted at once. So the search does not always overestimate. Every span got a standby under the flood, but 170 s after the
  dark rack the fleet had not settled: a span was still being seeded in another cell. Our time limit then ended the run, before it printed its figures. We did not trace that.

## The tests

A new disk fault limits the bytes a second that a node can sync. It gives a cell a small capacity that does not depend on the machine. Each test ran on two cores, and so did its planted bug, which runs only with `CELLSTONE_SOAK`.

| Promise | Test | Honest | Planted bug | With it |
| --- | --- | --- | --- | --- |
| P16 | `TestANeighborKeepsItsTrafficUnderALostCellsFlood` | Kept 99%, while over 80% of the flood found no room | `no-admission` | Kept 1% |
| P13 | `TestALostTaskRunsAgainWithin30Seconds` | 15 s | `late-rerun` | 42 s |
| P17 | `TestAFailureStallsNoRangeForLongerThanPromised` | At most 71 ms | `late-election` | 1.4 s or more in every round |

We first put those slow disks under the drill itself. Its 29 processes and its rude clients filled both cores, so it showed nothing, and we took that option out.

## The cost

CI takes about 100 s longer, because the tests of P16 and P17 run alone. Each scene of the drill takes at least 20 s longer.

## Review

An independent review compared the drill with the old one, line by line. It was less strict in three ways, which are now put right.

- The old drill timed the lost cell's traffic from the promotion, while the heirs' valves opened and the seeds ran. The new one timed it only after both were over.
  It now also has the old 30 s, from the promotion until the heirs serve as much of the flood as the lost cell's peak was.
- A peak of two thirds that did not fit was a missed target, and had become none. A lowered peak is a missed target again.
- A lowered peak also lightened the scene `region`, which has no flood. The lost cells' shoppers now ask for all that was taken off, until the region returns.

The drill also still passed when its search gave a capacity so low that the flood overloaded nothing. That now fails with `premise_unmet`, unless the capacity was given.
`NoOverload` loosens nothing: the old `TestAStampedePasses` judged no share either, and no flag sets it. Of these changes, only what that test reaches has been run, and it lowers no peak and searches for no capacity.

The test of P17 subtracted the bystanders' stall, so a bug that stalled every range alike could never fail it. It now excuses nothing if every round is late. It still allows one late round of three, as docs/promises/README.md says.

The three tests were run with `CELLSTONE_RACE_NODES`, on two to four cores that were mostly shared with other drills. None failed. In CI, those of P16 and P17 have the machine to themselves.

| Promise | Runs | Worst result | Limit |
| --- | --- | --- | --- |
| P13 | 6 | 15.5 s | 30 s |
| P16 | 4 | 98.8% | 90% |
| P17 | 6 | 102 ms for a dark domain, and 64 ms for a kill, with nothing subtracted | 300 ms and 150 ms |

The test of review-1500 asked for `--memory=128MiB`, which a node has since come to refuse. With 256 MiB, and twice the data, it shows the bug: a neighbor kept 34%.

## Review of those changes

Another independent review compared the tightened drill with the one at 9fe74d7, line by line. **It is stricter in what P16 promises, but it is not as strict in every respect.**

The three repairs do what is said above. Every figure and check of the old drill is still there. The heirs are offered at least as much in all, in both scenes, however far the peak was lowered.
A lowered peak is not among the known misses, so it is reported as a new one. The old drill could not fail for a starved neighbor, and this one does. The test of P17 fails in every case in which it failed before.
Two runs of the scene `cell` on three cores, with `--capacity 9000`, lowered the peak once and twice, and passed. The generator could not keep up in either. The scene `region` with a lowered peak, and the search's `premise_unmet`, have still not been run.

These things were still looser. The next section closes all three.

- **The fleet has longer to settle.** The old drill gave it one `--patience` for its seeds and all else. The new one gives one for the seeds, under the flood, and another for the rest.
- **A lowered peak lightens the recovery.** The fleet settles, and a region returns, under the lowered peak. The old drill failed if they could not under two thirds of the capacity.
  The new one then only misses a target, which fails it only with `--enforce-targets`.
- **The 30 s from the promotion count all the heirs together.** One heir could serve the lost cell's whole peak while another served none of its part. That would show only after the flood.

## The three gaps, closed

- **One patience.** The drill fails with `no_progress` if the wait for the seeds and the wait to settle together take longer than `--patience`. The seeds run under the flood, so this asks more than the old drill did.
- **Recovery under the planned peak.** When the flood ends, every cell's shoppers go back to the whole planned peak, and the fleet must settle under it. A lost region's shoppers make up for a lowered peak until the region has returned,
  so the fleet is offered no less in all. Then every cell gets the planned peak, for the last figure and the last wait to settle. The neighbors' own peak stays lowered while their 90% is judged, because P16 assumes that it fits.
- **Each heir is counted.** The lost cell's answers are tallied by the heir of their key. Within the 30 s, each heir must serve its part of the lost cell's planned peak, and not of a lowered one.
  The load is unchanged. `TestOneHeirCannotServeThePeakForAnother` checks the rule.

`TestAStampedePasses` lowers no peak and enforces no target, so only the first change can fail it. It passed on two busy cores, and its whole scene `cell` took 81 s, where the patience is 5 minutes.
The scene `region` passed with four cells on three cores, `--capacity 12000` and a peak that was lowered once. The generator sent only 22% of that load on time, so the run shows no more than that the new steps work.
The drill has still not been run at full size.

## Review of the three gaps

A third independent review read the drill beside the one at 9fe74d7. **The first three repairs and the three closed gaps all do what is said above.** Every figure and check of the old drill is still there, with the same limits.
The seeds and the settling share one patience. Both scenes end with a wait to settle under the planned peak. Each heir's part is taken from the traffic before the fault, and scaled to the planned peak.
The two new figures among the known misses take the place of one that was already there, and that list excuses no check. Only `TestAStampedePasses` sets `NoOverload`.

It found two more differences.

- **Lost tasks had longer to run again.** The wait for them had moved behind the wait for the seeds, so the drill failed for a missing rerun up to one patience later than the old one, and only once the flood had ended.
  The figure and its target of 30 s were not affected. The wait is now back in its old place, before the seeds, and so is under the flood.
- **A single heir can be offered less than before.** With the peak lowered twice or three times, it gets 1.38 or 1.28 of its capacity in all, where the old drill gave 1.42. Two heirs or more always get more than they did.
  It is still overloaded, and the lowered peak is a missed target, so we left this. It corrects "at least as much in all" above.

This review ran only `TestAStampedePasses`. Its first run failed, through an older fault of the drill: see [2260](2260-the-stampede-took-a-dropped-write-for-a-lost-one.md).
