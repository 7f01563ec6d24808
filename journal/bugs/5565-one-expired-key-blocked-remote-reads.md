# One expired key blocked a range's remote reads

- Bug: books-2
- Found by: an independent test of the fix for remote reads of expired keys
- Test: `TestStoryARestoredStandbyDoesNotShowAKeyThatItHadShownExpired`

A restarted standby refuses to show a key whose ttl passed before the restart. It said `no_quorum`, which a client takes for a failure of the range. The client then sent only that read, again and again, and the others timed out behind it.

The answer is now `lagging`, which ends only that call.

**Cost.** The client no longer retries that read by itself.
