# The record of the stores that were set aside was not synced

- Found by: an independent test of the fix in [5521](5521-replicas-are-copied-back-from-a-store-set-aside.md), by reading
- Test: `TestEachStepOfSettingAStoreAsideIsDurableBeforeTheNext` in `internal/server/node`

**How it could show.** It was not seen on real processes. A node renames `unreadable.json` and then its store's folder, or the reverse when it takes a store back, and synced the data folder after neither.
A power cut could keep the second change and lose the first. The record would then end with an older store, which could be taken back in place of a newer one, or would not name the only store that has the data.
ext4 keeps such changes in order, but POSIX does not promise that.

**Cause.** `saveUnreadable` had its own copy of "write, sync, rename", without the last step. Five packages had such copies.

**Fix.** Package `durable` has the one copy for Pebble's file system interface, and each rename or removal there syncs the folder. The log, the store, checkpoints and the node's small files use it too.
`reserve` keeps its own sync, because its layer imports nothing.

**The test** records the node's file operations while two stores are set aside and taken back. It requires a sync of the folder after each step, and failed at four steps before the fix. It cuts no power.

**Cost.** Up to two more syncs when a store is set aside or taken back.
