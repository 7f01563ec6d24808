# An adoption dropped jobs that a retired copy had

**Found by** reading, after an independent test of the fix that [5547](5547-a-failed-cells-brief-return-stops-all-jobs.md) undid.

**How it showed.** In a fleet of two, eight jobs were accepted. One cell died and was failed over, the other was restored to before the jobs, and the first returned.
Status advised `cell adopt`, which left 0 of 8 jobs, on real processes. The returned cell had all eight.

**Cause.** Only a standby could take over a restored home's jobs. These spans had none: the returned cell kept some as a dismissed standby, and the others as their old home.

| Option | Why it won or lost |
| --- | --- |
| Move the jobs to the kept copy with no command. | It lacks the jobs that were accepted after it was set aside, and nobody would be told. Putting the newer disks back would no longer recover those. |
| Have an adoption always prefer the kept copy. | The home may have been restored to a later time, and then has more. |
| Use the check that frees a replaced standby. | It needs a successor, and a closed home gets none. |
| **Have an adoption compare the copies' last confirmed changes.** | Chosen. Every range stores that version for its [marks](../5300-a-restored-home-with-no-follower-to-ask.md). A home whose version is lower went back to before the copies parted, so the kept copy has all that it has. |

**Fix.** Cells report that version for such copies. `cell adopt` waits for that report, and moves the span to the later copy, in the same way as to a standby. It says so, and that jobs may be missing.
Status names the cell to bring back first. An old home counts only if its successor went back to before the promotion, so that both versions come from one cell's clocks.

Our first version knew only of the dismissed standby, and its story passed. The real fleet then kept 4 of 8, which showed the old home's half. It now keeps all eight.

Our second version waited only for a cell that had reported in the last 3 s. An independent test (probe-1) followed status's advice half a second after starting the cell, and lost all eight in four runs of four.
A silent cell now counts until it has been retired. The adoption opens the home's other spans meanwhile, and exits 4.

**Test.** `TestStoryAnAdoptionTakesJobsFromTheLaterOfTwoCopies`.

**Cost.** An optional field in reports, in the directory's record and in the command's JSON. A cell that reports but cannot read its copy holds up the adoption until it is stopped, as the refusal says.
If the cell is lost, its retirement is one more command before those jobs run again.

**Left.** An adoption does not wait for a cell that was failed over with `--stopped`, as status says.
A copy whose last confirmed change is from before folder format 8 has no version, and is not chosen. If both cells are restored, and the kept copy to the middle of its backfill, it can be later and yet lack jobs.
