# The stories that a waiting directory made us replace

These stories had a restored directory act without a cell that had been failed over. It now refuses ([3090](3090-whom-a-cold-directory-waits-for.md)).
Each replacement first calls `mustWaitFor`. That requires a failover of the home to be refused, no span to change for 10 s, and status to name the cell and the command.
Then it vouches, and goes on with all the checks that it had. The replacements still need a second reader.

| Old story | Replacement | What else changed, and why |
| --- | --- | --- |
| `TestStoryAFailedCellDoesNotOverruleARestoredDirectory` | `TestStoryAFailedCellThatIsVouchedForDoesNotOverruleARestoredDirectory` | Nothing. |
| `TestStoryAFailedCellDoesNotReviveAForgottenPromotion` | `TestStoryAFailedCellThatIsVouchedForDoesNotReviveAForgottenPromotion`, and `TestStoryARestoredDirectoryWaitsForAFailedCellThatHasInheritedSpans` | In the old scene the failed cell inherits other spans and serves them, so a vouch gave those two homes, as the docs warn. The first story keeps the checks, with a cell that holds nothing. The second keeps the scene: nobody vouches, the old home must not serve, and the promotion must stand. |
| `TestStoryAFailoverIsCalledOffByNewsOfAMoveThatComesAfterItsFence` | The same name | Nothing. The wait and the vouch are in `fenceFormerHome`. |
| `TestStoryAFailoverThatNewsHasCalledOffCanBeRepeated` | The same name | The same. |
| `TestStoryAnAbandonedFailoverDoesNotGiveASpanBackToAFreedCopy` | The same name | The same. |
| `TestStoryAnAbandonedFailoverDoesNotUndoAMove` | The same name | The same. |

These needed another scene to reach the state that they are about. Their checks are as they were.

| Story | Change | Why |
| --- | --- | --- |
| Those that call `overrule` or `countPastHome`, and `TestStoryASpanWhoseHomeHasFreedItsCopyIsReportedAndCanBeFailedOver` | The operator also vouches for the silent spare cells. | The directory would otherwise make no fence. |
| `TestStoryAFailoverOfEverythingDoesNotJoinAPartialOne` | The third cell is stopped, not cut off, and both requests have `--others-stopped`. | Only one cell answers. Both have the flag, so that `--partial` is still what keeps them apart. |
| `TestStoryARestoredDirectoryGivesNoSpanASecondHomeByItself` | The new cell joins before the standby is cut off. It still joins after the backup. | It could not be admitted later. |
| `TestStoryASpanServesThoughItsHomeHasFreedAPartOfItsCopy` | The failed cell is forgotten before cells are added. Writes end 5 s before its failover. | The same. A dropped write would be lost unlisted with that cell. |
| `TestStoryACopyThatIsFreedJustAfterItsSpanIsGivenBackIsReported` | The old home is cut off after the move, and not restored to that time. | A restored cell that is cut off now frees nothing, so the race could not happen. The story now also requires that the copy was freed. Our first version failed once because it took the map from a cell that had yet to store the freeing. |
| The golden story `obstacles` | Two failovers have `others-stopped`. | Two of its three cells are dead. |
| The golden story `interrupted` | Two waits are 0.1 s and 0.16 s longer. | The witnesses take that long, and the directory must stop at the same step. |

## The generators

`TestGoingBackSeeds` checked only where each write ended up, so a restored home could answer from old disks unnoticed. Its order log now reads at present and former
homes all through a run. It no longer excuses a lost write that a standby was seen to have. And every other cell must serve before the operator adopts anything.

No generator restored a cell across a failover, or together with the directory. `TestRestoreSeeds` does. It catches the planted bug `one-witness` on seed 1, and
`unheard-failed-cell` on 4 of the first 20 seeds. It found no bug in the product in 40 seeds.
