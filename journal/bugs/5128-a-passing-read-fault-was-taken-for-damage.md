# A passing read fault was taken for damage

These are machines-1 and machines-2. An independent test of the fix in journal 5125 found both, and no release has the first.

**How they showed.** Reads of the stores' files failed for 15 s on two nodes of three. Both set their stores aside, and the cell then waited for an operator.
If the fault lasted over another restart, each node deleted that intact store to set its new, empty one aside.

**The cause.** Three seconds of failures, beside a probe that the page cache answers, do not prove a bad sector. And only the latest damaged store was kept.

**The fix.** A store that is set aside never replaces an earlier one. The node records the read that failed, and repeats it while its new store has no replica. If it succeeds,
the node takes the old store back, which is the same as having been down. A longer wait would only have moved the limit.
An unreadable log is no longer set aside, because a log cannot be taken back like that. Its node keeps failing, and the cell replaces it.

A review of that fix found by reading that the empty store could trim the log that the old one needs. A node with no replica now keeps its log (`TestANodeWithAnEmptyStoreKeepsItsLog`).

**What stays.** In a larger cell, a node may get copies of some ranges while others have lost their majority to the same fault. It then keeps its new store, and those ranges wait
for an operator. The old store is kept meanwhile.

**Tests.** `TestACellServesAgainOnceAReadFaultHasPassed` and `TestAStoreThatIsSetAsideReplacesNoEarlierOne`. **Cost.** One more small file, and damaged stores gather until their space is needed.
