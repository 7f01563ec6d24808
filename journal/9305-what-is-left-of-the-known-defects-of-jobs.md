# What is left of the known defects of jobs

- Date: 2027-01-10. Status: current.
- Problem: a reading of the project's records listed these as wrong answers or holes. known-26 and known-62 are now fixed. For the rest, this says why no fix exists, or that one does and was not built.

## No fix exists

One reader accepted these three, and refused two more, which are now in the table below. A second accepted only the frozen machine, so **the other two count as open**.
That of records-19 does not show why a silent cell that returns, and reaches the home, must go on running the task. And known-27's 3 s is a setting of the cache, which could be lower.
That reader also noted that known-49 has a second case, a node that hears nobody in its first 2 s, which nothing here covers.

**records-19: both copies of a job are restored while its task's cell is silent.** Take two histories. In one, the job passed a task to cell C after the backup was made. In the other it did not, and C has died.
After the restore, all that the home can read or hear is the same in both. In the second it must start the task, since a lost task runs again and a dead cell holds up no other. So it starts it in the first too.
C cannot stop by itself, since a task that has been passed on is promised to run on whatever happens to its home. A witness in a third place only adds to the set that must be restored or silent.

**known-13: a frozen machine.** The scheduler cannot tell a frozen machine from a dead one, and must start the task elsewhere within 30 s. On waking, the kernel may run the task before anything that would kill it.
Only fencing at the resource helps, and the store does that. To pause the guard and the supervisor is not enough by itself, since the node then kills the task (`TestTheNodeStepsInForPausedKeepers`). With the node paused too, it is the same case.

**known-27: a DNS answer is up to 3 s old.** A task can die just after any answer, so none can be current when it is used. A caller must try the next address in any case.

## A fix exists, and was not built

| Defect | The fix, and why not |
| --- | --- |
| known-27: `job list` lacks the jobs of a cell that is down | Read them from the standby, which has every accepted job. That is a second way to open a shard. The list names the silent cell, so it claims nothing false. |
| known-49: a node that missed a change gives a task an old secret | A start order could carry the secret's version, and the node wait for it. That leaves only a scheduler that missed it too. It was first taken to need a majority at every start, and the time then ran out. |
| known-13 and known-52: without root, tasks can signal their node and read its files | User namespaces, where the system allows them without privileges. They are a new sandbox, and cannot hold on every such node, so those nodes run only admins' jobs. |
| known-55: a container's system calls are not filtered | A default seccomp profile. It would break images that work today, and so needs a way to opt out, which is a feature. |
| known-55: an admin's job can write every table | That is the documented default of a job with no `tables`. To change it breaks every such job. |
| known-56: a hostile task hides its use of the disk | The file system's quotas, which the manual advises. They need the operator. |
| tasks-10: no scheduled run starts while the standby is down | Below. |

**known-22,** a success that no node reported, was seen once and has no record. [Bug 573](bugs/573-a-success-that-nobody-saw.md) searched 6,000 jobs for it, and every drill now checks for it. No new lead has come.

## tasks-10

Each time is accepted once, so a run must be on record wherever the job could go on after a failover. With the standby down, the options were these.

| Option | |
| --- | --- |
| Start anyway, after a wait | If the home is then lost and the standby returns, it accepts the latest time again, and calls the earlier ones `missed` although they ran. |
| A successor runs no time from before its failover | Every ordinary failover would lose a nightly run. |
| A majority of the cells notes each run, and a successor asks a majority before it keeps time | Sound in a fleet of three or more, and the one to build. Each cell must store those runs and drop them again, and every failover must hold its schedules until the answers have come. |

None was built. What did change is that each such time is reported as `missed`, and that the latest runs once the standby is back or has been failed over ([bug 9302](bugs/9302-a-schedules-runs-hid-each-other.md)).
