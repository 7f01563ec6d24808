# Streams

> **Superseded in part.** [3450](3450-a-backfill-by-the-standbys-own-leaders.md) replaced the backfill, and [3451](3451-nodes-of-the-home-watch-quiet-ranges.md) and [3452](3452-workers-carry-a-large-span.md) divide a stream among nodes.

## The problem
A standby must show a prefix of the home's log *across ranges*: never an order without the stock change before it. The home
has no one log. Its ranges split, move and change leaders, the standby's ranges have other bounds, and either side can lose
power at any moment. No option here was built twice; the figures in the tables are *derived*.

## Where the standby holds what it may not show yet
| Option | Writes at the standby | Reads | Promotion | Why not |
| --- | --- | --- | --- | --- |
| Every version of every row | 1, and garbage collection | At the watermark | Roll back past it | Every home pays for versions that only standbys need. |
| Apply at once, with undo records | 2 | Through the undo records | Roll back | A second read path, used only in a disaster. |
| A staging area in each range | 2 | Wait for the range | Drop what is staged | Staged data has to follow splits, and a coordinator is still needed. |
| **One segment for the stream, in an ordinary row** | 1, and 1 compressed | Plain | Nothing to undo | Chosen. |

The receiver stores a segment and its head in one conditional write, then applies it. That one write is the watermark, the
fence against an old receiver, and the point from which a new one resumes. The ranges need only skip shipments that they
have had. The price is that a stream passes through one node, and one range's log. A cell has as many streams as it has
standbys, on different nodes.

## Where the home holds what has not been copied
| Option | Cost | Why not |
| --- | --- | --- |
| The Raft log | Free | It is trimmed for the whole node, a new leader may have only a snapshot, and a split leaves the history with the parent. Each would mean seeding again. |
| Scan for rows newer than the watermark | Free until needed | It needs tombstones for ever, and cannot list a dropped write that was overwritten. |
| **An outbox in the range's state** | Each entry is written to the memtable once more | Chosen. It moves with snapshots, and is the salvage list. |

It is bounded (256 MiB a range). Past that the slowest follower is given up. If that is the standby, the whole stream stops
where it is, because a stream with one span missing is no prefix, and a new stream seeds new copies beside the old.

## Pull, not push
With a sender at home there would be two agents to fail over and to keep in step. A pull is just a command, so it already
finds leaders and is already linearizable, and *that* is what makes lag honest: the answer names the newest entry that
could have been acknowledged before the question was sent. On a dead link no answers come, and lag grows by itself.

Asking again only after each answer would make lag two to three round trips: 240 ms at 80, and 450 at 150 before any loss.
So pulls overlap, every 50 ms, and the range remembers where its last answer ended.

## Closing a range
An idle range must still promise that it will stamp nothing below the watermark, and a new leader with a slow clock must
keep that promise. We log it: a few bytes for each pull. A clock carried on every message between nodes would avoid the
write, but would need its own rules for restarts and old disks. Instead a stream with nothing to copy goes to rest, where
it asks once a second and closes nothing.

Wrong guess: that a second's rest would not be noticed. The first write that waited for its standby took up to a second
longer, and a benchmark's first second showed as a p99 lag of 1,311 ms. Now the first write after a rest wakes the receiver.

## Seeding is part of the stream
A page of rows is a shipment like any other, placed at the time up to which its answer was closed. Pages are read at
different moments and later entries are replayed over them, so the copy is true once the watermark passes the last page.
There is no snapshot to hold open for hours, and a new receiver goes on from the head.

## Two clocks in a range
Streams and clients push a range's clock forward, to keep order. Keys used to expire by that clock, so one client with a
wild timestamp could have expired a whole cell's keys. Expiry now has a time of its own.
