# The client's window, and its forecast

- Date: 2027-01-10. Status: current. It replaces [261](261-a-retry-budget.md), and most of [611](611-a-client-that-is-offered-too-much.md).
- Loser: `1df714be`, a window for refused tags only.
- Repeat: `taskset -c 0-17 cellstone drill blocking-overload --only one-client --cores 2 --capacity 50000 --duration 4s --light-record`, and the same on 0-15 with `--cores 12 --capacity 70000`

## The problem
The client limited its sending by failing calls. So it could not limit the calls that must not fail, which are bulk calls and repeats in doubt, and those made [the storm](8200-repeats-and-hand-offs.md).
And it failed calls that would have met their deadlines, whose callers tried again ([surge-4](bugs/8203-a-stall-starts-a-storm-of-refusals.md), [surge-6](bugs/8204-refused-checkouts-fail-a-bulk-load.md)).

## The rule
**Every attempt waits for a place in its range's window. A call is refused only if those ahead of it would not clear in half of its time.**

| Detail | Why |
| --- | --- |
| The window exists only after a refusal, or a timeout behind late answers | A range with room pays nothing. |
| 256 groups of tags take turns | A hot key's neighbors do not wait behind it. |
| Bulk calls have their own line, and a third of the places | Either kind could otherwise starve the other. |
| Reads need places only if reads have been refused | Writes that a leader holds for a dead standby would otherwise fill the window. Reading the code showed this, after it had been merged. |
| The window doubles in each round trip once refusals have stopped, until answers slow down | With answers of 100 ms, a window that had shrunk to 16 took over 3 s to hold 10,000 calls a second again. This too was tested only in a model. |
| A pace is measured only while calls are behind, and between signs of life | Otherwise it shows the load, and a stall of over half a deadline would refuse calls that then had time. |
| A forecast reaches six times as far as its evidence | 100 ms of refusals fail no call of 1 s. This replaced a new leader's grace. |
| A call that has less time left than an attempt takes is not sent | In a model of a node that never refuses, every place went to a call about to expire, and none was served. Now about a quarter of the capacity is. |

It deletes both retry budgets, the grace, the mark of a full range, and the congested ranges' shared limit. It is not shorter.

**We depart from the rule in one way.** A line that stays full serves no more calls for being long, so the wait that it allows an interactive call shrinks to 40 ms within a second.
Without that, every success in a lasting overload took half of its deadline, and `TestTheExcessOfAHotKeyIsRefusedInTheClient` failed.

## What failed
These are single runs on five cores of a busy machine, where the old client's own result varied from 83 to 195% between runs.

| Trial | Result |
| --- | --- |
| No look at the run queue; late answers alone | Callers that fill their cores completed 5% of the capacity, against 23%. Entry 611 had said so, and we did not believe it: no answers are read by the time that they are late. The run queue stays, as the sign that the whole client is behind. |
| A window only for tags that were lately refused | A node lets its queue stand for 200 ms before it refuses, and the marks lasted 200 ms. So they lapsed, the whole excess went at once, and lines reached 13,000 calls at a pace of 1,250. It completed 66% against 78%, and recovered in 2.3 s against 0.3. |
| Lifting the window when its line was empty for a moment | The same swings, less often. It now stays for a second. |
| Judging bulk calls by the last second's pace | On separate machines, dips of a second or two refused calls that had ten. In a model of that, 11,990 failed, and now none. |
| No window for a new leader | On separate machines it refused 219,000 calls a second for 3 s. It now starts with at least 1,024 places. That was tested only in a model. |

## Measured
The old and the new client took turns on 32 quiet cores, three times, before the last two rows above, the doubling and the exemption of reads, and before [admission](../docs/concepts/overload.md) changed. The drill offers three times the capacity, through blocking calls.

| | Old | New |
| --- | --- | --- |
| The cell is the limit: % of the given capacity completed | 64; 179; 132 | 112; 108; 124 |
| p99 of successes, ms | 1,507; 295; 238 | **1,311; 1,376; 1,573** |
| Seconds until normal | 0.3; 0.3; 0.3 | 0.3; 0.5; 0.5 |
| The callers' cores are the limit: % completed | 42; 40; 43 | **80; 76; 99** |
| p99 of successes, ms | 1,901; 1,835; 1,638 | 2,753 in each |
| Seconds until normal | 0.7; 0.5; 0.7 | **2.3; 2.3;** 0.8 |
| No overload, 60,000 writes/s for 10 s: p99, ms | 10.3; 9.6; 9.5 | 9.4; 11.0; 9.2 |

**The price is latency in an overload of blocking callers.** Calls that wait keep their goroutines, whose stacks the process must grow. The generator sent 50 to 70% of its load on time, against 31 to 86%, and calls are timed from when they were due.

To imitate a host that withholds a seventh of its time, we stopped the nodes, the load or both for 40 to 360 ms at random. The callers blocked, had their own ids and tried ten times, at 26,000 writes/s on five cores.
The client of `a70e083e` refused 75,284 and 107,337 calls, with a p99 of 440 and 668 ms. The new one refused none, with 354 and 352 ms. Neither collapsed, so this does not explain a reported run that served 12,000 of 60,000.

## Tests that asserted the old rule
Someone else checked these. **Two are looser than they were,** as the rule implies.

| Test | Then | Now |
| --- | --- | --- |
| `…IsNotMadeWorse…` | Every late call ends at once, even with an hour to wait | Every late refusal does, and with an hour none fails. A third as many commands may be sent. |
| `…HastyCallers…` | They end within 200 ms, mostly by failing | All succeed. |
| `…StopsReading…` | Calls of 10 s are refused after 200 ms | **Looser:** the same counts, but after a fifth of the deadline, for 1 and 10 s. In the old scene only memory bounds the line, which a new test checks. |
| `TestCongestedRangesShareOneLimit` | 20,480 are pending at most | **Looser:** 45,000, which is three quarters of a deadline, and none times out |
| `…RetriesWait…` | Any later command is a retry | Only one whose id was refused is. |

## What remains
- **Bulk calls for a range that stays full fail late.** In a festival of three minutes, 2.2 million calls failed after a median of 9.6 s of their 10. The two busiest leaders' loops were 97 to 100% busy meanwhile, so there was no room for them.
  But the forecast should have refused them at once. We guess that it is too hopeful for a hot tag: the pace counts the neighbors' answers, and remembers its peaks for 6 s.
- `drill overload` has no comparison of the old client with the new. Our one attempt allowed it 100 s a run, and got no result.
- A node that never refuses, and has under 16,384 of a client's calls, is limited only by timeouts.
- A run queue that stays long still refuses no bulk call.
