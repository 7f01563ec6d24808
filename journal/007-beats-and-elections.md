# Beats and elections

> **Superseded in part.** [630](630-one-election-and-named-successors.md) changed the order of campaigns, and [631](631-a-timeout-that-adapts.md) the fixed timeout.

## The problem
A range must have a new leader within about 200 ms of its old one going silent, and an idle node must use under 2% of a
core, however many ranges it has. Raft's own timers give one or the other.

## Options
| | Idle cost | Weakness |
| --- | --- | --- |
| Tick every range, with merged heartbeats | Grows with ranges | A timeout of T to 2T, so the worst case is twice the best. |
| Let idle ranges hibernate | None | A sleeping follower cannot tell that its leader's node is up but no longer leads. |
| **One beat for each pair of nodes, listing what the sender leads** | Grows with peers | Chosen. |

Followers are never ticked. A follower gives up on its leader when the connection resets, when the node is silent for
150 ms, when the node says that it cannot hear *us*, or when its beats stop claiming the range. Then the followers
campaign in a fixed order, 10 ms apart, so the vote is seldom split and there is no random wait to sit out.

A mistake costs little, because no answer rests on a lease. And one node's mistake costs nothing: the other follower
still hears the leader and ignores the pre-vote.

## Wrong guess: 20 beats a second are nearly free
We reckoned on 1% of a core. Measured on an idle cell of 38, where a node has two to six peers:

| | Median node | Commit |
| --- | --- | --- |
| A beat every 50 ms | 2.6% of a core | `46362f0` |
| Every 50 ms while alert, otherwise every 400 ms | 0.9% | `53ee2da` |

It is the waking that costs, not the work. Trimming wake-ups might have halved it. But nobody is stalled by an idle range,
so it does not need quick beats at all. A node is now *alert* to a peer for 2 s after it last sent to it, or after a
client or a candidate asked about a range that the peer leads. The first request to a leader that went silent while at
rest waits about 60 ms longer, which is how long the client takes to ask a follower.

Once cells had envoys, which read something every second, nodes were alert all the time again, and the median idle node
of a fleet used 3.0%. So heartbeats no longer count as a use, and only writes and doubts do. That brought it to 1.5%
(cells of three nodes before, and of six after, on a busy machine).

## The judge may be the slow one
A node measures how late it wakes. That time is not counted against any peer, and recent lateness stretches its patience.
A lateness of over a second is taken for a pause of this node alone, and stretches nothing: otherwise a node that had
just been resumed would be slow to notice the next real failure.

## A slow disk
The plan was to fall silent when a sync took over a second. Comparing with peers is both quicker and safer. If a majority
has had an entry on disk for 100 ms and the leader has not, the leader hands over, which needs no disk of its own. A disk
that all the nodes share slows them all alike, and moves no leader.
