# Stories that passed by the luck of their seed

A story runs on one seed. Changes that only shifted the simulation's random numbers made several fail, and each of those also failed on the earlier code, at another seed.

| Story (`TestStory…`) | Seeds that failed | Cause | Change |
| --- | --- | --- | --- |
| `AReplacedStandbyIsKeptThoughARestoreOfItsHomeIsUndone` | 6 of 24 | **A lost write,** after a restore, its undoing and two failovers. A retired range becomes warm with no comparison. It then took a successor that other disks had backfilled for its own, and [freed the old standby](3071-the-proof-that-frees-a-replaced-standby.md). | A retired range counts only a successor that has acknowledged something to it. 0 of 24 fail. |
| `AMachineThatHasJustWokenUnderstatesNoLag` | 5 of 96 | **An expired key came back.** Its leader woke with both clocks behind, and ran a write that removed the ttl. Only writes that set a ttl waited for the time. | A write that depends on a key with a ttl waits too. A read that ran too early is tried again. |
| `ALostPartComesBackFromTheReplicaThatMissedTheFewestSplits` | 2 of 9 | **A lost part came back from the older of two trusted replicas.** The controller took any leader to have every split, and one that has just been trusted does not. | It looks at the leader's bounds. |
| `TasksRunAgainWithin30SecondsOfAPowerCutOfTheirCell` | 8 of 20 | The job's reason named its node's restart, and not the cell's longer wait. | It names both. |
| `ALearnerKeepsItsWritesThoughARestoreOfTheVotersIsUndone` | 4 of 4 | The story sent its order to the leader from before the restore. | Orders go to the present leader. |
| `ADrainLosesNoWriteThatAStandbySkippedInOneAnswerOfARestoredHome` | 18 of 24 | The standby has entries from other disks, so the home [stays closed](3070-a-home-that-is-behind-stays-closed.md). The story was older than that rule. | If status says `went_back`, the story requires the home to stay closed, and adopts it. The drain and the check are the same. |

Our first guess at the expired key was a read that ran too early. That was possible too, but mending it left the same seeds failing.
The fix costs such a write a second round trip within the cell. To make every write to a range with ttls wait would save a lookup, and slow far more of them.

## The fleet's seeds had lost some power

The planted bug `no-fence` must show as two homes in 3 of its first 8 failures, and showed so in 2. We took that for chance, and meant to demand three in 250 seeds.
An independent review refused: two homes had once shown in 12% of seeds ([651](651-a-review-of-sick-nodes-and-catching-up.md)), and now in 3 of 83. So the test is unchanged, and the generator now calls each old home after a failover.
That gives 4 of the first 8 failures, but only 4 of 80 seeds. Where the rest of the power went is not known.

## An audit that kept its list of ranges

To save listing a table's ranges, a stream's audit kept the list for 30 audits. `TestStoryTheEmptyPullsOfManyRangesLeaveRoomOnASaturatedLink` then missed its 5 s by 55 ms, which looked like chance.
Over four seeds, its eight streams advanced by 2.8 to 8.6 s with that change, 5.4 to 7.6 s without it, and 6.1 to 7.4 s before the streams were redesigned. So each audit lists the ranges again. Why the stale list slowed the stream was not traced.
