# Packet loss that began on all links made one node sick

- Bug: stories-3
- Status: partly fixed
- What happened: When all of a cell's links began to lose packets together, one node was often called sick, and gave up its leaderships.
- Test: `TestLossThatBeginsEverywhereSeldomMakesANodeSick` in `internal/replication/sickness`
- Found by a random generator: no

## How it showed

The test of "no node is sick when all slow down together" failed on 16 of 40 other seeds. In 300 scripted runs, a node was called sick in 41 with three nodes, and in 96 with five.

## The cause

A node reports the delay that most of its links have had. The first node whose links have mostly stalled is judged within three windows.
By then its peers have stalls too, but not yet on most of their links, so they look healthy beside it.

## The fix

In its report to a peer, a node leaves out the link to that peer, unless that link is among the slower ones. The peer thus learns sooner whether the links
that it has no part in are slow too. An independent review measured 9 and 21 false verdicts with this change, and no change in the time to find a node that really is lossy.

The rest is open. If only one node's links happen to stall in the first half second, a rule that decides within that time cannot tell that node from the only lossy one.
A slower verdict would make it rarer, at the price of a longer stall when one node really is lossy.

Two attempts failed. When a long round trip no longer counted twice, none of the 600 runs had a false verdict. But a node that really was lossy then took more than the 800 ms that
`TestOneSlowNodeIsSickWithinASecondAndItsPeersAreNot` allows. When it counted twice only while no peer reported a stall, that test passed, but 9 and 10 false verdicts remained.

## The tests

The test above allows 30 false verdicts in 300 runs, and fails without the change. `TestLossThatBeginsEverywhereNeverMakesANodeSick` allows none, and is expected to fail.

## The cost

None was found. The heartbeat's format is the same.
