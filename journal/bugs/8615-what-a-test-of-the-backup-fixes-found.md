# What a test of the backups' fixes found

**Found by** an independent test of those fixes, before they were released.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Behind a load balancer, 14 of 15 backups failed if another cell was 20 ms ahead. | The check of a mark's date needed the same node to have read the clocks. | An admin is believed. Otherwise a date up to 4 s ahead is lowered to what the node knows, and the backup waits that long. For a later one, the node reads every range's clock itself. | `TestAMarkRaisesAClockOnlyToADateThatTheFleetHasReached` |
| a70e083e restored a shared table that had been made again as empty. | Its keys have a new form, and the format did not say so. | The format is 5. | `TestEarlierReleasesRefuseABackupOfASharedTableThatWasMadeAgain` |
| A spare fleet took a chain of a70e083e from its owner. | Whoever added to it first named it. | A feed must know the chain's cursor. | `TestAChainThatNamesNoFleetIsTakenOnlyOnEvidence` |
| The loss of the last increment did not show. | A late write put an earlier number in `latest`. | Each increment also leaves a mark with a name of its own. | `TestTheLossOfAnIncrementShowsThoughAnEarlierOneWroteLast` |
| After one bit of the first backup was flipped, increments exited 0 and could not be restored. | They compared only sizes. | Each reads 256 MiB of what it builds on, in turn, and copies in full if that is damaged. | `TestABackupBuildsOnNoFileThatIsMissingOrDamaged`, `TestIncrementsReadAllOfALargeBackupInTurn` |

The last fix is whole only for a chain of up to 256 MiB, and the rest was open as review-8615 [until later](9202-increments-built-on-damage-and-on-other-fleets.md). In one of 25 GiB, up to 100 increments can pass before the damage is read. Nothing but a read shows a flipped bit,
and to read it all each time would move as many bytes as a full backup. `backup verify` does that when it is asked.
