# What has lost its memory waits

A process cannot tell a restore of old disks from a power cut. Until now a restored cell carried on, and the code repaired the damage afterwards: tombstones,
provisional job requests, map stamps, and copies that were set aside. Each review of that code found more cases. The open bugs went from 14 to 25, and six of them lost data.
Even with every link up, a restored home answered from its old disks.

So a range that may be on old disks now waits, and there is nothing to repair. [cells.md](../docs/concepts/cells.md#when-a-cell-restarts) has the four rules.
**A further finding of this kind is fixed by tightening one of those rules, and never by a mechanism that repairs afterwards.**
[3001](3001-what-a-power-cut-costs.md) has the cost, and [3002](3002-stories-that-demanded-service-from-a-cold-range.md) the tests that were replaced.

## How a range knows

Warmth is kept only in memory, because a restore would bring a stored flag back. A restarted replica is warm if warm witnesses meet every majority, a follower is as warm as its leader, and a
candidate that takes a cold vote is cold. So elections and rolling restarts wait for nothing new, and a warm entry costs one byte on the wire.

A cold range reopens in three steps. Its span manager confirms its role, and its followers compare. It commits an entry that raises its count of reopenings. Only then is it warm.
The scheduler goes by that count. If the range became warm first, a follower could be elected warm without the count, and a job shard would skip its wait.

## The options that lost

An exhaustive model, of one span, three or four cells and one write, has a failing trace for each of the first five. With every rule on it found none, in 94 million states.

| Option | Why it lost |
| --- | --- |
| The directory's word is enough | It knows who the home is, but not what the home wrote. A home answers without an acknowledged write after five steps. |
| The standby's word is enough | It may have been replaced without hearing of it, or have been restored too ([2920](bugs/2920-both-ends-of-a-move-are-restored.md)). |
| Do not wait for a failed cell | It may have come back, and be the real standby. |
| A cold directory may confirm | It may have been restored with the home. |
| One cell stores a fence | That cell is restored, and all the others then confirm the old home. |
| Go on repairing afterwards | Twenty-seven files with 3,624 lines existed mainly for that, and the bugs were growing. The first trial of this design added 373 lines and removed 1,013. |
| Give up waiting after a timeout | A restored cell behind a cut outlasts any timeout, and then gives the wrong answers that it gave before. |
| A command that forces a cold cell open | Each wait already has a command that ends it safely: start or replace the directory, fail a cell over, or vouch for it. |
| Only the directory confirms | It would save the two-cell fence and `--others-stopped`. But no cell could restart while the directory is down, which P20 promises. An independent review preferred it, because one dead cell disabled the other path. Forgotten cells are now skipped. |
| A home that is behind its standby serves, and the standby is kept for a salvage | That is a wrong answer with every link up. |
| A new error code for a closed home | A released client hangs up on a code that it does not know. `no_lease` is already retried, and its detail is already shown. |
| The directory reports `cold` in status | The directory is often what the cell waits for. The span manager words the wait once, and each node gives that to its clients and to status. |

## What is impossible

Compare a power cut at time t with a run that goes on, and then restores some parties to t. If those hear only parties that have stored nothing since t, the two runs look the same to them.
They must recover in the first, so they serve in the second. [The assumptions](../docs/promises/assumptions.md#what-no-rule-can-detect) list the cases.

The same argument forces the double faults of [P20](../docs/promises/cells.md#p20-cells-are-independent). Two cells that restart while the directory is down cannot tell that from a restore of both ends of a move. There the data wins.
[2520](bugs/2520-a-restored-home-with-no-standby-is-not-fenced.md#why-no-fence-is-possible) had concluded that no fence was possible. That took for granted that a cell must serve after a power cut even while it reaches nobody.

## What we guessed wrong

**That any assignment of the present role could confirm a range.** An independent review paused the span manager while a span had no standby, copied the disks, failed the cell over, restored the other nodes, and woke it.
The restored record named it as the owner, and its stale assignment reopened the old home in 10 of 10 runs. Two things close that:

- A confirmation names the range's leader, which the span manager learned *before* it checked its record. A pause between the check and the message then confirms nothing.
  A Raft term would not do as the name, because a restored range goes through the same terms again. The name is the leader's monotonic clock at its election, in nanoseconds.
- Every read of the metadata range says whether it is cold, and a warm span manager that finds it cold has lost its record. That also stops its renewals, and its word as a witness, which the review had not tried.

The first trial also let a span manager call itself warm when its range had elected another leader meanwhile, and that range then stayed cold for good. Witnesses now count only for the leader that was known before they were asked.

**That a warm witness must always be deposed.** A cold replica raised its term past any warm witness, in case that was a leader which had slept. After a cut of two racks, the survivor
lost a campaign to the raised term, and backed off for up to a second. Only a witness that leads, or is a candidate, now causes that.

**That stored tombstones would need code of their own.** They are expired rows, and a closed home sweeps nothing. So they last until their range reopens, and is known to be the home, or is retired, and has them listed.

## New seeds, and the last finding

At `3625db2d`, 1,040 new seeds passed: 130 from 7300000 of each of `TestGoingBackSeeds`, `TestRestoreSeeds`, `TestAdoptionInFleetSeeds`, `TestRecoverySeeds`, `TestRivalSeeds`,
`TestWipedMajoritySeeds`, `TestOldFormerVoterSeeds` and `TestReunionSeeds`.

Seed 1132 of `TestFleetSeeds`, which CI always runs, then failed. A span was adopted, and moved straight to a new home before it had a standby. That home could not vouch for the copy
that the adoption had set aside, so the copy was kept, and its salvage listed a write that had not been dropped. Nothing was lost. Such a span now gets its standby first, as a span that is sent back already did.

In the same run, `TestTheWritesOfALearnerThatIsNotAdoptedCanBeSalvaged` listed a salvage too early, because it took another range's checkpoint for its own. It now waits for its own.
An independent review read both changes, and found the test as strict.
