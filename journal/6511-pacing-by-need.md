# Pacing by need

## The problem

[Paced rounds](3300-paced-rounds.md) cut the CPU of 30 nodes to a sixth. But three nodes on twelve nearly idle cores waited for the same ticks: their median was 9.5 ms at 5,000 writes a second, and their p99 at 60,000 was 1.6 times the release's.

## Fixed ticks

These are single runs of 7 to 9 s, with three nodes on three cores of a busy machine. "Usual p99" is the median of the p99s of each 100 ms.

| Tick | 5,000 writes/s: cores; median; usual p99, ms | 40,000 writes/s |
| --- | --- | --- |
| 8 to 10 ms, as it was | 0.34; 9.7; 14.5 | 1.33; 9.5; 18.0 |
| 4 ms | 0.70; 3.8; 6.7 | 1.43; 4.8; 8.3 |
| 2 ms | 1.26; 1.7; 4.4 | 1.98; 3.6; 7.3 |
| 1 ms | 1.17; 2.0; 7.3 | 2.30; 3.8; 9.6 |
| `8defe093` | 1.93; 2.7; 7.2 | |

So 4 ms has most of the gain, for little of the cost. At 5,000 a second, 2 ms and 1 ms cost the same. We take it that those ticks failed their tests, since the load sends a frame only each millisecond, and requests went at once.

## The options

| Option | Verdict |
| --- | --- |
| End a tick once it has 128 requests | Not built. A leader of 30 nodes at 150,000 writes/s has nearly the rate of one of three nodes at 60,000. We estimated 30% more CPU for the 30. |
| Follow the node's own CPU | Not built. Each of 30 nodes on one machine is as idle as each of three. |
| Keep the machine at one share | Not built. Three nodes at 60,000/s and 30 nodes at 30,000/s both keep their cores about 15% busy. |
| **Keep the machine at a share that rises with the node's rate,** from a tenth to a quarter | Chosen. At a high rate, little of the time goes on rounds. |

Four times a second, the tick is multiplied by the machine's busy share over the allowed one. A tick is never longer than it was, and a crowded node keeps the old rule.

## Measured

The two commits took turns on 32 quiet cores: `scripts/checkout-performance --items 200000 --duration 12s`, with 12 cores for 3 nodes and 20 for 30. Every answer was right, with no error.

| | Median, ms: before | After | p99, ms: before | After | Writes per core-second: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes, 5,000/s | 9.5; 9.5; 9.5 | 4.4; 4.3; 4.4 | 13.7; 13.8; 13.8 | 11.5; 11.8; 12.2 | 9,303; 9,342; 8,889 | 4,667; 4,474; 4,528 |
| 3 nodes, 60,000/s | 7.7; 7.3; 7.1 | 5.5; 5.0; 5.2 | 14.8; 13.2; 12.7 | **9.7; 9.3; 9.9** | 29,821; 35,712; 34,239 | 28,855; 33,458; 31,633 |
| 30 nodes, 30,000/s | 9.8; 9.8; 9.9 | 9.8; 9.8; 9.8 | 15.0; 14.7; 15.2 | 15.2; 15.0; 15.1 | 9,846; 10,559; 9,344 | 9,519; 9,733; 9,962 |

The price is twice the CPU at 5,000 a second, and about 7% at 60,000.

## What remains

- p99 at 5,000 a second is still about 12 ms in these short runs. A node starts with the longest tick, and needs most of a second to shorten it, which may be the cause. At 4 ms it is also near its tenth of the machine.
- No run lasted 60 s or had a million items, and none had 30 nodes at a high rate. The release was not run beside these.
- A machine that runs batch tasks is busy, so its node keeps long ticks.
- The simulation never says how busy its machines are, so it has the old ticks. `TestTicksAreOnlyAsLongAsTheMachineNeeds` has a model of the loop.
