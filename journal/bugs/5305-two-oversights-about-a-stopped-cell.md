# Two oversights about a stopped cell

**Bugs:** cold-4 and cold-5. [`cell failover --stopped`](5302-a-power-cut-beside-a-lost-cell.md) caused them, and an independent test of it found them.

- `token revoke` did not name a stopped cell as unreached. Nodes left out every retired cell, which used to mean a forgotten one. They now keep one that may return.
- After a partial failover, the command that status named was refused for the spans that had been left behind. It now has `--partial`, which changes nothing if there are none.

`TestACellThatLeftSpansBehindIsStoppedAsStatusAdvises` shows both.

**Left.** With two failed cells missing, the first such command once waited for two minutes, and did not name the second cell.
