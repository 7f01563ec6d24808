# An export spoiled its only copy, and a refused repair was called unknown (known-12, known-25)

**Found by** an independent reading of the known issues.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A crash or a disk's error while `export` copied its draft into a file that cannot be renamed over left neither export whole. | The draft was not synced, and was deleted after a failure. | It is synced first, and stays if the copying fails. The error names it. After a crash it is the file `.cellstone-*` beside the other, or in `$TMPDIR`. | `TestTheDraftOutlivesAFileThatCouldNotBeOverwritten` |
| `inventory check --repair` with a reader's token exited 4. | Any failure after the first look counted as unknown. | If every write was forbidden, it is a refusal. | `TestARepairByAReaderIsRefused` |

The named file can still be spoiled, since no file system overwrites one atomically. **Cost:** one more sync of such an export.
