# systemd could not restart a node beside its tasks

- Bug: contracts-4, the half that [5388](5388-an-adopted-task-gets-its-limits-again.md) left
- Found by: an independent reading of systemd's source
- Test: none in the suite, whose machines have no running systemd and no controllers in cgroups v2

We ran the guide's unit in one emulated machine, with Linux 6.1 and cgroups v2. A batch node had one task, and was restarted by `systemctl restart` and then by SIGKILL.

| Unit | systemd 252 (Debian 12) | systemd 262 |
| --- | --- | --- |
| As it was | Nine starts failed with `219/CGROUP`, until the task's lease ran out and it was killed. | The task ran on, and had its limits again. |
| `ExecStartPre` turns the controllers off | The same. | The same. |
| `ExecStopPost` turns them off | The node started at once. The task ran on, and had its limits again. | The same. |

The first run of the last row on 252 printed nothing after the cell was founded, before any restart, until its time limit. The host was very short of CPU. We did not trace it.

## The cause

The node turns controllers on in the unit's cgroup, and its tasks keep that alive. The kernel lets no process into such a group, and older versions of systemd put the new node there.

## The fix

The unit turns the controllers off when the node has stopped, as the newest systemd does by itself. The next node turns them on, and sets the limits of the runs that it adopts.

## Cost, and what was not tested

Tasks have no limits while their node is down, which their leases bound at 12 s. By the kernel's rules, the memory that a task had before stays on the unit's account, so it can then take its limit once more.
A second, delegated unit for the tasks would avoid both, but needs a new setting. Versions 253 to 261 were not run. By their source, 258 to 260 have the bug too.
