# A home that restarts while its standby is down stays closed

**Found by** an independent test of the faults that the project's records admit (records-12).

**How it showed.** A standby's cell was down, and two of the home's three nodes restarted. The home had all its data and reached the directory, and served nothing.
The only way out was to fail the standby over, which drops that cell's own latest writes.

**Cause.** A cold home waits for its standby, which alone can show that the disks are not old.

**No rule can open it safely on the directory's word.** Take two runs. In one, the home loses power at some moment. In the other, its disks are copied at that moment, it
acknowledges one more write that has waited for the standby, the standby goes down, and the copy is put back. If the write's [mark](../5300-a-restored-home-with-no-follower-to-ask.md)
has not left yet, the home and the directory have the same state in both runs. A rule that opens the first gives an old answer in the second, and a second history in one epoch.

| Option | Result |
| --- | --- |
| Open if no mark shows a loss. | The second run. |
| Open if the marks are newer than the standby's last report. | The standby may be cut only from the directory, and still take writes. |
| Drop a silent standby by itself, while the home is warm. | Safe, but every outage of a cell would then cost a backfill, and the copy that a failover needs. |
| Keep each replica's last entry in memory that outlives the process. | It would cover a restart without a reboot. Not built: a snapshot of a running machine brings that memory back too, so it needs a model first. |
| **The operator says that the disks were not restored.** | Chosen. |

**Fix.** `cell adopt HOME --not-restored` adopts the spans that wait for a standby, and the client's error names it. The standby is not failed over. Its copy is kept until it has been
checked against the home, so even a false word leaves each key that it has for a salvage. The command is refused if any mark or standby shows that the cell went back.

A plain `cell adopt` did this at first. But operators repeat that command after real restores, where it would then give up a silent standby's jobs.

**Tests.** `TestStoryOneCommandOpensAHomeThatRestartedWhileItsStandbyIsDown` and `TestStoryAFalseWordThatAHomeWasNotRestoredIsRefused`.

**Cost.** The spans begin a new epoch, and are backfilled again.

**Not fixed.** The home still needs an operator, so records-12 stays among the known issues.

An independent test of this change found that the adoption also gives up the copy that a failover needs (cold-2). If the home is lost before a new standby is backfilled, the
old one can be salvaged but not promoted, and its jobs are gone. That is not fixed. The next thing to try is for `giveUpSpans` to begin the new epoch in the kept copy.
