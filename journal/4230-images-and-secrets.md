# Images and secrets

A service had to be shipped as a tarball that relied on the host's Python, and its password lay in clear text on every node that stored its job.

## Where the container lives

Every promise about tasks rests on the supervisor being the parent of all a task's processes, in one PID namespace and one cgroup.

| Option | Why it was or was not taken |
| --- | --- |
| Run `runc run` as the task's command | Notice would reach the container twice, and the reported process would be runc's. runc also moves the container to a cgroup of its own. |
| Extend our sandbox with `pivot_root` and devices | That is a runtime of our own. |
| **`crun run --detach`, with no PID namespace and no cgroup** | Taken. crun exits, and the container becomes the supervisor's child. No code for leases, limits, adoption or output changed. |

Debian's crun 1.8 refuses a machine that mounts both versions of cgroups, even when it is told to manage none. It is shown only version 2.

A user namespace would let an image run as its own root, but each run's ID differs, so the layers would need a mapped mount for each. Instead the files' group gets their owner's rights.
Images that must switch users do not work.

## The cache

Syncing a layer's thousands of files would take long, and syncing the file system would stall the store's log. So nothing is synced. A blob is checked each time that it is read,
and an unpacked layer is trusted only in the boot that made it.

One node for each blob, chosen by a hash, would have to send it to 1,500 others. The nodes form a tree of fan-out 8 instead. In the test, three tasks on three nodes cost the registry one request for each blob.
Cache entries are named by registry and login as well as digest, for the reason in [892](bugs/892-a-checksum-alone-gets-no-cached-file.md).

## Secrets

| Option | Why it was or was not taken |
| --- | --- |
| A system table | A task could not start while another cell, the secret's home, was down. |
| A key in each data folder | It would lie beside what it encrypts. |
| Only signers decrypt | No task could start while the directory was down. |
| **In the keyring, with the key only in nodes' memory** | Taken. |

The first design granted a secret to a job's name alone. But any token with the role `jobs` may stop a job and use its name, so the grant also names who may submit it.

## Figures

One run on a busy machine, with an image of 2 MB. From `job run --wait` to its return, over 40 jobs that exit at once:

| | Median | Worst |
| --- | --- | --- |
| A plain task | 111 ms | 2,724 ms |
| A cached image | 139 ms | 234 ms |

The plain task's worst case was not explained. Lending four nodes with `--prefetch`, until the service was healthy on them, took 0.35 s.

## Not done

The job drills play only plain tasks. One test kills a container's node while the registry is down. No large image, and no large loan, has been timed.
The scheduler does not know which nodes can run images.
