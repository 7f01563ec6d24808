# A power cut beside a lost cell closed the fleet

**Found by** independent tests of the faults that the project's records admit (records-9), and of the operator's tools (tools-2).

**How it showed.** A cell had been failed over and replaced. After a restart of everything else, no key was served. If the cell was lost in the power cut, its failover
exited 0 and left 7 keys of 24 closed. With two lost cells, `cell forget` was refused for each because of the other.

**Causes.** A restarted directory waits for every cell that is not retired, and must: a failed cell may only be cut off, or have come back since the disks were copied
([3090](../3090-whom-a-cold-directory-waits-for.md)). But only `cell forget` retired a cell, and that gives up its dropped writes, so careful operators put it off.
And a forget that could not free its copies yet threw its retirement away too.

**Fix.**

- `cell failover CELL --stopped` retires the cell, and keeps its copies. It works in a repeat, and in a cold directory. Every failover without it says that restarts still wait.
- A failover exits 4 if the restarted directory still waits for its cell.
- A cold directory stores the retirement of `cell forget`, which exits 4 and names the other cell.

To retire a failed cell by itself, once it has no home or standby, was rejected. It may still run, and nobody would ask it after a restore of all the others.

**Tests.** The stories in `stoppedcell_test.go`, and `TestAFailoverOpensARestartedFleetOnlyIfItsCellHasStopped`. They replace the scripts of records-9, which required a plain failover
to excuse its cell. They require the opposite of that, and then that every key is served after the operator's word, also across further power cuts.

**Cost.** One flag. A fleet whose operator never gives that word still waits after a power cut.
