# The promises, checked on separate machines

2027-01-01. Status: one failure is open. Run 5 repeated the check after the fixes in [599](bugs/599-what-the-last-soak-found.md), and run 6 after the later work on speed.
Somebody who wrote none of the code under test made this check.

```sh
cellstone drill record --addr HOST:7400 --duration 215s --rate 1500    # on a machine that stays up, while others fail
cellstone drill record --addr HOST:7400 --duration 140s --rate 500 --sole-operator --failover east-1 --after 25s --max-loss 5m
go test ./internal/platform/adminapi -run LosesPower
go test ./internal/control/controller -run NewControllerDoesNotCall
go test ./internal/lab/check/history -run TestEachCheckBetweenCellsCanFail
```

**Six runs recorded 6,263,055 calls, and none got a wrong answer.** They found a command that hung and a false report. Reading found
a hole in the checker. All three are fixed. **Run 6 failed two checks,** because an overloaded node with a full disk left some calls unanswered.
That is [not fixed](#run-6-an-overloaded-node-on-a-full-disk).

## Why
A drill kills processes, so the page cache survives and every connection is closed. It also injects its full disks and wrong clocks.
Since the last real power cuts ([080](080-the-first-measurements.md), [103](103-three-regions-on-separate-machines.md)), the log has become preallocated,
nodes have learned to run on full disks, and time, leases and the directory have changed.

## The method
Four fleets ran at once on 23 virtual machines of one core, with ext4 and without TLS. One more machine recorded every call, on a clock that no fault touched.
A power loss drops unsynced writes and closes no connection. Every figure is measured.

| Fleet | Load, a second | Faults, in order |
| --- | --- | --- |
| One cell of six, in three domains | 1,500 recorded requests (500 in run 1), 500 checkout writes, and six tasks that log their ticks | One node loses power, and then one domain. All lose it six times: once 3 s after a restart, and three times with slow syncs. |
| One cell of three, with the mutant `early-ack` | The same recorded rate | The same six power losses. The check must fail here. |
| One cell of three | 500 recorded, 500 checkout | `date -s` moves a clock by a second and a year, each way. A task fills the disks. One, two and three disks fill up. All lose power, and restart on full disks, one of them a year ahead. Space is freed. |
| Cells of five, three and three, and nine directory nodes on the same machines, with round trips of 80 ms | 500 recorded, and a new client for each write to 48 keys | Each link in one cell is cut for 14 s, and then one between cells. Three of the metadata range's five voters lose power for 36 s. Three clocks go wrong. East is cut off, loses power 4 s later, and is failed over. The machine that serves the request loses power. Another restarts. East returns, and every machine loses power. |

The recorded load has keys with a ttl, requests at and over the size limits, backups, and the JSON and Redis listeners. The last fleet was recorded in two parts,
because the checker leaves out some tags of a cell that was failed over. A separate script held the records, the status of each second and the tasks' ticks
against the promises that the checker does not cover.

| Run | Code | Calls | Wrong answers | Findings against the mutant | Other checks that failed |
| --- | --- | --- | --- | --- | --- |
| 1 | 49d7794, with changes to the recorder | 734,582 | 0 | 3 | The two faults below, and two mistakes of ours |
| 2 | With both fixes | 1,134,037 | 0 | 106 | One mistake of ours |
| 3 | The same, on that day's later commits | 1,122,168 | 0 | 41 | None |
| 4 | 13d2674, with the new client, timeouts and sick nodes | 1,112,819 | 0 | 0 | The mutant was not caught: see the last section |
| 5 | 839b54a, after the fixes in 599 | 1,081,142 | 0 | 46 | None |
| 6 | 179826e, with the slower disks of run 5 | 1,078,307 | 0 | 1 | Two, after the power loss on full disks: see below |

## What is promised, and what we saw
The numbers are those of [docs/promises/README.md](../docs/promises/README.md). Figures are from run 3.

| Promise | Result |
| --- | --- |
| P1 to P4, P22: acknowledged writes are saved, reads are linearizable, and a request applies once | Held. The cell that lost power had 247,880 writes and 61,822 repeats. Writes resumed within 2 s of each restart. |
| P2, P17: any minority may fail | Held. Losing a node and then a domain failed no call of a Go client that had a timeout of 1 s. Stalls were not timed. |
| P5, P6, P15: remote reads show a prefix, and lag never understates | Held, for 17,338 remote reads. |
| P7, P8: a failover fences, and drops only what it said it might | Held. It stated 11.04 s, and dropped acknowledged appends from a run of 3.9 s. Salvage listed all 168 dropped appends. None of the 948 that had waited was lost. |
| A failover's record is durable | Held. The retry, three repeats, status and the event log agreed, the last five after every machine had lost power. |
| P9, P10: no majority, no answers; one leader | No refused write was ever read. No client was on the small side of a cut. |
| P11 to P13: one instance, no job dropped, a rerun within 30 s | Held. No two of 27 instances overlapped, and lost tasks ran again within 15.5 s. |
| P18: no order is lost | Held. The stock balanced in both cells that ran checkout. |
| P20: ranges serve without the metadata range | Held. All 342 writes by new clients to ranges with a majority succeeded. |
| P20: ranges and streams go on through one cut link | Held for every call to a home. The greatest lag was 2.8 s. See also what is left, below. |
| P20: a region and one more machine may be lost | Held. All 1,010 writes to the other regions succeeded, and the failover needed no override. |
| One wrong clock does no harm | Held. Status gave each offset to within 30 ms, and the node led nothing. No call failed, and every put was dated within 101 ms of its call. The cut-offs had true dates. |
| A full disk refuses writes and answers reads | Held with no block free, and after a power loss. Every read was answered, and writes were refused as `disk_full`. |
| Tasks cannot take the store's disk space | Held. The task was evicted, and no call failed. |
| No key is deleted before it expires | Held, for 10,545 writes of a ttl. |
| What is admitted can be committed, streamed and backed up, and the rest changes nothing | Held, for 163 requests at a limit, 239 over one, and 27 backups. |

**Not checked here:** P14 (pauses), P16 (overload), P19 (loans), P21 (old disks) and P23; restoring a backup; tasks' tokens and memory; unknown fields; the limits of
queues; the task that was reported to have succeeded unseen; TLS. [594](594-the-fifteen-faults-from-outside.md) and the drills cover those on one machine.

## Faults found and fixed
**A failover request hung when its node lost power.** The failover itself finished in 10 s, but its caller waited for the whole of its 30 s. A killed process's
connections are closed by its kernel, so no drill had seen this. With Go's default TCP keepalive, a silent machine is noticed after 165 s (derived), and
`cell failover` waits for only 120 s, so it would never have asked another node. Had the node died before the fence, nothing would have been failed over meanwhile.

| Option | |
| --- | --- |
| A deadline for each attempt | Not built. A node may rightly take 39 s over a failover, so the deadline would be either slow or wrong. |
| Ask the node for its status meanwhile | Not built. A machine that has restarted answers, while the old connection stays dead. |
| **A shorter TCP keepalive for admin calls** | Chosen. It gives up after 10 s of silence, and never on a call that is only slow. In runs 2 and 3, the retry succeeded 10 s and 16 s after the first request. |

It does not notice a paused process, whose kernel still answers, or a machine that dies before it has acknowledged the request.

**A new controller called every range stopped.** When a domain took the controller with it, one status said "not serving 13 of its 13 ranges", while no call
failed. The new controller had no reports yet, and took that to mean no leaders. It now says which reports it waits for. The code is still `no_leader`, and
a fleet's verdict can still say for that moment that some keys are out of reach.

## Run 6: an overloaded node on a full disk
After the power loss on full disks, the check demands that every read is answered and every write is refused as `disk_full`. In run 6, 5 of 1,961 reads and
24 of 12,376 writes ended as `overloaded` or `timeout` instead. All were sent 22 to 25 s after the restart. No answer was wrong, writes resumed once there
was space, and every other check passed. We did not repeat the run or change the check.

**One node of one core was offered over ten times the usual load, and fell behind.** It led all seven ranges, because one of its peers was behind and the other had a
wrong clock. The load came from `bench checkout`, which resends a write every 25 ms until its outcome is known. The power loss left hundreds of writes
unknown, and a refusal as `disk_full` does not settle such a write, so they were resent until space was freed. The earlier runs had the same resending, and its size varies.

| Measured in that cell | Run 4 | Run 5 | Run 6 |
| --- | --- | --- | --- |
| Requests a second, before any disk was full | About 2,000 | About 2,000 | About 2,000 |
| Requests a second, from 14 to 23 s after the restart | 13,524 to 17,596 | 32,970 to 35,577 | 22,425 to 28,920 |
| Time to answer a status, over the same seconds | 0.03 to 0.17 s | 0.03 to 0.07 s | 0.09 to 0.40 s |
| Attempts of the checkout load that left a write unknown, in the whole run | 257,799 | 649,116 | 556,717 |

In run 6 the rate served then fell to 13,017 a second, and admission control refused 4,259 a second. The recorded calls were among those refused.

**We have not proved why this node was slower than the one in run 5,** which served more. To look for a regression, we ran both commits on each of three machines, four
times each. Three nodes shared one core and had 100 MB of disk space left, and 600 callers on other cores each resent one write of 1 KiB over loopback, with no pause.

| Thousands of `disk_full` answers a second: median (range) | 839b54a | 179826e |
| --- | --- | --- |
| Machine 1 | 114 (99 to 121) | 103 (96 to 106) |
| Machine 2 | 141 (139 to 144) | 142 (135 to 150) |
| Machine 3 | 156 (143 to 171) | 154 (144 to 160) |

The ranges overlap on each machine, and the machines differ by more than the commits do. The rates are also several times those in the check, where the same core
carries the machine's tunneled traffic and the loop that keeps its disk full. In run 6 the node's machine also lost 30 s to CPU steal in 452 s, but we do not
know when. All that points to the machine. However, the comparison had no restart, no reads and no disk with zero blocks free, so it does not rule out a regression in those.

There are two remedies, and neither is built. A range could answer reads ahead of writes that it is going to refuse, which would protect the reads but not the
writes' error code. Or the checkout load could back off while a write stays unknown. That changes the test's workload, so it would need a replacement as strict, and an independent review.

**What run 6 does not show about the changes since run 5.** Its stores are small and its rates low, so it does not test warming up a large store, Bloom filters
that fill, or flushes and compactions that fall behind. It does not overload a client, starve a node on purpose, or end an exit helper. It did use the checker's new
surveys ([565](bugs/565-spans-and-streams-in-one-answer.md)), and no restarted node called its disk sick ([682](bugs/682-a-disk-that-only-looked-hung.md)).

## Our own mistakes
- **In run 1 the disks were not quite full.** ext4 refused further writes with 76 KiB left. We now take the last blocks with `fallocate`.
- **We demanded that a node with a wrong clock lead nothing while every disk was full.** No other node is fit then. It led all seven ranges, and dated nothing wrongly.
  docs/concepts/clocks.md allowed that, and docs/promises/README.md now says so. The clock now stays wrong after space is freed, and the same check is made then.
- **In run 2, two of 57,756 writes were refused as `overloaded` in the part with wrong clocks,** one of them when no clock was wrong. The recorder gives one write in twenty
  a timeout of 2 ms, and the record did not say which. Our script guessed from durations and codes. The client's code shows that both must have been such calls,
  since neither client had used up its retries (derived). The record now marks them, and the script excuses exactly those. Run 2 cannot be judged that way.

## Are the changed tests as strict?
| Change | Verdict |
| --- | --- |
| [591](591-a-review-of-tasks-disks-and-restored-tests.md): the checker reads a reply that is a repeat | **It was still weaker than before a98ec30, and is now restored.** After a lost reply, a repeat passed with more loss than any request had allowed, with an unknown loss that nobody had accepted, or with any figures if it did not have exactly one record. Five such records passed, and now fail. |
| 591: the simulation demands that a reply's streams equal its records | As strict, by reading. |
| 591: the lost case of `TestMemoryLimit` | As strict. It has the same task, limits and expectation, and it ran with cgroups. |
| [561](561-the-exact-cut-off.md): the exact cut-off | Stricter than the window, and as strict as the first check. We made three mutants of our own, two of them by 1 µs, and it caught each. |
| [562](562-the-extra-load.md): the extra load | As strict, by reading. Each new exception in the checker needs a Redis call, a ttl or a request at a size limit, and the main load has none. But `drill record` still slowed the extra load whenever answers were slow, as in a fault. It no longer does. |
| [563](bugs/563-a-large-entry-on-a-narrow-link.md): `lag-limit` leaves out large requests and backups | As strict as before, since it never had them. No drill sends a large request to a table with a lag limit behind a narrow link. |

We did not examine again the other rows of 591's table, which are that reviewer's verdicts on other people's changes.

## What is left
In run 4 the mutant was not caught, so that run does not show that acknowledgments wait for the sync. The other runs do. In each power loss, one of its
machines answered 12 to 56 ms longer than the others, and probably synced what had been acknowledged. We have not proved that. `TestPlantedBugsAreCaught` catches
the mutant on the same commit. Run 5 was made stricter for both cells, by slowing their disks to 150 operations a second instead of 400, and it caught the mutant.
Run 6 caught it too, but with only one finding, so the margin is thin.

At the end of run 5 the fleet was serving, but status did not call it settled. Its only listed problem was the failed-over cell that had not been salvaged. We did not find out why.

Seven times in run 4, a restarted node called its disk sick for 5 s. A sync is timed from the start of the event loop's iteration, so a long log replay can look like a hung disk (derived).
[682](bugs/682-a-disk-that-only-looked-hung.md) confirms that, and fixes it.

In run 3, 4 s into a cut link, eleven remote reads timed out within 2 s, and five ranges of that cell then elected a new leader. No cause was
logged, and the other runs did not show it. A disk or a virtual machine that hung for a second would explain it, but we have no evidence of either.

To test the stricter checker, we ran all of `split-brain` as five fleets at once, on four cores of a very busy machine. Three passed. Two failed with `call_hung`
(seed 2149372167) and `checkout_unverified` (seed 2539018564). In both, the recorder itself was starved, and calls with a timeout of 1 s took many seconds to return. Each
of the two seeds passed when it ran alone. That points to the machine, but does not prove it.
