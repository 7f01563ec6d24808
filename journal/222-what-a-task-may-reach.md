# What a task may reach

> **Superseded in part.** Each run has a user of its own since [800](bugs/800-a-user-id-and-a-pid-namespace-for-each-run.md).

## The problem
On a root node a task runs as `nobody`, and must not read the node's data. Yet its work folder lies inside the data folder, which often lies
inside `/root` or a test's private folder.

## Options
| | Full paths work | Deleted with the data, and counted on its disk | Needs |
| --- | --- | --- | --- |
| Change folder, and then user | No | Yes | |
| Open the parents to search | Yes | Yes | Changing folders that are not ours |
| Work folders in `/var/tmp` | Yes | No | |
| **Mounts of its own, which cover the first private parent and rebuild one path on the cover** | Yes, and the same inside and out | Yes | The right to mount |

The last hides only what the user could not reach. Where root may not mount we fall back on the first. The tests pass both ways, and as an ordinary user.

## Fetching a path
A root node that copied any file for a task would hand out its own keys. It opens the source on a thread that has the user's rights to files. That is not enough in
`/proc/self`, where the kernel asks which process is calling: `/proc/self/fd/N` leads to an open file past every private folder above it. So such links are refused, and
`/proc` is too.

## Cgroups
We write the files ourselves, in about 270 lines, since we need only a few, and containerd's library comes with D-Bus and a container runtime's types. We also wanted the child to be in its group
from its first instruction with no helper process: v2 has `CLONE_INTO_CGROUP`, and with v1 the forking thread steps in and out.

A task that states no CPU gets no weight either. A weight for its nominal tenth of a core would be a tenth of any ordinary process's, and starve it on a busy machine.

The tests of package `runner` really ran on:

| | As root | As another user |
| --- | --- | --- |
| v1 (Linux 7.3) | Limits held | No right to write; no limits |
| v2 (Linux 6.1, in an emulator) | Limits held | Limits held, in a delegated group |

The lines for systemd in `docs/jobs/tasks.md` follow its manual, and were not run. A test of the parser found that a cgroup outside our namespace (`/../a`) was taken for `/a`.
