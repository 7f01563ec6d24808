# Two thousand random recoveries

[`TestHastyOperatorSeeds`](5400-random-steps-of-recovery.md) ran on the seeds 910000 to 911999 at 4013f4c7. Eight failed. The 150 seeds that had run before had shown none of these.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 910487 | A lost delete | [5742](bugs/5742-a-replaced-standby-came-back-with-later-disks.md) |
| 910220, 911507 | A lost job | [5743](bugs/5743-jobs-moved-to-an-empty-standby.md) |
| 911536, 911689 | A lost write | [5744](bugs/5744-an-old-home-that-was-restored-to-a-standby-listed-nothing.md) |
| 911706 | A lost write | [5745](bugs/5745-an-incoming-copy-was-dropped-before-its-comparison.md) |
| 910087 | The fleet never settled | A fault of the simulation. Its client routed to a range that the cell's map had lost, if a new range had the same keys and generation. It now prefers the one in the map. |
| 911257 | The fleet never settled | It passed once that was corrected, and was not examined. |

A seed plays differently after almost any change to the code. 911536 passed on the next commit, before its bug was fixed. So each fix has a story.

A second fix of 911706 was built and dropped. The incoming copy reported that it might be ahead, and the directory waited up to 30 s for its comparison. That keeps fewer needless copies, but it failed the other fix's story.
