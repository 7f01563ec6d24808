# A planted bug showed in another way

With `own-clock-for-jobs` planted, one of the first three failing seeds had to show a wrong date. After the fixes had shifted the schedules, all three (7, 13 and 34) said that an accepted job was dropped.

That is the planted bug too. In each trace the scheduler's machine had its clock set a year ahead or behind, and a job that has ended is forgotten after 24 hours. The three seeds pass with no bug planted.
In the first 90 seeds, 8ccf7e51 shows four wrong dates and no dropped job. The present code shows two and three.

The test now treats a dropped job as a side effect, as it does for `unfenced-node`. It still fails unless some seed shows a wrong date or an early end.
An independent review read the traces, and accepted this. It noted that such seeds no longer count toward the three failures.
