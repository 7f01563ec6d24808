# What the random search of recoveries could not see

## The problem

`TestHastyOperatorSeeds` ([5400](5400-random-steps-of-recovery.md)) passed 1,007 new seeds on 8defe093, and an independent test then found losses by hand. Each key of the search was written once, had no ttl, and used no own id.
Its operator never said `--not-restored`, and never forgot a cell. Its check owed a delete only if the key was present at the end, so a key that had expired, or had been deleted again, hid the loss.

## What it owes now

Each write shares a transaction with a receipt, which is written once. So a missing receipt shows that the write was dropped, whatever became of its key.

| The run | A salvage owes |
| --- | --- |
| No cell has gone back. One seed in five is kept so. | Every dropped put and delete, also if the key has expired or was used again. |
| Any other | A dropped delete whose key is present at the end, also if a client has rewritten it. |

We did not demand the first row after a restore. A salvage can then only compare two copies, and a key that neither has leaves no trace.

An own id is repeated with a put-if-absent. That condition fails only if a home has the row and not its record.

## What it took to find the known bugs

All runs are on 8defe093.

| Added | Seeds | Failures |
| --- | --- | --- |
| Rewrites, ttls, own ids, and steps that fail over a cut home, restart a home alone, forget a cell and stop the directory | 48 | None. Sixteen seeds dropped only 92 writes, and a backlog seldom overflowed. |
| A surge of writes before the failover | 60 | Three lost puts and deletes. Five more were the test's own fault: it sent the surge as one batch, which passed the backlog's limit by itself. |
| A surge that is spread out, and a rush of deletes while the directory is down, before a restore | 200 | Eleven. Seven are keys that an overflow hid. Seed 63 is a home that went on beside a next standby which had more. Three follow other restores, and we did not trace them. |

Our wrong guess was that new kinds of step would be enough. A fault of three or four parts within some seconds almost never arises from 15 independent steps, so the search now has steps with several parts.

On the fixed code, the 16 seeds of the usual run once had no adoption with `--not-restored`, and the test failed for that. It came in only 7 of 100 seeds, so each run with no restore now ends with it.

## What is left

On c74483f4, 4 of 500 new seeds from 8100000 fail: 8100102, 8100172, 8100257 and 8100294. In each, a home is restored to before deletes that it took while the directory was down, and no salvage lists one of them.
Seed 17 on 8defe093 has the same steps and symptom. That was hasty-3, [a fault of the check](bugs/6200-a-lost-delete-of-a-key-that-had-expired.md).

[6201](6201-a-salvage-lists-jobs.md) adds the salvage of jobs, and [6202](6202-tables-and-carts-in-the-search-of-recoveries.md) tables and carts.
