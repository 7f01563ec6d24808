# Leaders go by their loops' time

## The problem
With [anchors](8301-anchors.md), the festival at 1,200,000 writes/s still had 272 ordered hand-overs in two minutes, and about eight nodes refused calls throughout.
Each copyset's commands were even, and its machines were not. These are the three nodes of one copyset, in the second minute of one run:

| Node | Calls a second | Its loop was busy | |
| --- | --- | --- | --- |
| north-1-n27 | 31,000 | 85% | It refused calls for 100 s. |
| north-1-n30 | 31,000 | 45% | |
| north-1-n26 | 0, and a standby | 29% | |

A node's capacity was only used to decide whether a copyset needs more leaders. Who got them went by commands alone.

## The rule
Nodes report how busy their loop is (`loop_percent`, protocol 15). The planner divides that by what the node leads, plus a sixth of what it holds, and averages the result over 8 s. The sixth was read off nodes of that run that began or ceased to lead, and varied from an eighth to a quarter.
So a node that leads nothing has a known speed too.

| The giver's loop | What happens |
| --- | --- |
| Under 50% | It is left alone, up to `--split-load`. |
| Under 65% | Commands are evened out as before, but only toward a node that stays under 50% and under the giver. |
| 65% or more | A range goes to whichever voter would then be least busy, if that is 15 points under the giver. |
| 80% or more | A range may move again after 8 s, and not 30. An anchor may go to a node that is half again as fast. |

A speed is learned only from loads that have been steady for 4 s and are above `--split-load`, and is not used at over twice that load. At a light load a loop spends its spare time on small batches, and an idle follower would look too slow to help in a surge.

## Wrong guesses
- We had let a receiver keep its node free, as a hot tag does, because its range is one tag. In that run, nodes at 90% had peers at 30% that were handed nothing, and we take this for the reason.
- The first rule went by commands whenever the taker was expected to stay under 65%. With measurements a fifth off, it handed the slow node its range back. Leading at all has a fixed cost, which the estimate leaves out.
- Several elections came within a second of a hand-over, while the new leader's cache was cold. A longer timeout for new leaders would slow a real failover, and was not built. Elections fell from 30 to about 2 in each 10 s as the links' timeouts adapted.

## Tests
`placement/speed_test.go` plays 100 seeds of ten minutes with noisy measurements. A slow machine is relieved within 20 s and three hand-overs, and equal busy machines have at most two.

## Measured
One run of three minutes each, at 1,200,000 writes/s. **The second also had larger frames and changes to admission and the streams,** so the gain is not this rule's alone.

| | Before | After |
| --- | --- | --- |
| Nodes, other than the hot item's, whose loops stayed over 80% busy for 30 s or more | About a dozen | 1, whose peers had fallen sick |
| Nodes' refusals | 13.5 million in two minutes | 2.8 million in three, of which 2.5 were for the hot item |
| Ordered hand-overs | 272 in two minutes | 302 in three |

The hot item's range was refused so much in the first seconds that its tag no longer seemed to fill it. It was handed from a node that could serve 150,000 calls a second at 68% to one that was full at 130,000, and stayed there for 44 s.
So a range now also samples the calls that its shedder turns away, and a tag with more than `--split-load` anchors its range whatever its share.

## Standbys stay
In that run, 116 hand-overs of standbys' ranges each held up a whole stream for about 1.5 s. They also gave little relief. A node that led only a standby of 40,000 rows a second was as busy as one with 12,000 calls, so it looked fast, was handed more, and gave it back.
A streamed row now counts as a third of a command in a loop's time. A standby is split or handed over only by a loop that is 80% busy, or beside a hot tag, and after the node's other ranges.

| In 100 seeded runs of three minutes, with speeds that wander | Hand-overs | Of standbys | Seconds with a loop over 82% |
| --- | --- | --- | --- |
| Neither change | 133 | 0 | 307 |
| A row counts a third | 95 | 20 | 285 |
| **That, and standbys stay** | 86 | 3 | 285 |

The model begins with its leaders spread, and has no bursts of catching up, so it lacks most of the real hand-overs of standbys.

## What remains
- The estimate cannot tell that a peer would serve a hot tag faster. A hot tag's calls are cheap, so its leader always looks fast.
- In that run each copyset had a hand-over about every 30 s, as its machines' speeds wandered.
- A failed leader's successors are chosen without regard to load, so a hot tag's leader can be given ranges for some seconds.
