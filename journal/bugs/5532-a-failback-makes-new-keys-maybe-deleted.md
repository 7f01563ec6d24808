# A failback makes new keys maybe deleted

Found by an independent test of [5520](5520-a-salvage-omitted-the-delete-of-a-key-in-use.md). [5741](5741-new-keys-stay-new-after-a-move.md) fixed it later.

**How it showed.** After an overflow, a failover and a failback, a salvage listed as `maybe_deleted` every key that was created between the last two.

**Cause.** `listKeys` leaves out only the keys created in the home's present epoch, and a move begins another. The fault is older than 5520, which made it worse:
such a key now stays listed after a rewrite, with the version of a really dropped delete.

The runbook now says to save the list before a failback.
