# Salvage listed deletes that nobody made

- Bug: records-K10
- Status: fixed
- What happened: `cell salvage` listed a key as deleted because it had expired in the old home, even though the key was live in the new home.
- Test: `TestSalvageListsAClientsDeletesAndNotTheSweeps` in `internal/storage/eval`
- Found by a random generator: yes, by the random load of an independent review's checker

## How it showed

A key with a ttl was safely on its standby when its cell was cut off and failed over. The new home gave the key a new value with no ttl.
When the old home returned, salvage listed a dropped delete of that key. P8 promises the dropped writes "and no others". The fault was
first seen in [594](../594-the-fifteen-faults-from-outside.md), and was then only written into docs/concepts/cells.md.

## The cause

The sweep frees the space of expired rows by deleting them. Its deletions go into the backlog, because the standby needs them too, and
there they looked exactly like a client's. A home goes on sweeping until it learns of the failover.

## The fix

A change in an entry has a new flag, `Swept`. The sweep sets it, and salvage skips such changes. The sentence in docs/concepts/cells.md is gone.

Stopping the sweep when the lease ends would not have been enough. A home with a lease also sweeps while its standby is behind, and a
failover drops those deletions as well.

## The tests

The test sweeps two keys after the cut-off, and has a client delete a third and rewrite one of the two in the sweep's own entry. Only the
client's two changes may be listed. Without the fix, the sweep's two are listed as well.

## The cost

The flag is a free bit in a byte that every change already has. An older build refuses an entry that has it, so the data folder's format
is now 3, and the protocol's version is 8.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
