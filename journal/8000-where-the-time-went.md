# Where the festival's time goes, at a70e083e

An independent test played the festival at full size on the released program, traced what refuses, and tried eighteen small patches, each behind a switch.
This is its record. The patches were not kept; [8001](8001-where-the-time-goes-now.md) has what was built in their place, and what that gained.

- **With trial patches, 900,000 writes/s was served whole for three minutes, through a power loss:** p99 120 ms, lag p99 2.7 s, 65 cores.
- **1,200,000 is still not held.** Four small patches served it for 40 s with no refusal. Two runs of three minutes failed 1.7% and 2.2% of calls; the unchanged program fails 5.0%.
- **No answer was wrong and no acknowledged write was lost.** The closing checks finished.

## The questions, written before each loan of machines
One machine is full at 200,000 writes/s (journal 6760). So: which rule refuses at 600,000 and 1,200,000, and what binds next? Where do streams lose time, and where does the CPU go? Does a power loss lose anything?
Before the second loan: do further trials relieve the most wanted item and the slowest stream, and does the rate then hold for three minutes?

## The method
The shape is journal 7051's: 30 separate machines of 8 cores with three nodes each, 12 more for 24 copies of the load, TLS, and 80 ms between regions. Two loans took 324 core-hours. The second had newer processors, so compare only within a loan.
Each run had a new fleet. **Every figure is from one run, and is measured unless it is called a guess.** *Steal* is the share that hosts withheld from the servers: the mean, then the worst machine's. *Errors* are a share of the calls offered. *Lag* is what remote reads stated.

## The unchanged program at full size
It was offered 1,200,000 writes/s for 120 s (steal 9%, 29%). One machine was cut off and lost its power at 59 s, dropping unsynced writes, and came back 30 s later.

**It took 132 s to the last answer, and 182 s until the last standby caught up. The limit is 120 s.** It also placed only 81% of the orders, where 97% can be placed.
The limit is the load's own pace, because each resource needs less. CPU needs 68 s: 80 µs a write (twice that of three nodes, for six replicas) and 40 cores for the network, out of 240.
The most wanted item's loop needs 56 s: 14.8 million calls at 3.8 µs. The network needs 37 s, at 51 MB/s a server, of 165 measured earlier.

| Phase | Half, 90%, last (s) | Long tail | Servers until the 90%: computing, sending, on disk, idle, stolen | Why the last were last |
| --- | --- | --- | --- | --- |
| Loading items, 12 callers | 1.3, 1.9, 2.6 | 0.7 s | 9, 8, 1, 74, 8% | Not traced |
| The sale, 12 callers | 131.8, 131.9, 131.9 | None | 41, 17, 1, 31, 9% | Waiting for others: every caller had refused calls that waited out their 10 s, and then released stock. |
| Catching up, 6 streams, from the sale's start | 159, 182, 182; the fifth at 170 | 12 s after the fifth | 31, 14, 0, 47, 7% | Probably a fault and more work: its standby's cell had the power loss and the most wanted item. |
| Reading back, 12 callers | 37, 43, 44 | 0.8 s | 34, 15, 0, 41, 8% | Not slower machines: their steal was 3 to 13%. Probably waiting for servers. |
| One write | 51 ms typical; slowest 1% over 2,114 ms | | | Refusals and their back-off |
| One read | 50 ms; 1,851 ms | | | The same |

*Sending* is the CPU used outside the nodes, mostly by the machines' virtual network. *On disk* is idle time with a disk wait; disks were 27% busy in the sale. The callers spent the sale 48% computing, 15% sending, 25% idle and 9% stolen.

**What they waited for:** a write spent 25 ms in its node on average, 13.5 ms of that waiting for a majority, although a sync took 1.3 ms. Work comes in bursts: 4.5 threads of a server waited for a core on average, while 31% of it idled.

### The power loss
All 29,034,791 acknowledged orders were read back intact, and the stock balanced. `drill record --light` ran beside the load, and passed with 308,896 calls. New leaders took over within about a second, the longest stall was 1.8 s, and the rate of errors did not change.
An earlier such run also passed its record, but its callers' results were deleted before they were copied, so its books were never merged.
Both patched runs of three minutes at the full rate balanced too, with 50 and 48 million orders; there, two nodes dropped unsynced writes. The run at 900,000 had only the checks made during the sale.

## The bottlenecks, in the order in which they bind

### 1. A range's batches shrink just when it needs larger ones (festival-1)
A range serves at most `maxUndecided` (3) × its allowance ÷ its round's time (`leaderState.hasRoom`, `Queue.Allowance`). **It is short of places in its batches, not of CPU.**

- `window.advance` shrinks the allowance, down to 64, whenever most rounds take 20 ms more than twice the quickest. On separate machines they are late because of neighbors and the network, and smaller batches cure neither.
- The way round that is the range's *habit*. But a new leader has none, and `habit.advance` lets it fade while the queue stands. So refusing keeps itself going, and the first minute, with its splits and hand-overs, is worst.

At 600,000 (steal 8%, 31%) the most wanted item's leader made 47% of the refusals. Its habit fell from 6,500 to 1,400 over ten seconds, with allowances of 500 to 1,100. Once the habit formed, **the same node served the same 74,000 calls/s with no refusal and a loop 50 to 60% busy.**

At 1,200,000 (10%, 33%) 76 of 84 ranges refused. While they did, three batches were undecided for 54% of the time, the mean allowance was 607, and a round took 31 ms.
Of 37 million refusals, `Shedders.Admit` made 78%, `Queue.Shed` 18%, and the bound in `Queue.Push` 4%. Memory and the read queue made under 0.1%.

It also shows on three nodes whose syncs slow to 40 ms: 51,000 to 53,000 of 180,000 calls are refused on half a core, in three runs of three. The control, with the same slow syncs from the start, refused none in three.
That breaks "refuses the excess" in docs/concepts/overload.md, though no numbered promise. Patch 03 or 18 ends it.

### 2. Frames and rounds are too small
Each client has a connection to every leader, and `batcher.isEnough` judges each alone. So a frame holds 2.6 calls at 300,000, and 4 to 6 at 1,200,000, where nodes read 600,000 to 740,000 frames a second.
`Pacer.longestTick` shortens the tick as the rate rises, and `planIntake` stops holding sockets once a node is crowded. So the busiest node makes the smallest rounds.

With ticks and frames of 10 ms, frames fell to 296,000 a second and the nodes' cores from 97 to 78.

### 3. Streams restart, are throttled, and have no spare speed
At 600,000, five streams of six kept up. The sixth fell 26 s behind, because its receiver restarted three times in 13 s, and its span was then divided, taken back and divided again.

- **Leaders move under receivers.** `addLeader` hands over the ranges of `StreamTable` like any other. A new receiver has cold connections and no buffer, and loses about 2 s. At 1,200,000, 40 s saw 159 hand-overs, 154 elections with no fault, 19 restarted receivers and 24 failed workers.
- **Dividing throws away all that was received** (`divideMember`): 122 MB and 201 MB in two traced cases. It happens only when the stream is already behind. Divided streams on moving leaders carried 6 to 11 MB/s.
- **One refusing node throttles a whole stream.** `Gate.review` closes the standby's valve to 1 to 2.5 MB/s, where a range needs 6, and every segment waits for its slowest range.
- **A steady receiver carries 30 to 34 MB/s, and the festival needs 28 to 33.** It spends 62 to 85% of its time in `apply`, one segment at a time, and its machine sends 100 MB/s. Some managed only 20. So lag, once gained, stays.

### 4. The most wanted item needs a core to itself
It has 123,000 calls a second. With patches, its range's 144,000 kept a loop 56 to 66% busy on a quiet machine, but at 34% steal it served half as many. A refusing loop is on a processor for under 60% of its busy time.

Placement then harms it. In the last long run its range was split at 35 s and 135 s, and changed leader six times; it made 43% of the refusals.
`load.middle` splits whenever a fifth of 128 samples lie beside the hot tag, and `withEstimatedLoads` then guesses each side's load by its width. In one run the hot side was moved away and back, and its leader was handed a standby too.
Our guess at why patch 15 did not prevent that: it samples calls that were served, and a standing queue holds the hot tag to half of those.

### 5. A storm of retries, which patches 03 to 05 uncover
In four patched runs, a range stalled for 13 to 58 s, lasting well beyond the load's end. Its leader received up to 4.5 million attempts a second, and served as few as 1,200. The unchanged program never did that. Two causes were read, and one was profiled:

- Long turns leave calls in the sockets, because `loop.requests` holds only 256 hand-offs. They time out and come back in doubt.
- The client throttles only calls with deadlines of 2 s or less (`tightenThrottle`).
- A repeated id of a hot tag is searched for in 16 KiB packs, on the loop (`Keeper.packedRetry`), even after a prefetch has found it. That was 36% of one such loop.

When the hot leader's machine lost its power, the stall was 44 s without patches 16 and 17, and 6 s with them. That second run was shorter and had no patch 10 (steal 10%, 62%).

### 6. After a minute, the machines themselves
In the last long run the nodes went from 83 cores to 97 after the first minute; we guess at compactions. Threads waiting for a core nearly doubled, and the streams' lag grew to 87 s. Runs of 40 s do not show this.

## Where the CPU goes
These are microseconds for each write with its read, from profiles of all 90 nodes under the unchanged rules.

| | At 300,000 (steal 13%, 48%) | At 1,200,000 (10%, 33%) |
| --- | --- | --- |
| Rounds: wake-ups, syncs, peers' frames, Raft | **75** | 21 |
| Callers' frames: sockets, TLS, decoding | 22 | 17 |
| Evaluating, answering and reading ahead | 22 | 20 |
| Applying, spilling and compacting six replicas | 22 | 13 |
| Streams | 11 | 6 |
| The collector and the rest | 7 | 5 |
| All | 159 | 83 |

**Rounds are a fixed cost of 22 to 25 cores,** since 45 to 84 ranges each make about 100 a second whatever the rate. So the 180 µs came from a low rate on many leaders.
The rest differs from three nodes by twice the replicas, streams, TLS and tiny frames. We found no single hot function. Page faults were 12% of the nodes' samples.

## What each trial gained
| Patch | What it did |
| --- | --- |
| 02 `GATHER` | A client gathers a frame for a fixed number of milliseconds. |
| 03 `BATCH`, 04 `DEPTH` | A range's allowance has a floor, and more of its batches may be undecided. |
| 05 `TARGET` | A queue tolerates a longer delay before it sheds. |
| 06 `TICK`, `HOLD` | Rounds have a fixed tick, and a crowded node goes on holding its sockets. |
| 07 `NOVALVE` | A standby's writes pass no valve. |
| 08, 09 `AT_ONCE`, `SEGMENT_MB` | Streams divide at other rates, and send more parts at once, in larger segments. |
| 10 `NOSICK`, 11 | Only severe sickness counts. The loop has a raised priority. |
| 12 `RETRY` | The answer for a repeated id is fetched off the loop. |
| 13 `PIN`, 15 `HOT` | Streams' receivers are not handed over, and a hot tag's range is not split. |
| 16 `HANDOFFS`, 17 `THROTTLE` | The loop holds more hand-offs, and the client throttles calls with long deadlines too. |
| 18 `SPARE` | Batches are full while the loop is a tenth idle. |

These runs are 40 s at 1,200,000 unless marked.

| Trial | Errors | p50, p99 (ms) | Lag p99 (s) | Cores | Steal (%) |
| --- | --- | --- | --- | --- | --- |
| **First loan:** counters only | 8.2% | 115, 5,734 | 38 | 98 | 10, 33 |
| 03 `BATCH=2048` | **1.8%** | 89, 3,457 | 39 | 100 | 10, 58 |
| 04 `DEPTH=8` | 4.7% | 82, 1,925 | 19 | 98 | 7, 45 |
| 02 `GATHER=5` | 5.8% | 56, 2,703 | 37 | 99 | 8, 29 |
| `--ranges-per-node=2`, no splits (22 copies' results) | 7.6% | 95, 1,892 | 28 | 100 | 6, 57 |
| *Wide:* 02 to 04, 05 `TARGET=100`, *streams*, 10 `NOSICK`, 12 `RETRY`, `--silence=600ms` | 0.05% | 47, 2,261 | 11 | 99 | 6, 17 |
| **Second loan:** unchanged, 120 s | 5.0% | 51, 2,114 | 109 | 97 | 9, 29 |
| *Tick:* 06 `TICK=10 HOLD=1`, 02 `GATHER=10` | 2.4% | 33, 233 | 5.3 | **78** | 12, 44 |
| *Streams:* 07 `NOVALVE`, 09 `AT_ONCE=8 SEGMENT_MB=32`, 13 `PIN`, 08 set never to divide | 10.5% | 38, 1,466 | **2.7** | 82 | 12, 57 |
| ***Tick*, 03 and 04** | **0** | **29, 143** | 8.8 | 77 | 9, 64 |
| *Wide*, and 15 `HOT` | 0 | 35, 827 | 13 | 96 | 8, 51 |
| That, with `GOMAXPROCS=3`, callers too | 2.9% | 33, 26,608 | 9.2 | 83 | 10, 42 |
| That, dividing from 8 MB/s instead | 0.6% | 40, 1,425 | 6.7 | 95 | 9, 36 |
| The last with *tick*; 180 s, two power losses | 1.7% | 37, 3,391 | 107 | 93 | 10, 51 |
| *Chosen;* 180 s, a power loss | 2.2% | 39, 1,409 | 81 | 91 | 11, 45 |
| ***Chosen* at 900,000; 180 s, a power loss** | **0** | **23, 120** | **2.7** | **65** | 11, 40 |

*Chosen* is *tick*, 03, 04, 07, 09, 12, 13, 15, 16 `HANDOFFS=4096` and 17 `THROTTLE`. At 900,000 the load has 24 clients instead of 48, which makes its frames larger. Patches 05, 07 to 13 and 15 to 17 never ran alone.

**Failures and wrong guesses**
- Splitting beforehand gained almost nothing. We had expected it to cure the first minute.
- A raised priority for the loop (11) did not raise its share of a processor: 72%, against 76%.
- Ignoring sickness (10) left leaders on a machine with 51% steal.
- The longer silence ended the false elections, but slows every failover. *Tick* alone halved them.
- A more patient queue (05) was in all four runs that had a storm. Patch 12 alone did not stop a storm.
- We suspected the store's mutex. It cost busy loops at most 6%.

**The patches are trials, and break tests.** 03 fails eleven of admission's, because a really full node then queues for over a second instead of refusing. 07 fails one, 06 three, 02 two, and 09's segment size three.
18 `SPARE=1` gives full batches only while the loop is a tenth idle. It ends the refusals on three nodes and fails four, but has not run on separate machines. No overload drill was run with any patch.

## Not reached
Blocking callers, own ids, carts, a limping machine, a lost cell, and a profile after the first minute.
