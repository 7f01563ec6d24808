# A crowded machine

`reshape`, seed 4286667988, with the race detector on two cores, had no verdict in 062 and 071. Six to ten nodes and the load share
those cores, and the load is more than they can hold. That should cost time. It also made work.

## The loops
We logged every turn over 200 ms and every verdict on a disk, took profiles, and dumped the stacks of the drill that would not end.

| What fed itself | Now |
| --- | --- |
| A write's end waits for the host's next turn. After a second the disk was called hung, so the node handed all that it led to the others, whose turns grew. | The limits for a hung and a slow disk allow for *crowding*: the node's own recent lateness beyond one silence. |
| Only the silence stretched with lateness. A leader still stepped down after 500 ms without a majority, a hand-over had 150 ms, and a vote 50. | Crowding counts as distance, and slows a leader's ticks. |
| A delay over a second was always taken for a lone pause, so the worst ones taught nothing. | It counts as one second if the node was crowded already. |
| A survey that took longer than a report interval was thrown away, and the node said that it was stuck. That outweighs its peers' word, so it was soon dead, and its repair kept everyone busier. | A late survey goes with the next report. Sizes, which cost as much as the host's whole goroutine in one profile, are weighed in the background. |
| A reply that missed its deadline cost a new connection and a search, and lost the orders in it. | The deadline doubles, up to three times. |
| A new steward called off any copy whose receiver was suspect, and ordered it again a moment later. | It calls one off only for the reasons that its predecessor would have. |
| **The load generator.** Each answer marked every millisecond since its request was due, so the later it ran, the slower it was. It was sending 424 s late. | It skips what is marked already: 0.7 µs an answer instead of 284, five minutes behind and with the detector. |

Crowding is zero until a node has itself been over 150 ms late, so no timer of a healthy machine has changed.

## Runs
One each, on two cores of a machine whose load average went from 10 to 270, so they are not equally starved. The first had a patience
of 2 minutes, and the rest the tests' 5.

| | Verdict | Load ran for | Reading back | Writes/s of 200 | Verdicts of death | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | Failed: a drain never ended | 250 s | 26 s | 201 | 13 | 587 |
| With admission control | Failed: the books were not closed | 480 s | 318 s | 77 | 27 | 782 |
| And all but the last fix | Passed | 288 s | 140 s | 116 | 2 | 475 |
| All, under the highest load average | Passed | 495 s | 49 s | 159 | 2 | 657 |

One more run, with only some of the fixes, played every scene. We ended it as it read back, to get its stacks.

In the simulation, three nodes are each paused for 50 ms to 2 s, again and again, with slow disks. Over 24 seeds of 20 s they led 192
new terms before, and 8 after.

## Wrong guesses
- **That it was all the nodes' fault.** Two entries blamed them for books that would not close. The drill's own process was the late one.
- **That long turns waited for a lock in the store.** Fifteen stacks of turns over 900 ms were all runnable, in a dozen places. With one thread, the
  host takes its turn behind compactions like any goroutine.
- **That equal pauses would show it in the simulation.** Pauses of 100 to 900 ms gave no election before the fixes either. It takes a long tail, and slow disks.

## What is left
The drill still has hundreds of elections. A node that stalls for seconds, while its peers are on time, loses its ranges, and should. The drill's
`--steady-after=1s` then gives them back at once, where the default waits 10 s. Beats could carry their sender's crowding, but then one
hiccup would slow the detection of that node's real death, and failover comes first.
