# A sound store was called corrupt as it opened

- Bug: storage-5
- Status: fixed
- What happened: If a compaction added blob files just as a store opened, the check for missing blob files failed, and the node set its sound store aside.
- Test: `TestACompactionThatAddsBlobFilesDoesNotMakeASoundStoreLookCorrupt` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review found it by reading, and showed it by holding up a sync of the manifest. It was never seen on a real node.

## The cause

The check compares the blob files in the folder with Pebble's count, unless a compaction has run. One call of `Metrics` gave both facts. But that call
reads the count of compactions, then waits for the manifest, and then counts the files. So it could count a compaction's files and not the compaction.

## The fix

If files seem to be missing, the check reads the count of compactions again. Pebble installs a compaction's files and counts the compaction
without releasing its lock between the two, so the second call cannot miss it. A file that really is missing is still found when it is first opened.

## The cost

None.

## Review

An independent review saw the test fail without the fix, and found nothing more.
