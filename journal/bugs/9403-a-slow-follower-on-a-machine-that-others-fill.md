# A slow follower, on a machine that other programs fill (core-81)

- Found by an independent test of the fix of surge-1. Status: fixed.

**How it showed.** Idle-priority work filled the cores, a follower's syncs took 100 ms, and the other follower was killed. The cell served 12 to 16% of a light load for 40 s.

**The cause.** A saturated machine's horizon is 40 ms beyond twice the quickest round of the last minute. If that was too short, processors were to fall idle and end it. They never do when the busy time is another program's.

**The fix.** If rounds outlast the horizon for half a second, and get no shorter while the window shrinks, their mean takes the place of the quickest round.

| Rule | Loads that fit and were refused, of 120 in the model |
| --- | --- |
| Before | 27 |
| Begin again from the quickest round of that stretch | 9, most with rounds that vary widely |
| From its mean | 1, whose window had settled low |
| Also if the event loop is idle | 0, but a real flood's horizon once rose to 877 ms, because the running mean lagged |
| Count only rounds within the stretch, and forget the mean slowly | 0 |

**The test** is `TestALoadThatFitsIsServedWholeThoughOtherWorkFillsTheMachine`. The script passed with the fourth rule, and failed no call.

**The cost.** Such a load takes up to 4 s to be served whole, against 2 s on a machine with idle time. A flood can still raise the horizon for some seconds.

This may be why a node that had just restarted refused calls for 45 s in [a large run](../8001-where-the-time-goes-now.md): its machine was full, and cold caches made its rounds slow. That has not been shown.

## A greedy table's neighbors (review-1893), which stays open
We traced one flood on two cores. After its first 1.5 s, the neighbors' queues are empty and their rounds take 20 to 60 ms. So [8100](../8100-a-window-of-rate-times-horizon.md) guessed right that the onset does the harm.
In it, lucky rounds put the window at 30,000 to 450,000, so nothing waits, and rounds grow to 500 ms. On one core, single turns of the event loop also took 300 to 800 ms, with up to 54,000 requests each.

We tried holding a range that outgrows its habit to its mean pace, with no patience. That is commit `9cc40c94`. With three drills at a time on one machine, the neighbors kept 1, 2, 59, 64, 73 and 85%, against 1, 2, 5, 41, 57, 66, 71, 77 and 89% without it.
So it gains nothing, and the runs near zero, in which the cell completed under a quarter of its capacity, are a collapse of another kind. The next thing to try is to refuse a flooded table's calls before they are handed to the event loop, as soon as that is behind.
