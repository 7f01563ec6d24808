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

**Not covered.** In that run the controller told the node with generation 9 to stop, because the map had gone back to generation 1. A simulated node ignored that order, and a real one would have exited.
`latestCopy` asked only the map's voters, so it passed over a former voter with a later copy. Both have been fixed; see [1418](1418-a-former-voter-with-the-latest-copy-is-told-to-erase-it.md).

## Review

An independent review saw both tests fail without the fix, and ran the stories of restores and trusts. It found no true report that the fix ignores. Within one history a range only shrinks,
and a replica that has applied an entry from a later trust goes to `followTrusted`, which is unchanged.

Of 85 new seeds, 915082 failed with and without the fix, by a fault of the check. A former voter started with generation 5, learned that it had left the range, and discarded its copy before any trust.
The range rightly went on from generation 1, which its last member had, but the check still expected generation 5. It now forgets a generation that only a former member had and that no node has kept.
The fix of [1419](1419-a-former-voter-discards-the-last-copy-of-a-write.md) keeps such a copy, so that exception has been removed again. `TestStoryATrustedRangeGoesOnFromTheLaterCopyOfAFormerVoter` replays the seed.
