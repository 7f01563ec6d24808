# Ticks that follow the usual round

## The problem
`Pacer.longestTick` fitted the tick, the quickest round and 10 µs for each request into 12 ms. So the tick fell from 10 ms to 4 as a leader's rate rose to 150,000 calls a second, and to 2 ms on a slow disk.
That is right while a p99 of 20 ms can be had. At the festival a write waited 13.5 ms for its majority, although a sync took 1.3 ms, because every step waited for a processor. Short ticks then only added rounds, which cost 22 to 25 cores.

## The rule
The tick is at least what the usual round takes beyond the quickest, and at least half the usual round. It is still at most 10 ms, still shortens on an idle machine, and is still dropped for callers that block.
The usual round is a running median, so that a stall does not count. Where rounds are quick, the tick is what it was.

## Measured
These ran side by side on 32 cores whose host withheld up to 44% of their time, for 15 s each. **The noise was far greater than any gain, so only the runs with under 4% withheld are shown.** The trials are in `02199fc6`.

A tenth of the festival: three cells of three nodes on eight cores, at 120,000 writes/s from six processes.

| Tick | Withheld | Writes per core-second | Median, p99 (ms) |
| --- | --- | --- | --- |
| The old rule | 0.9% | 17,894 | 11.5, 65 |
| Always 10 ms, which is the most that the new rule gives | 0% | 21,110 | 11.8, 36 |
| 14 ms | 3.0%; 3.6% | 20,471; 18,844 | 18, 134; 21, 293 |
| 20 ms | 1.2%; 3.8% | 19,669; 19,484 | 25, 86; 27, 1,311 |

So 10 ms may save 15% for no delay, on one run of each. Longer ticks saved nothing more, and `MaxTick` stays.
The new rule itself ran twice, with 9% and 20% withheld, and made 17,531 and 18,351. The old one made 12,342 with 20%, where it refused a third of the calls.

## What failed or is unknown
- We guessed that ticks in phase make the nodes of one machine burst together, and tried giving each cell a phase of its own. Both runs had over 11% withheld, and show nothing.
- On three nodes, no pair of runs was quiet for both rules. At 200,000 writes/s the new rule had a p99 of 35 ms with nothing withheld, and the old one 58 ms with 2.8%.
