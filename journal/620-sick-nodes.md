# A node that is slow but alive

2027-01-01. Status: current. Commits: "sickness: a node that is much slower than its peers gives up its leaderships", and those that follow it.
The rules are in [docs/concepts/sick-nodes.md](../docs/concepts/sick-nodes.md). [621](621-a-lossy-link.md) is about packet loss.

```sh
journal/620-measure.sh ./cellstone 0 4 60000 cpu disk     # or: neighbors loss
cellstone drill sick-node --light-record --nodes 3 --cores 12 --rate 60000 --record-rate 200
```

## The problem

A node was unfit to lead only if its disk was full or had nearly hung. One that was short of CPU answered every heartbeat, so it went on leading,
and its ranges refused requests for as long as the fault lasted. If its peers did elect another leader, the controller moved the leadership back.

## How others solve it

- TiKV gives each node a *slow score* from 1 to 100, from sampled requests. Its placement driver can evict the leaders of one node whose score
  reaches 80, and waits for a recovery time before it gives them back.
- IASO (Panda and others, ATC 2019) has peers score each other by timeouts, and isolates an outlier within minutes.
- Lifeguard (Dadgar and others, 2018) has a gossip member judge its own health, because a slow member otherwise accuses healthy ones.
- Envoy ejects a host that is an outlier among its peers, for longer each time. BGP damps a flapping route likewise (RFC 2439).

We take the comparison with peers and the growing probation. But we have one second, so the verdict cannot wait for a controller, which may itself
run on the sick node.

## The options

The script gave each of three nodes 4 cores of a quiet machine, and offered 60,000 asynchronous writes a second with as many reads.
Each fault lasted for 4 s. Each cell of the table has three runs. The p99 is that of the worst of the last three seconds. Before a fault it was 8 to 55 ms.

| Option | Fault | Verdict after, ms | p99, ms | Refusals |
| --- | --- | --- | --- | --- |
| No detection (`49d7794`, *measured*) | 10 ms in every 40 | Never | 465, 987, 958 | 30,757, 51,542, 66,297 |
| | Two busy processes on each of its cores | Never | 1,491, 206, 236 | 125,598, 0, 0 |
| | Syncs take 40 ms longer | | 150, 17, 18 | None |
| Late timers only ("drill: sick-node slows one node, ...", *measured*) | Busy processes | 1,238, 1,045, 1,188 | 2,179, 350, 113 | 158,723, 6,254, 0 |
| **Late timers and the kernel's run queue** (*measured*) | 10 ms in every 40 | 680, 604, 606 | 57, 52, 64 | None |
| | Busy processes | 643, 559, 568 | 52, 65, 60 | None |
| | Syncs take 40 ms longer | 409, 573, 610 | 17, 23, 23 | None |

The cost was not measurable: 20,100 to 21,300 writes for each core-second with the detector, and 18,200 to 21,200 without.

| Option | | Why not |
| --- | --- | --- |
| The controller compares the nodes' reports | *Not built* | Reports and orders would use up the second, and the controller may be the one that is sick. |
| Followers depose a slow leader | *Not built* | A sick follower would see every leader as slow. Nor can a follower tell a leader's own load from a fault. |
| A limit on the latency of requests | *Not built* | An overloaded node would pass its load to the next, which would pass it on. |
| Fixed limits, with no comparison | *Tested* | Every node of a crowded machine is then sick. Four scripted tests fail. |

We took out each of twelve rules of the detector in turn. Scripted tests failed for most. For the rest we found the false verdict that the rule
prevents, and added a test of it. So no rule was removed.

## The target

At half of full load, with one node running for 10 ms in every 40, there should be no refusals, and p99 should be within twice its usual value
after the first second. We *measured* the drill's scenario `cpu` on a quiet machine: three nodes on 12 cores, and blocking calls through one client.
Full load is taken as 120,000 writes a second. The build also had the adaptive heartbeat timeout, and the changes of [640](640-an-event-loop-that-does-not-wait.md) and 641.

| Writes a second | Round | Led nothing after, ms | Refusals | Usual p99, ms | Worst p99 after the first second, ms |
| --- | --- | --- | --- | --- | --- |
| 60,000 | 1 | 690 | **29,855** | 1,589 | 270 |
| | 2 | 739 | 0 | 12.5 | 21.4 |
| | 3 | 603 | 0 | 16.0 | 27.0 |
| | 4 | 806 | **1** | 14.3 | 27.1 |
| | 5 | 660 | 0 | 10.9 | 18.1 |
| | 6 | 786 | 0 | 9.5 | **23.3** |
| 40,000 | 1 to 3 | 617 to 655 | 0 | 7.1 to 7.5 | 9.5 to 11.1 |

So the target is met in three rounds of six, and narrowly missed in two. In the first round the cell was already overloaded before the fault,
just after the load had started; we did not find out why. No leadership came back while a node was sick. After a cure, the node led again in 8 s,
and in 13 s after a relapse, with `--steady-after=2s`.

Without those changes, two undisturbed rounds had 14,320 and 2,664 refusals, and a p99 of 303 and 26 ms against a usual 32 and 22.
A verdict after four slow windows would come about 100 ms sooner (*derived*). We tried it, and one brief cut then makes a node sick.

## Healthy nodes on a crowded machine

We ran the tests of `cmd/cellstone` with the race detector, two at a time, on two cores that also ran the simulations. In 45 tests, the comparison
with peers gave 13 verdicts, all in three tests of large fleets. Such a node really was several times slower than its peers for a while.
No test failed because of a verdict, which moves only leaderships and does not keep a cell from being settled. The older rules for a hung disk fired
10 times. They now show in the status as sickness, where they used to be silent.

## What we got wrong

- A late timer looked like enough. But Linux favors a thread that has slept, so timers are nearly punctual among busy neighbors.
- Then the busiest node of a crowded machine was found sick, because its own goroutines delayed its timers. A node now counts as loaded if it would
  be using most of its processors but for the run queue.
- A sick node at first counted as not steady, like one that has just returned. That would have stopped its ranges from splitting for as long as
  the sickness lasted.

## What is left

- A batch node has no peers, so it is never sick, and goes on getting tasks.
- The verdict is in memory, so a restart ends a probation.
- On one of the drill's runs, the machine's own host kept its processors waiting for 100 s in all. A node was then found sick in `all-cpus`,
  and one in `own-load`. In the two undisturbed runs, none was.
