# A salvage trusted a cut-off that an earlier release had outlived

- Found by: reading what an upgrade makes of [5401](5401-a-cut-off-outlived-the-disks-that-it-described.md), on a lead from an independent test of upgrades
- Tests: `TestReleasedFoldersOpenWhole/8ccf7e51-successor` and `TestACutFromAnEarlierReleaseIsDoubtedUnlessLaterLossesAreExplained`

**How it showed.** Under 8ccf7e51, a cell was failed over, and its successor was restored and adopted. After the upgrade, the old home's salvage left out a waited write that the successor had lost, so `--forget` would have erased it unlisted.

**Cause.** Only the adoption sets `Doubted`, and 8ccf7e51 has no such field. Its absence was read as "no doubt".

**Fix.** `DoubtKnown` tells the two apart. Without it, the doubt is worked out from the span's epochs: each one up to `LossEpoch` must be explained by a failover that left no gap.
The directory writes the result down when it next revises the span, so that later failbacks and failovers do not change it.

| Option | Why not |
| --- | --- |
| Doubt every older record | A plain failover's list would become uncertain at the upgrade. |
| Work it out for every record, with no flag | A failover, a failback and another failover would make the first list inexact. |

**Cost.** One more flag. If those three steps all happened before the upgrade, the first copy is doubted needlessly, because the record cannot tell that move from an adoption. So it is if a second failover's copy has been freed.

**A wrong guess.** We first restored both cells of a fleet of two, as the story of 5401 does. 8ccf7e51 noticed nothing, served the old data, and refused the adoption.

**What stays.** Such a restore, which the earlier release never noticed, leaves no epoch in the record, so the cut-off stands. 4cc6361b recorded no `LossEpoch`, so only a later failover with a gap counts there.
