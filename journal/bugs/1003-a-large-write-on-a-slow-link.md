# A large write on a slow link caused elections

- Bug: records-K16
- Status: fixed
- What happened: On a link of 100 Mbit/s inside a cell, ten writes of 2 MiB caused 182 elections.
- Test: `TestALargeFrameOnASlowLinkShowsThatItsSenderIsAlive` in `internal/replication/transport`
- Found by a random generator: no

## How it showed

A review held the loopback to 100 Mbit/s. At 50 Mbit/s, seven of ten such writes failed.

## The cause

Heartbeats wait behind a large frame. The follower counted only whole frames, so its leader seemed silent. On a slower link, the leader also stepped down, because no majority had answered its Raft heartbeats for half a second.

## The fix

The transport delivers an empty frame every 10 ms while bytes of a large frame arrive. And while the links to a majority carry large messages, and those nodes are known to be up, a leader gives them 16 times as long to answer.
A node that dies is noticed as soon as before.

## The tests

See also `TestALeaderWaitsLongerForFollowersBehindALargeEntry` in `internal/replication/replica`. With real processes at 100 Mbit/s, the ten writes succeeded with no election. So they did at 50 Mbit/s. At 20 Mbit/s they succeeded with five elections.

## The cost

Under large writes, a leader whose followers are up but do not answer it steps down after 8 to 16 s, in place of about one. It acknowledges nothing meanwhile.

## Review

An independent review saw both tests fail without the fix, and ran the case at 20 Mbit/s again. All ten writes succeeded, with two elections. Heartbeats had waited behind the large frames, so a node was called sick for its network.
It handed over two ranges, and elections chose their leaders a quarter of a second later. That matches the rule for a node whose network is too slow to finish a transfer in 150 ms.
