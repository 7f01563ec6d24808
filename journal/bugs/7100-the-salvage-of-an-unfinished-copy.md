# The salvage of an unfinished copy

- Date: 2027-01-10. Status: both [are fixed](9100-an-unfinished-copy-keeps-a-delete-log.md).
- Repeat: `CELLSTONE_UNMARKED=1 go test ./internal/lab/sim -run 'TestStoryANextStandby(Lists|Doubts)'`

## Live keys are listed as `maybe_deleted`

[An independent test](../7030-an-independent-test-of-recoveries.md) lost a home 3 s into the backfill of a next standby. That copy's salvage doubted 725 keys, all older than the backfill.

A story now stops a backfill after its first page of 10 rows out of 60, and loses the home. The salvage doubts the other 50. We did not have the first run's disks, so we only infer that its cause was the same.

A follower keeps no record of a delete. So the salvage asks which of the new home's keys the copy lacks, among those that its backfill may have reached ([6710](../6710-a-next-standby-after-a-failover.md)).
`Cursor.mayHaveReached` counts a whole range of the home as reached from its first page on.

### The attempt

We compared each key with the cursor's exact place. That took about 15 lines, and no change of format. But the stream runs beside the backfill, and brings deletes of keys that are ahead of the cursor.
The story has two that only this copy received. It never had the row of `spent`, and its stream had brought that of `taken`.

| | Live keys doubted | `spent` and `taken` |
| --- | --- | --- |
| Today, in a range with one page | 50 | Listed |
| With the exact place | 0 | **Left out** |
| Today, in a range with no page | 0 | **Left out** |

A missing delete is worse than a doubt that the manual tells the operator to check, so the attempt was dropped. A passing story now guards the first row's deletes.
The third row is the same fault from the other side, and has a marked story too. On the copy's disk, such a delete looks just like a row that has yet to come, so no rule in the salvage can be right about both.

### Options that were not built

| Option | Verdict |
| --- | --- |
| Use the exact place, but still doubt a key whose version the stream must have brought | It would list `taken` and not `spent`. The range does not store where its stream began, and its own start is by another cell's clock. |
| Doubt every key that the copy lacks | It leaves out nothing, but lists nearly the whole span. |
| Let a range keep a [delete log](../6010-a-log-of-deletes.md) until its backfill ends | The likely fix. The salvage could then use the exact place, and the log beyond it. It changes what every backfill stores, with its splits and its promotion, which needs a full run of the tests. |

## A kept write is listed after a cut-off of zero

A span moves, and its old home is promoted before it has copied anything back. The cut-off of zero does not say which of the next standby's rows are from before the move, so each is compared with the new home.
A row counts as kept only if the home still has that very version. A story overwrites one, and the salvage lists it.

We tried no fix. The salvage needs the last version that the promoted copy had from the earlier epoch, and neither the cut-off nor the home's gaps record that. To leave out every key that the home has rewritten would hide dropped writes of busy keys.

The attempt with the exact place is commit `9ebac2aa`, which is in the history but not in the tree.

## A later attempt

Commit `ee37ea92`, on the branch `keep/b1-salvage-7100`, builds the delete log. Both marked stories of `salvage-7100` passed with it, before a last small change. It was not merged, because it changes every backfill and the series of seeds had not run on it.
