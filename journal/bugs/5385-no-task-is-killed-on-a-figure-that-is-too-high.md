# No task is killed on a figure that is too high

- Bug: public-3
- Found by: a trial of faults that other systems' users have reported
- Test: `TestMemoryThatWorkersShareIsCountedOnce` in `internal/jobs/runner`, which `TestRootInAContainerKeepsTasksApartAndMeasuresTheirFiles` runs again without `CAP_SYS_PTRACE`

On a root node in a container, a task of 50 MiB with eight forked workers was killed for passing 200 MiB.

Root may not read another user's `smaps_rollup` there. The poll fell back on the sum of the resident sizes, which counts each shared page in every process.

The poll now reads that file as the task's user. If it still cannot, it uses a lower bound: the largest process. A child of `vfork` was counted twice for the same reason, since `kcmp` needs the
same right. Without `kcmp`, a child is now left out if it has run no program and a thread of its parent is in an uninterruptible sleep.

## Cost

Without cgroups, a task of many processes that are not dumpable can pass its limit unnoticed. The kernel still kills tasks before the node when the machine runs out.
