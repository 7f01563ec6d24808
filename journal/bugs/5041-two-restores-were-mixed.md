# Two restores were mixed (leads-2)

**Found by** an independent test of suspects that had only been read. Two restores of different backups both exited 0, and the fleet had one's orders with the other's stock.

**Cause.** A restore checked that the tables were empty, created the missing ones, and only then claimed the fleet. Another could begin and end in between.

**Fix.** The end of a restore writes a second row beside the claim. A restore reads that row's version before its checks, and its claim is a transaction that requires the same version.
The loser is refused with `restore_overtaken`. The claim now comes before the tables are created, so the loser has changed nothing.

The report proposed to claim first, and check afterwards. We did not build that. A restore that died between the two would resume without any check, and one that was refused would have to release its claim, which can fail too.

**Test.** `TestOfTwoRestoresThatFoundTheFleetEmptyOnlyOneGoesAhead`.

**Cost.** One more row in the metadata range. A table that is refused after the plan had accepted it now ends the restore as `interrupted`, since the claim is already made.
