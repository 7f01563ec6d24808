# An adoption dropped jobs that a standby had

**Found by** an independent test of restores (history-1).

**How it showed.** A home was restored while its standby was cut from the directory. `cell adopt` exited 0, and five accepted jobs
became `unknown_job`, although the standby had them all.

**Cause.** An adoption took every span that had gone back and was not being rescued. A rescue needs a report from the standby, so
a silent standby counted as a damaged one. A failover of that standby had the same effect, with no `cell adopt` at all.

**Fix.** Jobs that are known to be behind are adopted only by a command, and only if the standby has reported damage or has been
failed over (`adoptable`, `opensUnasked`). Otherwise they stay closed, and move to the standby when it reports. The command says
when it has adopted jobs. `cell forget` of the standby also ends the wait, and now begins a new epoch in a home that was closed for it.

**Test.** `TestStoryAJobWaitsForASilentStandbyThatHasIt`.

**Cost.** Those jobs stay closed for as long as the standby is silent. If it is lost, the operator needs one more command.

**Not fixed.** A home that never reached its standby does not know that it is behind, and still opens when that standby is failed
over (records-1; see [5204](../5204-marks-in-the-directory.md)). No salvage lists jobs, so those that are given up are not named one by one.
