# Containers in drills, mixed fleets, and lending to an image

[4230](4230-images-and-secrets.md) left the job drills without containers, and no loan to an image had been timed.

## Three faults

All three were found by reading. The tests of the first two failed before their fixes. The third's test needs the new field, so it was never run against the old code.

| Fault | Fix | Not taken |
| --- | --- | --- |
| A task whose image took over 8 s to fetch lost its lease, and its node then took no other job for 10 s. | Images may take any time, as files already could. | |
| With the registry down, a node asked only its ancestors in the tree. If the root had died or lost its disk, the task failed though its cell had the image. | A node that finds the registry down asks all its peers for a cached copy, 32 at a time. | Searching after any error. A refused login must not be answered from a cache. |
| A node without `crun` failed each task with an image. It stayed the emptiest, so it could get the retries too. | Nodes report what they lack. Placement, sharing between cells and loans heed that. | Refusing the job. Queued, it starts once a node is equipped. |

Where no node runs images, such a job is now queued with the reason, where it used to fail. Two tests relied on the failure:
the branch of `TestTasksRunInImages` without root, and the setup of `TestAPrefetchSendsNoLoginToASubmitterWhoHasLostItsGrant`.

## Drills

The four job drills now play containers by default, with the registry down from the start of each scene. The festival does not.
The image holds the whole program, which each node stores twice. So the existing tests keep their plain workload,
and `TestContainersRunAgainWhileTheRegistryIsDown` plays two scenes on six nodes. It passed five times of five, and took about 100 CPU-seconds each time with the race detector in the test's own process.
The drills' registry is go-containerregistry's, so that a user need install none. The other tests use Debian's.

Each of these ran once, on two cores of a busy machine, at 100 or 200 writes a second. The first three passed.

| Drill | Scenes | Containers | Their reruns | Fenced writes | Slowest rerun |
| --- | --- | --- | --- | --- | --- |
| `task-failover` | The seven that fit three domains | 101 | 7 | 14 | 13.7 s |
| `zombie-task` | `agents`, `quick-regrant`, `frozen`, `unsupervised` | 81 | 11 | 173 | 19.1 s |
| `loan` | `lend`, `cut-off` | 123 | 14 | 108 | |
| `cell-jobs` | Interrupted for lack of time at the end of `drain`, so its record was not checked | | | | |

In `loan`, the lent nodes served after 17.8 s, and after 35.9 s when one was cut off. That fleet was starved: checkout's median latency was 222 ms.

## Figures

All are from the same two cores, with Debian's registry. The first four rows had 39 nodes in three cells, and the checkout example as an image of about 12 MB.
Nine nodes, or 23%, were lent. They were full of batch tasks that used all of their 10 s of grace.

| What | Result | Target |
| --- | --- | --- |
| The first loan, until `loan create --wait` returned. A lookup then listed six of the nine new tasks, and the rest were not timed. | 11.7 s | |
| Two later loans, until each new task had placed an order. The second had `--prefetch`, but most nodes had the image by then. | 15.5 s, 14.3 s | 30 s |
| From `job run` to 27 healthy tasks, with nothing cached | 6.3 s, and one request from each cell for each blob | |
| One caller through HAProxy and DNS, while the loan was returned and a machine was killed | 176 orders, no error, stock exact, slowest 1.04 s | |
| `job run --wait` with a small cached image, 200 times | Median 119 ms, p99 143 ms, worst 240 ms | 1 s at p99 |
| A layer of 219 MB and 13,500 entries, on three nodes | 5.9 s, and then 0.13 s | |
| The checkout example from a registry held to 1 MB/s | Healthy after 12.8 s | |

## Not done

- Neither the drills nor the changed tests were run without root.
- The scenes that the table leaves out have not been played with containers.
- The scheduler does not know a node's architecture, or whether it can mount an overlayfs.
- If the registry is down and no node of the cell has the image, the task fails and uses up a retry. A cell that takes over another's jobs can meet this.
