# Three stories passed by the luck of their seed

Each failed once other changes had shifted the simulation's timing. The fault was in its scene, and its checks are unchanged.

| Test | Seeds that failed | Cause | Change |
| --- | --- | --- | --- |
| `TestRivalSeeds` | 1 of 8 | The learner died after one voter had taken its copy. The others yielded for 10 s, and then elected one of themselves. The observer had started afresh after 5 s, and kept the copy that was given up. | It starts afresh once the range has a leader. |
| `TestStoryALearnerKeepsItsWritesThoughARestoreOfTheVotersIsUndone` | 38 of 47, in an independent run | The story sent its order to the leader from before the restore. | Orders go to the present leader. |
| `TestStoryAWriteThatReachedAStandbyWithAGapSurvivesItsReplacement` | 6 of 24 | The story stalls the successor. If the old standby pulled on for the 3 s until it found its gap, it had the smaller lag, and the directory rightly kept it. | The old standby is stalled too, until it has found the gap. |

Our first try stalled the old standby for good, and 92 of 100 seeds failed. The directory then waited for ever for that standby to compare its copy with the home.
A second story lets it pull on, and requires an adoption if it is kept. On 1 of 100 seeds, their scene puts a majority in one rack before any fault.

`TestStoryAReplacedCopyServesNoReadsThoughItsCellHasNotHeard` failed on 3 of 132 runs, and is unchanged. In the one that was traced, its very short backlog overflowed during two more backfills, so its last remote read came before the standby was ready.
