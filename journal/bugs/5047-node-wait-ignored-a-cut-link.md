# `node wait` ignored a cut link (leads-10)

**Found by** an independent test of suspects that had only been read. Two of three nodes could not reach each other. `node wait` let the third go, and every write then failed.

**Cause.** Both followers kept up with their leader, and nothing asked whether they could do without it.

**Fix.** `Unready` also requires that the other voters of each range hear each other. Their reports already said so.

**Test.** `TestANodeIsReadyOnlyWhenAllItsRangesAreWhole`.

**Cost.** A rolling restart stops at a cut link, except for the two nodes at its ends.
