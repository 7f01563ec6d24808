# A salvage listed writes twice

**Bug:** leads-15, found by an independent test of failovers. A retired range split while `cell salvage` read it, and 28 of 600 writes were listed twice.

The cursor has a range's first position and a place in its backlog. After a split, the second half has a copy of that backlog, and is read from its start.

The command now drops repeats of the same table, key, epoch and version. The cursor could have kept a place for each half instead, but a half can split again, and so can a span. The command holds the whole list in memory anyway, and now also its keys once more.

Our first version kept the first of each repeat. An independent test of the fix showed that wrong (copies-1): a transaction that writes a key twice gives both changes one version, so the list had only a value that no reader ever saw. The last is now kept.

`TestASalvageListsEachWriteOnce` shows both.
