# Packet loss that began on all links made one node sick

- Bug: stories-3
- Status: fixed
- What happened: When all of a cell's links began to lose packets together, one node was often called sick, and gave up its leaderships.
- Test: `TestLossThatBeginsEverywhereNeverMakesANodeSick` in `internal/replication/sickness`
- Found by a random generator: no

## How it showed

The test of "no node is sick when all slow down together" failed on 16 of 40 other seeds. In 300 scripted runs, a node was called sick in 41 with three nodes, and in 96 with five.

## The cause

A node reports the delay that most of its links have had. The first node whose links have mostly stalled is judged within three windows.
By then its peers have stalls too, but not yet on most of their links, so they look healthy beside it.

## The fix

In its report to a peer, a node leaves out the link to that peer, unless that link is among the slower ones. The peer thus learns sooner whether the links
that it has no part in are slow too. An independent review measured 9 and 21 false verdicts with this change, and no change in the time to find a node that really is lossy.

Two attempts failed. When a long round trip no longer counted twice, none of the 600 runs had a false verdict. But a node that really was lossy then took more than the 800 ms that
`TestOneSlowNodeIsSickWithinASecondAndItsPeersAreNot` allows. When it counted twice only while no peer reported a stall, that test passed, but 9 and 10 false verdicts remained.

The remaining verdicts came from stale reports. The same loss holds up a peer's heartbeats and their echoes, so it learns of its own stalls up to 400 ms late. A full bucket is now a verdict only
once most peers have been heard from 480 ms after the node's first stall began, and still report fast links. That is checked as each heartbeat arrives, and not only when a window ends.

| Wait | False verdicts in 3,000 runs | Median time to find one lossy node, of three and of nine |
| --- | --- | --- |
| None | 138 | 610 and 510 ms |
| 400 ms | 24 | 620 and 520 ms |
| 440 ms | 8 | 660 and 560 ms |
| 480 ms | 1 | 700 and 600 ms |
| 540 ms | 1 | 760 and 660 ms |

The wait was chosen from these runs, which include the 600 of the test. On 3,000 fresh seeds there were 2 false verdicts. The wait is the longest that `TestOneSlowNodeIsSickWithinASecondAndItsPeersAreNot` allows, and that test has no time to spare.
No wait makes the count zero: if only one node's links happen to stall until the verdict is due, no rule can tell that node from the only lossy one.

## The tests

The test above allows no false verdict in 600 runs, and fails without the wait. `TestLossThatBeginsEverywhereSeldomMakesANodeSick` allows 30 in 300, and fails without either change.

## The cost

A node that really is lossy is found about 90 ms later. In the drill `sick-node`, on two busy cores, the verdict took 1.5 to 2.1 s in three runs, against 0.7 and 1.6 s in two runs without the wait.
Elections had taken the leaderships within 0.5 s in all five. The heartbeat's format is the same.

## Review

An independent review timed the verdict on one lossy node for 2,000 fresh seeds. `TestOneSlowNodeIsSickWithinASecondAndItsPeersAreNot` has one seed and a simulated clock, so it cannot fail now and then.
Its 800 ms do not hold for every seed, and did not before. With three nodes, 250 runs took longer, 27 took over a second, and the longest took 1.31 s. With nine, one took longer.
These figures for long runs are the same with and without the wait, which delays only the earlier verdicts. `TestOneLossyNodeIsSoonSickWhicheverPacketsAreLost` now checks many seeds.
