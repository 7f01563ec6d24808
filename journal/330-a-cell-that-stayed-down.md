# A cell that stayed down after its faults had ended

## The problem
`cell-chaos` failed once, with seed 1736680516, on nodes built with the race detector and a machine that other drills kept busy. All
faults had ended by 47 s. Five minutes later a failback still waited for a cell "which does not answer", and 171,097 of 286,936 calls
had ended unknown.

Nothing waited for ever. The logs showed the cell's chief starting again every 10 to 15 s, nodes called suspect 544 times, and leaders
handed over 653 times. Within a minute of the load's end the cell had moved its span and finished its seeds. So the load kept the cell down,
though it was the same load that it had carried before the faults.

With the race detector a fleet of nine needs about five cores. On four, the same seed had not finished its second failback after
three minutes, when we stopped it. That was our reproduction. The simulation could not have found any of this: there, work takes no time.

## What fed on itself
1. **Questions.** A client whose range was silent for 60 ms asked all its replicas who leads, every 10 to 100 ms, for each range and
   manner. Each question took a turn of the host, in the queue of its peers' messages. Beyond 16 on a connection they were answered
   one at a time, so the commands behind them waited a turn for each.
   The agents' urgent connections worked in the same way.
2. **Chiefs.** One read of an agent's record that took 3 s deposed it. A chief that starts has no leases, and opens each of its cell's
   dockets with a write. A stream's receiver was deposed in the same way by any remote read. And a chief read its record on the bulk
   connection, behind the streams.
3. **Long turns.** A batch was bounded in requests, and at least 64. But after an outage most requests are retries, and each opened
   an iterator for every slot of retry records. A seed's page opened two and a snapshot for every stripe, with a record or so in each.
   The race detector makes an iterator far dearer, as a cold disk would. With the first cause gone, turns still took up to 2.5 s.
4. **Moves that must be quick.** A span was frozen only within a second of lag, and for 2 s. A cell that is slower than that never
   gets rid of the spans that make it slow.
5. **Slow cells taken for a narrow link.** A stream halved its answers whenever one took a second, down to 4 KiB, and a seed's pages
   with them. That is right for a link, and ruin for a busy cell, where a small answer takes as long as a large one. We found this one
   in three more failures on machines of eight cores, where seeds took four and five minutes.
6. **Reading ahead.** Each fetch opened an iterator of its own, and the slower fetches were, the fewer rows each was given. With all
   else mended, this was 17% of a slow run's profile, or about a third of what the profile could attribute.

## Options for the questions
Only the last was built, so the objections to the others are reasoning.

| | Why not |
| --- | --- |
| Ask less often as the silence lasts | Whatever the pause, it is added to each failover's stall. |
| A budget of questions for each client | A large failover would use it up just when it matters. It does nothing for 2,000 clients with one slow range each. |
| Ping the leader, and ask only if that fails | A leader that is cut off from its peers answers pings. So does one with no lease. |
| **A replica holds the question until it has news** | Chosen. A slow range costs a question a second, and a new leader is heard of with no pause at all. |

Answers now come from a board that the host posts when something changes, so they never wait for it. Whether a span has moved is
asked once for the span, and not by each range. The client's alarm, which looks at every range, may take a fifth of its lock's time.

The rest needed no choice. A read that fails deposes nobody, since it changed nothing. A batch ends after 10 ms. Iterators are
reused. A move that keeps failing gets a freeze of 4 s and then 8 s. A home says how long its batches take, a standby knows how long its
segments do, and only the rest of an answer's time counts against the link. Pages that come more rarely for that reason are larger.

## Results
Single runs on a shared machine, so only the large differences mean anything.

| | Before | After |
| --- | --- | --- |
| That seed, race detector, four cores | stopped after three minutes | passed in 111 s |
| The longest turn in such a run | 2.5 s, with only the questions mended | 0.8 s, and 1.2 s with another seed |
| 38 nodes and a driver with the race detector, on two cores: how late the load was sent, p99 | 25.6 s | 2.2 s |
| The same: checkout's p50 | 9.6 s | 0.27 s |
| The longest seed of a standby in one run, on three cores | 112 s, with all else mended | 23 s |
| `reshape` with the race detector, a seed that had never recovered on a shared machine | no answer in 5 minutes | passed in 99 s on three cores |
| Seed 30663153 on four cores | 318 s, with all but the fetches mended | 138 s |
| Six nodes at ease, stall when a leader is paused | 159 ms | 152 ms |

## Wrong guesses
- We expected the questions to be all of it. With them mended, one run on four cores passed in 136 s, and another, on cores that were partly
  shared, took 190 s over its first failback.
- We first doubled the freeze at every setback. The directory's own stories showed what that does to a span that can never drain: it
  spends most of its first 20 s frozen. Three tries now come first.
- We first counted a move's wait from its span's last change, which for a quiet span is hours ago. Every drain would have begun with the
  loosest limits.

## Still so
With the race detector on four cores, four new seeds passed in 42 to 86 s, and on three cores, three in 72 to 208 s. So on three the fleet
is at its limit, and with much less it would be offered more than it can do. Busy nodes also still elect needlessly, up to 280 times
a minute in the slowest run, and the steward then moves the leaders back.

## On separate machines
On machines of eight cores, with the race detector in the nodes, five of about ten runs of `cell-chaos` failed before these fixes: three made no progress, and two were the checker's
fault (460). Afterwards, mostly two at a time on each machine, 120 passed and one failed, again through the checker (461). Its record passes the mended one.
