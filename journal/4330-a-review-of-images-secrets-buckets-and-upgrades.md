# An independent review of images, secrets, buckets and upgrades

The review read the work of entries [4200](4200-rolling-upgrades.md) to [4230](4230-images-and-secrets.md). Each fault below has a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| Only an archive's own bytes counted against the cache and the disk. A sparse file in a layer of 1.5 KB, or a path of many folders, was written with no limit. | What is written is counted too, with a block for each file and folder. A path must be shorter than 4,096 bytes. |
| Pinning and fetching a 3 MB index of empty objects allocated 1.7 GB in the node. | A manifest has at most 200,000 JSON tokens. |
| Repositories of one registry share cache entries, and so shared failures. A job that named the wrong repository failed another that named the right one. | A failure counts only for those who asked for the same thing. |
| `loan create --prefetch` used a login with an admin's rights. After a submitter lost its grant and the password was changed, the new one went to the registry that this submitter had chosen. | The grant is checked against the job's submitter. |
| A table could be dropped and created again while its restore was unfinished. A repeat skips the check for keys, so it would fill the new table. | The drop is refused until the restore is finished or abandoned. |

Reading found no way for a backup that succeeds to be incomplete, for a failed one to delete another's objects, or for an old build to meet a new format beyond the limits in 4200.
It found no fault in the scaled count or the rollback. None of those was run under new faults.

## Doubts that were not tested

- A restore's loads do not pass the check that shuts a dropped shared table's writers out. A restore whose command is left running after `backup abandon` and a drop can still leave rows under that name.
- A fetch outlives its job. A layer of very deep paths can keep a core busy for long, and a registry that sends a byte every few seconds keeps a download open.
- The cache's size bounds each fetch, and not their sum. Many at once can take the disk down to its reserve, where the node starts no task.
- Two backups to one path are kept apart only by storage that honors `If-None-Match`.

## A backup after a drop

The new test of an unfinished restore then failed in CI. A cell that stands alone keeps the row of a dropped table, and listed it for backups and restores, which waited in vain for its ranges.
So no such cell could be backed up after any drop. It now leaves those rows out, and the test ends with a backup.
