# Fleets that filled their cores with no load

**Found by** CI on a slow host. `TestBackupsGoBetweenACellAndAFleet` and `TestTheLargestRequestsAreCommittedStreamedBackedUpAndRestored` failed. The first was known to fail on two cores.

**Cause.** They start 18 and 15 nodes with the race detector, nine of them for the directory. The 18 filled two cores: 15% of a core for each node of a cell, and 7% for each of the directory's. Timeouts of the directory's elections are then
shorter than the wait for a core. On two cores, the first test's drain moved 6 of 13 spans in its five minutes. The second passed on one core in 280 s, and beside three busy loops its fleet never came up. Neither gave a wrong answer.
CI's own messages were lost, so we do not know at which steps they failed there.

**Fix.** The nodes of those two fleets have no race detector, like those of the large drills, unless `scripts/test race` asks for it (`fleettest.LargeFleetBinary`). The first test now passes on two cores in 89 s. No step, limit or assertion changed.

**Cost.** The usual run no longer looks for data races in those nodes. It still does in the commands and the test's process, which do the work of a backup, in the single cells that both tests restore to,
and in the other fleets of `cmd/cellstone`. `cell-chaos` makes backups and the largest requests on three cells with the race detector.

## A test that only looked stuck

`TestAStandbyTakesAShipmentWhoseRecordsShareManyValues` ran for over 14 minutes in the same run, because it has idle priority. Its 42 CPU seconds come from the race detector, which also turns on Pebble's invariants:
they take a stack trace for each file that an iterator opens, and overwrite each block that is freed. Without them it takes under 2 s. It is unchanged.
