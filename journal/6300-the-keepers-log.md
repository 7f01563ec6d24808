# The keeper's log

- Tests: `internal/lab/sim/keeperstories_test.go`, `internal/storage/eval/keeper_test.go` and `internal/multicell/stream/keeperlog_test.go`
- The directory's half is in [6310](6310-keepers-in-the-directory.md).

## The problem

A write that waited for its standby stalled whenever that died, and after a failover until a whole new one had been copied. The design gives such a span a log in a third cell, and lets a write wait for whichever is first.

## What a keeper is

| Option | Result |
| --- | --- |
| A stream's receiver that stores its segments and applies none, as designed | Not built. A receiver has watches, partitions, spills, audits and receipts, and each would have needed a second mode. It cuts all its spans at one watermark, so one stuck span would stall the others' writes. |
| Confirm each range by itself | Not built. No idle range would have to write, and it would scale best. But a failover would keep only a prefix of each range, and the map would need a cut for each. |
| **An agent for each log, which stores the ranges' answers unread, and confirms the lowest clock that all have closed** | Chosen. Nothing waits in memory, and only a new home or a salvage ever parses an entry. |

The design spread a log over the stream table's ranges. Here its rows share a tag with its head. That takes one commit in place of two, and a log can only go back as a whole, so the count of its range's reopenings verifies it exactly as it does a standby ([6030](6030-a-standby-that-may-have-gone-back.md)).
The price is the bound of 4 GiB, since that range never splits.

## What was simpler than the design

- **A keeper is never lost.** After an overflow or a restore it goes on, and records what it missed. Its tail then joins on to no standby until one has come that far.
  The home remembers the same gap, and confirms no *retry* on the keeper's word meanwhile, because a retry does not know its entry. The model has no retries.
- **The home stores no mark of what it has sent.** Each pull names the log's last entry, and a new leader looks that up in its backlog. A promise that the range has lost, with no entry in it, only raises its clock.
  So a span of one range makes no entry for its keeper.
- **The new home stores nothing of a tail.** It ends the log first, and numbers the entries by their rows. A span manager that takes over repeats all of it, and the ranges skip what they have.

## What the design lacked

- **A seal.** "No keeper needs a fence" holds for safety. But a keeper whose power was cut during a failover could then never be verified, and the new home stayed closed. It now seals itself as a standby does, if it hears of the fence in time.
- **A restored home could carry its standby past the tail.** A tail is what lies beyond the standby's watermark. A cold home that answered its standby before it had heard its keeper would raise that watermark to the present, and the failover would call itself whole.
  A cold range now gives no entries until its role is confirmed and its keepers have compared. That holds for any table that wants keepers, because the disks may be from before one was named. This was found by reading.

## Wrong guesses

| Guess | What happened | Now |
| --- | --- | --- |
| A log begins at the backlog's floor | After a move, a standby with no pull yet has the cut 0, so its tail seemed not to join on. One of the first 100 random seeds showed it. | The epoch's own start is no gap. |
| One pull at a time for each range cannot flood a link | At 250 kB/s and three times that load, the log stored 0.7 MB in 12 s, and a stream on the same link lagged by 6.6 s. | A range's limit halves while its answers queue. The story asks for 1.5 MB and 3 s. |
| A tail is small, so it can come as calls, a page at a time | A failover with a tail of 78 MB took 40 s. | Four scans are on their way at once. With 72 MB it took 11.4 s, of which 8.8 s is the wait for leases. |
| A log needs only what a standby gets | An independent test found empty keys in a keeper's salvage. They stood for writes that were overwritten within their entry. | A log gets those too. |
| Any log that is dropped at an adoption may have lost writes | The same test had 377 kept writes listed, and listed again after `--forget`, from a stale report. | A cell doubts the directory only if it was forgotten, or the directory was restored. A salvage with no cut compares each write with the home. |

## Figures

Three cells of three processes and a directory, on four shared cores of a busy machine, with 70 ms between cells. 32 callers each waited for one write of 200 bytes after another, in two spans of one home. The table has the worst 5 s of each stretch, from one run.

| | p50 | p99 | Slowest | Failed |
| --- | --- | --- | --- | --- |
| No fault | 116 ms | 221 ms | 223 ms | 0 |
| One span's standby, the other's keeper, paused for 4.5 s | 147 ms | 157 ms | 158 ms | 0 |
| That cell cut off from the home for 10 s | 149 ms | 190 ms | 203 ms | 0 |

The home was then killed, still cut off, under a standing order. Writes went on within 10 s, and all 12,281 acknowledged ones were there.

A table with no keeper runs none of this. Plain writes to one with `--keeper` took 69, 101 and 93 µs of CPU time each, against 56, 68 and 99 µs without, in alternate runs. That is too noisy to say more than "up to half as much again".

## What remains

[6301](6301-a-second-reading-of-keepers.md) has since dealt with all of these.

- A keeper has no watches and no partitions. It pulls every range of a busy span in each round trip, and stores them all in its head. That should do for some hundreds of ranges, and has not been run with that many.
- 4 GiB is under an hour of a full-size span with no standby, and its backfill can take longer. Writes that wait then stall, as they did before.
- A new log is unverified until it has reached its home, since an absent head cannot be told from a restore.
- A table that is first given keepers while its standby is stalled, and whose home is then restored to before that, can still carry the standby past the tail.
