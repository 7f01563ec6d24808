# One path for a disk's errors

These are core-4 (also contracts-1), contracts-2 and contracts-3, found by independent tests of one cell and of the contracts of Cellstone's dependencies.

| How it showed | The cause | The fix |
| --- | --- | --- |
| One bad sector restarted a node every 3 s for ever. | Every EIO was taken to pass. | The node repeats the failed read three times, a second apart. If it always fails while a new file can be written, synced and read, the store is set aside. |
| Status called that node live, counted it in `can_lose`, and never replaced it. | The controller went only by silence. | After three short runs in a row the node is `node_restarting`, and no spare. After `--dead-after` of that, its replicas are rebuilt elsewhere. |
| A failed rewrite of a blob file was never reported, and its retries filled the disk. | Pebble gives that error only to `BlobFileRewriteEnd`. | The store listens there too, and allows no further rewrite. |
| A node whose disk turned read-only hung. | EROFS was not on the list of a disk's errors, so the node waited for a flush that Pebble repeated for ever. | Every errno from the running log or store counts, also during a stop. No stop waits for its files for more than 30 s. |

**Options.** The reports proposed passing a count of failures to the next process. That cannot tell a bad sector from a disk that is away for ten seconds, and
shared storage would then have every node set its store aside at once. Calling a restarting node dead was rejected too: it still votes, and status would report lost majorities that are there.

**A wrong guess.** Reporting the failed rewrite was not enough. Pebble leaked 700 MiB during the three seconds of repeated reads.

**Tests.** `TestOnlyALastingFailureOfOneFileIsSetAside`, `TestAStoreWithABadSectorIsRebuiltAndDeletedOnceItsSpaceIsNeeded`, the controller's story `crash_loop`,
`TestARewriteThatFailsIsReportedAndNotRepeatedForEver` and `TestEveryErrnoOfTheLogOrTheStoreIsAFailureOfTheDisk`.

**Cost.** A start after a failed read comes up to 3 s later. A new controller counts restarts afresh. A disk with no space for the small file sets nothing aside.
