# A relay read what its region may not hold (known-54)

**Found by** an independent reading of [6331](../6331-round-a-cut-between-cells.md). **Cause:** a node that relayed between two other cells ended one TLS connection and began another, so the keys of a table with `--regions` were in its memory in the clear.

**Fix.** Through any other cell, a node now opens a tunnel, as clients already did, and speaks TLS with the target inside it. Earlier nodes already carry tunnels.

To keep the bytes out of the region altogether lost twice. One connection carries all tables, so to shun a region for one table would stop every table's streams across the cut, checkout's too.
And to hold back only that table's commands would break `TestCallsFetchesAndStreamsGoRoundACutBetweenTwoCells`, while a client, which does not know regions, would still tunnel. No network promises where ciphertext travels.

**Cost.** Each relayed connection takes two more round trips to open, and is encrypted twice on its first hop. A fleet without TLS hides nothing, here or anywhere.

**Test.** `TestCommandsGoThroughAThirdCellWhileTwoCellsAreCutApart`, and with real TLS the one above.
