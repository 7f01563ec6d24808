# A salvage omitted a dropped delete once the key had been written again

- Bug: copies-3
- Found by: an independent test of salvages
- Tests: `TestStoryASalvageListsADroppedDeleteOfAKeyThatHasBeenWrittenSince` and `TestACarriedRowStaysSoInTheTreeAndTheCache`

**How it showed.** A cut-off home deleted two gift cards, and its backlog overflowed. A failover brought both back, and a client spent from one. The salvage listed only the other's delete.

**Cause.** The deletes are found among the keys that only the new home has. It left out every key that it had written since, because it could not tell those from new keys.

**Fix.** A row has one more bit, which says that its key has existed since an earlier epoch than the one that wrote it. A write sets it from the row that it replaces, which it reads anyway.
The home offers such keys too, and they are listed as `maybe_deleted`. The bit travels with the row, so it outlives splits, backfills and moves.

**Options,** none of which was built.

| Option | Why not |
| --- | --- |
| Keep the deletes when the backlog overflows | Replicas trim blindly, so each would have to read the whole backlog. The deletes of a long outage have no bound either. |
| Leave a tombstone for every delete until the standby has it | Every delete would cost a second write, and would free less on a full disk. |
| List every key that only the new home has | Every order since the failover would be maybe deleted. |

**Cost.** No bytes: the bit is the sign of a stored version, and a spare flag in an entry. The cache of small rows takes values of up to 30 bytes, where it took 31.

**What stays.** After an overflow, a key that both homes have deleted is not listed, even if the new home used it first. Nor is one that 8ccf7e51 rewrote before an upgrade.
