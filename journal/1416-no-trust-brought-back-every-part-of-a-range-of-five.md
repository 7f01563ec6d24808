# No trust brought back every part of a range of five

- Bug: review-1416
- Status: fixed
- What happened: In the simulation, after missed splits and the loss of most disks of a range of five, the map gave the same keys to two ranges, and twenty rounds of trusts did not settle the cell.
- Test: `TestAFollowerThatCatchesUpWithATrustedRangeGivesItNoKeysOfAPartThatSplitOff` in `internal/control/controller`
- Found by a random generator: yes

An independent review found this with seed 914528 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive`. Seed 914128 failed too, for another reason; see [1417](1417-a-snapshot-erases-the-last-copy-of-a-part.md).

**Cause.** The map had taken back a range's moves, so it had generation 1 with the bounds from after three splits. The trusted range had generation 9, and lacked the splits. A follower that was catching up
reported generation 9 before it had applied an entry from after the trust. `watch.advance` took that for the newest generation, bounds and all. The map then had overlapping ranges, and the controller
had the range repeat only one of its splits before it let the range serve.

**Fix.** `watch.advance` ignores a generation that has more keys than the newest. The test fails without the fix, and so does `TestStoryATrustBringsBackEveryPartOfARangeOfFive`, which replays the seed.

**Cost.** None was found. Ranges never merge, so no true generation is ignored.

**Not covered.** In that run the controller told the node with generation 9 to stop, because the map had gone back to generation 1. A simulated node ignores that order, and a real one would have exited.
`latestCopy` asks only the map's voters, so it passes over a former voter with a later copy.

Of 85 new seeds, 915082 fails with and without this fix. Its range serves from generation 1 and status is clean, but the simulation still expects generation 5, which a former voter showed as it restarted. That seems to be a fault of the check.
