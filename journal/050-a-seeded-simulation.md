# A seeded simulation

## The problem
The data plane was an hour old, and its hardest parts (restarts, splits, moves, old disks) go wrong only when several
rare things meet. Real processes reach few such meetings in a minute, and never the same one twice.

## Choices
| Question | Options | Chosen, and why |
| --- | --- | --- |
| The store | A map in memory; the real Pebble | Pebble. Two of the bugs in 051 were about what had been flushed. A 64 MiB memory table is never filled, so only explicit flushes happen, and Pebble's goroutines change its files but not their contents. Its size estimate does depend on them, so the steward is given the size of an export. |
| The log's disk | Pebble's crashable file system; our own folder | Our own. Pebble's draws its random numbers in map order, which no seed can replay, and tears at 4 KiB, more than most simulated writes. Ours also drops the pages of a failed sync. |
| Code that blocks (`steward.Load`) | A goroutine; a coroutine; running it again | Running it again from the start after each answer. Nothing is left to clean up when its process dies. |
| Where the history is kept | At the clients; at the nodes | At the nodes. Intervals are tighter, a lost answer is checked too, and a write that was only ever refused is known to be so. |
| "Synced on a majority" | Ask the replicas; cut the power and look; watch the disks | Watch the disks, for the bytes of the request's id. It believes nothing that the system says, and needs no power cut to follow. |
| Planted bugs | Flags; build tags; overlays | Overlays. The others leave hooks in production code. |
| Which faults in a run | All; a random subset | A subset. Constant crashes keep a cell from getting far enough for other faults to matter. |

A seed costs 0.65 to 0.8 s of processor time, on a busy shared machine. The first version cost 1.1 s; it parsed each frame
twice, had a cache smaller than its memory table, and collected garbage at the default rate.

A cell of 1,500 nodes that loses a domain took 20 s for 9.8 simulated seconds, and about 7 GB.

## Can it fail?
Of the four planted bugs, three showed within the first five seeds. **Unconfirmed reads took 658.** A deposed leader nearly
always gets a write before it gets a read, and the read then waits behind that write. Now every change of leader is
followed by a write at the new one and at once a read at the old, and the bug showed in 8 of the first 18 seeds.

Ten more mistakes were then made on purpose, one at a time. Each had 200 s of one core, or 300 seeds.

| Mistake | Caught by |
| --- | --- |
| A read does not wait for the writes that it saw | seed 2 |
| The commit index is not saved before a split | seed 23: two leaders in one term |
| A restarted replica ignores its floor | seed 27 |
| Commands are evaluated while a split is under way | seed 112 |
| A read that sees a key expire writes no entry | seed 130 |
| The right side of a replayed split trusts itself | seed 179 |
| Witnesses are not fenced | no seed; a story now does |
| A heartbeat commits an old disk's other entries | no seed; a story now does |
| The leader overlooks a lost acknowledgment | no seed in the time; a story now does. It causes a storm of messages that took minutes to simulate, so storms now fail a run at once. |
| No flush before a snapshot is ingested | nothing. Pebble flushes an overlapping memory table by itself, which may make this one harmless. That was not checked. |

## Wrong guesses, and mistakes in the simulation
- We expected many wrong answers to clients from young code, and saw none. Eight of the nine bugs showed as a range that never recovered, and two
  of those had lost replicas for good. The ninth was a lost map. Porcupine found none of them.
- The check of synced majorities learned of a new generation only at the end of a turn, and so once rejected a write that
  had been committed under it within that turn. It now asks the answering replica first. It is no less strict.
- Porcupine ran out of time on two seeds in 1,500. A stalled node had answered 54 and 71 requests in one instant, and the search
  doubles with each. A read that spans another with the same answer is now left out, since it fits wherever that one does.
  Both runs, replayed on the same code, then passed.
- Two stories assumed that 150 writes trim a short log. That stopped being true when the log was kept for snapshots in
  flight. They now write until they have seen it trimmed.
- The story of the sleeping leader passed with unconfirmed reads planted, for the same reason as the seeds did. No write
  now waits at the sleeper, and the story fails as it should.
- With the race detector, the usual tests outlasted `go test`'s ten minutes on a crowded machine, and took 13 GB. They now
  build themselves again without it, and run the same seeds and checks.
- The flag for a trace was first `-trace`, which `go test` takes for its own.
