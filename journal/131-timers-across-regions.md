# A Raft group across regions

## The problem

The directory is an ordinary cell, and a cell's timers were tuned for one room: followers campaign 10 ms apart, a vote is
repeated after 50 to 100 ms, a hand-over is called off after 150. We put its three nodes 60, 100 and 150 ms apart, with 0.1%
loss, and took its leader away. It always recovered, but every kill and every planned stop used two or three terms.

## The options

| | |
| --- | --- |
| Multiply every timer by `--silence` / 150 ms | The stagger would be 67 ms, less than the 75 ms that a pre-vote takes to arrive, so votes would still split (*derived*). |
| Measure round trips | Beats would need an echo, and the timers would move with the load. Not built. |
| **Add round trips** | Each timer is its old length plus the round trips that it must outlast. |

The round trip is taken from `--silence`: a fifth of what it exceeds 150 ms by, so 170 ms at 1 s. At the default it is
zero, and no timer changes.

Time from the command to a new leader, in one run of each on a very busy machine. It includes starting the command.

| | Before | Terms used | After | Terms used |
| --- | --- | --- | --- | --- |
| Kill | 1,879, 485, 947, 820 ms | 3, 2, 2, 2 | 363, 165, 371, 153 ms | 1 each |
| Planned stop | 422, 357, 269 | 2 each | 230, 229, 176 | 1 each |
| Wipe | 2,133 | 3 | 390 | 1 |
| Pause | 1,101, 1,251 | 1 each | 1,230, 1,311 | 1 each |
| Restart all three | 1,063 | 1 | 1,152 | 1 |

A pause is the second of silence and little else. Afterwards `status` heard from the directory 0.6 to 2.6 s after the command.

One more timer had to grow. A node with an empty disk beats for 2 s after it was last asked to, and at `--silence 1s` a peer
at rest asks every 2.7 s. We found that by reading.

## What we left alone

Membership's timeouts. The tightest are a greeting (500 ms, for two round trips on a new connection) and a report (750 ms,
for three). Both fit up to about 250 ms (*derived*), and in the runs above the fleet had settled at most 1.3 s after the
missing node was started again. Regions further apart than that would need them to grow too.
