# An adoption left spans closed (checked-1)

**Found by** an independent check of the clients' record under restores. With one of a restored cell's two standbys down, `cell adopt` exited 0, and half of the cell stayed closed.

**Cause.** The check for a standby that has yet to compare ran only if there was nothing to adopt. And `serving` looked only at the adopted spans.

**Fix.** That check comes with every adoption, as the documents said. `serving` needs the home's word that every one of its spans is open.

**Test.** `TestNothingIsAdoptedWhileOneOfTheCellsStandbysHasYetToCompare`.

**Cost.** No span of the cell can be adopted until that standby is back, or has been failed over.
