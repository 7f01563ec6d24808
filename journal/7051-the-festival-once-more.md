# The festival at full rate, once more

## The question, written before any machine was borrowed
[6760](6760-the-festival-at-full-rate.md) held 300,000 writes/s, and showed that one machine of 32 cores is full at 200,000. Since then leaders go by all their work ([6860](6860-leaders-go-by-all-their-work.md)) and move less ([6831](6831-leaders-that-kept-moving.md)), and neither change has been measured.

1. What rate is now served whole for three minutes, through a power loss and a limping machine, and what gives way above it and at 1,200,000?
2. At that rate, does anything move when 3% of a cell pauses for 4 s? Does a failover behind saturated links drop more than it stated? Do the lost cell's neighbors cascade?

The smallest cluster that compares with 6760's best is ten machines of 8 cores for each cell. The load has twelve, and more for the full rate.

## The method
The code was `c88ff560`, and the method that of 6760: three cells of 30, three nodes on each machine, TLS, and 80 ms between regions. The load was asynchronous, with dated ids, from twelve machines near every region. We could not afford more for the full rate.
Every figure is *measured*, in one run. The runs followed one another on one fleet, in the order of the table, so the first one's splits and leaders helped or burdened the rest.

**The hosts withheld up to 55% of a server's time, and up to 52% of a caller's.** So the load was still late at times, although it used only a fifth of its cores in the long runs.

In each long run a machine was cut off and lost its power at 60 s, for 40 s. From 125 s, another machine's nodes ran for 10 ms in every 40, for 40 s.
The dead machine's three nodes had the kind of disk that drops unsynced writes, except for one of them in the run at 300,000.

## The rate
**The target is still missed by a factor of four.** 300,000 writes/s is again the highest rate that was served whole.

| Offered | For | Nodes' cores | p50, p99 (ms) | Round trip p50, p99 | Load late (p99) | Errors | Lag p50, p99 | Longest stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 600,000, on the new fleet | 30 s | 67 | 43, 2,834 | 11, 103 | 225 ms | 3.8% | 0.9 s, 23 s | 3.3 s |
| 450,000, with faults | 180 s | 61 | 22, 212 | 5.9, 53 | 51 ms | 0.03% | 0.4 s, 4.0 s | 0.6 s |
| 375,000, with faults | 180 s | 57 | 17, 116 | 4.1, 28 | 10 ms | 0.4% | 0.2 s, 1.5 s | 0.6 s |
| **300,000, with faults** | 180 s | 54 | 18, 158 | 4.6, 60 | 29 ms | **0** | 0.3 s, 1.4 s | 0.7 s |
| 1,200,000 | 35 s | 93 | 73, 4,178 | 19, 199 | 1.6 s | 9% | 4.5 s, 28 s | 3.6 s |
| The target | 180 s | 64 | p99 25 above the round trip's | | | 0 | p99 1 s | |

Every answer was right, and all the books balanced. *Errors* are a share of the writes and reads offered, and *lag* is what remote reads stated. The first three runs profiled the nodes for 10 s.
At 1,200,000 the fleet completed 1,054,000 writes/s, of which a fifth were releases, and placed 60% of the orders.

At 300,000, p99 misses its target by 73 ms and lag by 0.4 s. That rate has no margin either: the next section's run refused 37,000 calls at it.

### What gives way
- **Calls are refused long before the cores are full.** Nearly every error was `overloaded`, and mostly one cell refused at a time. We suppose that it is the leader of the most wanted item, which each run puts in a new place, and did not trace it.
- **The first minute is worse than the faults.** At 375,000, 99% of the errors came before the first fault, and none in the last 105 s. At 450,000, 44% came in the first 30 s and the rest while the machine limped. The power loss caused none there.
- Streams recover from their lag at 450,000, and fall behind at 600,000.

Beside 6760, 450,000 has a sixteenth of the errors, and 300,000 half the lag. But both use **13 or 14 more cores.** After the first run about 80 nodes led ranges, and each leader pays for its own rounds.
With such noisy machines and one run each, we cannot credit or blame 6860 for either.

## The three failures
They were played in one run of 100 s at 300,000 writes/s. Two more loads of 2,000 writes/s used tables that were at home in the two neighbors. `drill record --light` ran too, and asked for the failover.

| At | What happened | Result |
| --- | --- | --- |
| 15 s | One node of 30, which led three of the default table's ranges, paused for 4 s | **No replica moved.** The node was suspect, and had leaders back 6 s after it woke. The 37,000 refusals came from 10 to 26 s, so they began before the pause. |
| 35 s | One region's links were capped at 30 Mbit/s | Its streams were 8 and 12 s behind at 53 s. No call of the load failed. |
| 55 s | That region lost its power, with its cell and three nodes of the directory | The failover ended 25 s later. It stated losses of 18.2 and 22.1 s, and **dropped 9.2 and 12.5 s** of writes. |
| From then | The neighbors took the lost cell's keys, and backfilled new standbys | **Neither cascaded.** Their own tables had no error, a p99 of 115 and 125 ms, and no stall over 0.5 s. But 12% of the main load still failed 20 s after the failover. |

### The recorder's check failed, and is not a pass
We gave it 45 s to finish. It spent them on repeating writes that wait for a standby, which the new homes did not have yet, and so read nothing back. The main load's books were not checked either, since the cluster's time ran out.

- It reported `no_progress`, and could not check the stated loss. So we compared the record's reads in the new epoch with the versions that the old home had acknowledged. Of 502 such versions, the 417 before their stream's cut-off were there, and the 85 after it were not. The losses above are from that sample.
- It also reported one key as `not_linearizable` and `expired_early`. **That is a false alarm,** as an independent test of the record found:
  - The key was written once, with a ttl of an hour. The old home acknowledged that in 31 ms, without waiting for its standby, 7.4 s after the stream's cut-off and 1.9 s before its own last answer. So P8 lets the failover drop it.
  - A read found no key 4.8 s after the failover had ended. It was the tag's only answer since the power cut, and came through Redis, whose answers name no epoch.
  - The check leaves out a tag that a failover may have set back, but only once an answer shows the tag's new epoch. The closing read of every tag gives that answer, and none was made. With one such read added to a copy of the record, both findings went and `no_progress` stayed.

The check is unchanged. This false alarm needs a tag that was not read back, which fails the record anyway. The run is still no pass, since 5,273 findings of `no_progress` remain and the stated loss was not checked in full.

### The failover was refused for 18 s
The recorder asks another node each second. Fourteen in a row answered `no_directory`, each in 0.24 to 0.35 s, and the fifteenth carried the failover out in 5.2 s. **The directory had a leader throughout,** in a live region: it had left the capped one 8 s before the power cut.

A node's admin server has its own routes and connections, and uses them only for an operator. The recorder had last asked each of these nodes for status 3 to 17 s before the leader moved, so they were still connected to the old one. A machine that loses its power closes no connection.

1. Before a failover, the server reads the directory's map, to see that it answers. It sent that read to the dead node.
2. The range client noticed the silence and found the new leader. It never repeats a call that may have run, so it ended the read as `interrupted`.
3. The server took any failure of that read for `no_directory`, although most of its 3 s were left.

So each node refused only once, and the recorder made 18 s of that by asking a new one each time. The logs do not show why the fifteenth was spared.
`cell failover` repeats such a refusal after 0.2 s, and a standing order runs in the directory itself. Neither was used here. But a caller of the admin API met the refusal, and a node's first status wrongly said that the directory did not answer.

The simulation has no admin server or range client, so no story can show this. A test of the two in simulated time does: with regions 80 ms apart, it got the same refusal after 0.30 s.
**The server now repeats those two reads once** if the answer was lost, within the same time limit. It still never repeats a change. The fix has not run on separate machines.

## What remains
- Trace the refusals of a run's first minute. Without them, 375,000 would probably be held.
- Play the three failures again with a recorder that has minutes to finish.
