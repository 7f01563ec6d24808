# A busy customer's keys could not be read (shown-14)

**Found by** an independent test of the known defects. At 36 orders a second and 80 ms between regions, every read of that customer's keys was refused after 10 s.

**Cause.** A durable shard shows only what a second cell has. The read demanded that the key's latest value be both confirmed and unchanged, and began again otherwise.

**Fix.** It keeps its first reading, and waits until that version is confirmed in the same epoch. `IfConfirmed` takes the version in a field that every condition already sends. A node of a70e083e ignores it, and is as strict as before.

**Cost.** None. **Tests.** `TestABusyCustomersKeysCanBeRead`, and `TestAValueIsConfirmedOnceNoStandbyCanLackItsEntry`.
