# One low disk emptied a salvage (fix-12)

An independent test of [the bound on the delete log](../9500-a-bound-on-the-delete-log.md) brought a failed-over home back 8 s before its link, with one node of three short of space. The salvage then had none of 240 acknowledged writes. It did say that it lacked them.

**Cause.** A node that was short of space asked all its ranges to keep an eighth as much for standbys, and they did, even a home that was cold and had no lease. The cut was meant to let writes go on. This range's majority had room, and it could take no write anyway.

**Fix.** The leader makes the cut, and only if a majority of its range's disks are full. A home that is closed or has no lease gives up nothing for any share, and does not sweep exhausted disks, which could empty its delete log.

**Test.** `TestStoryOnlyAServingHomeWithFullDisksGivesUpWhatItKeepsForADeadStandby`.

**Cost.** A range with one dead node and one full disk makes no cut. Homes without a lease may keep a node over `--node-backlog-size`, but they do not grow.
