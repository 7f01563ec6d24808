# Questions that starved the metadata range

- Date: 2027-01-10. Status: current.
- Repeat: `checker/run /tmp/checks many-ranges`.

## The problem
Two cells had about 1,500 replicas on each node, and each node got about 0.3 of a core. Both were restarted whole, and were still down over eight minutes later. Every 3 s their controllers failed to read the map, as `overloaded`.

Each restarted replica asked its peers for their testimony every 100 ms, and all of them wait for the metadata range. A profile showed little but those questions and their answers, and a turn of the loop took 110 ms.
So the one range that could end the wait was starved by it. We did not trace which of its steps was late.

## Options
| | Verdict |
| --- | --- |
| Ask nothing until the map is confirmed | No. A range whose peers have stayed up needs no metadata range. |
| Give the node's repeats slots in time | Not built. Each change of a peer's state asks again at once, and would push the slots ever further off. |
| **Double the time between questions, up to 2 ms for each of the node's replicas** | Chosen. The metadata range is exempt, and nothing changes for a node with 50 replicas or fewer. A range may open that much later: 3 s with 1,500. |

## Measured
One run each, on a busy machine.

| | Before | After |
| --- | --- | --- |
| Three nodes with 1,500 replicas each, on one core: every key serves | Not within 90 s; a controller after 52 s | 14 s; a controller after 4 s |
| One of the two stuck cells, restarted with the fix while the other went on as it was | Still down | A controller after 40 s |

## What remains
- The first questions, and those after each change of a peer's state, still go out all at once, one message of JSON for each range and peer. One message for all of a node's ranges would cost far less.
- Nobody has restarted such a cell with a core for each node, or with more replicas.
