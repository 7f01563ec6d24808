# A restore brought back deleted keys (shown-6, known-16)

**Found by** an independent test of the known defects. **How it showed:** a restore was interrupted, a client deleted 20 keys that it had loaded, and the repeat stored all 20 again.

**Cause.** A load stores every key that is missing. A single run could do the same, if a client deleted one of its samples, and so could a key that was given a ttl.

**Fix and cost.** [A table takes no deletes while it is loaded](../9200-no-deletes-while-a-restore-loads.md).

**Tests.** `TestNoRunOfARestoreBringsBackADeletedKey`, in a lone cell, own spans and a shared table, and `TestARangeTakesEitherLoadsOrDeletes`.
