# Slow is not dead, and dead is not slow

## The problem
A pause of 4 s must copy nothing. A death must be repaired, even while pauses roll through the cell for minutes and
hit the judge too.

## Suspect
Being suspect costs a node only what is cheap to give back, so it can be quick: two missed reports, or two peers that cannot
hear it. On 15 real nodes under load, `status` showed a paused node as suspect after 0.6 s, a killed one after 0.6 s, and
the paused steward after 1.1 s (one run each, polled through the command line).

## Dead
A judge that is new, or was paused, has heard nothing through no fault of the nodes, so it must wait again. But if it waits
the whole minute again, and no steward lasts a minute, nobody is ever dead. We tried that in the story
`death_among_pauses`: with a new steward every 25 s, nothing had been rebuilt after 150 s.

| | Why not |
| --- | --- |
| Store the time at which the node was last heard | It compares two machines' clocks, and after a power cut everyone is dead. |
| Peers report how long they have not heard it | They are paused too, and a restarted peer has forgotten. |
| **Store how long stewards have listened in vain, in steps of a sixth** | Chosen. |

A new steward starts from the last step, so it listens for at least 10 s itself and loses at most 10 s.

A node that cannot reach the steward is not dead while its leader or followers hear it.

## What we got wrong
- **"Its peers hear it" kept a useless node alive.** With a hung disk, a real node gave up its leaders and went on beating and
  reporting. It showed as live, with six ranges a copy short and no repair to come. A node now reports that its disk hangs,
  and its own word outweighs its peers'. It was suspect 3.2 s after the hang, and rebuilt when its time ran out.
- **"Behind" is normal.** Under 20,000 writes/s, two of six looks at a healthy cell found some follower behind, so the cell was
  not settled, and those ranges were barred from hand-overs for 5 s. A lag now counts once it has lasted 1.5 s, or at once on a
  node that has just come back.
- **Evening out at once gave a second stall.** A survivor that won two elections was relieved of one in the same second. It is
  now left alone for 5 s.

## The check
On 38 real nodes at 5,000 writes/s, 16 rounds paused one or four nodes for 4 s, the steward in three of them. No node was
found dead, no replica moved, and `repair_bytes` stayed 0.
