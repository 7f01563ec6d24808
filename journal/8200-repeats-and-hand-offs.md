# A repeat is sought once, and no frame waits in its socket

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/storage/store -run ARepeatOnAHotTag`, and `go test ./internal/server/node -run SmallFramesOfALongTurn`

## The problem
With higher limits on admission, one range of the festival stalled for 13 to 58 s in four trial runs. Its leader received up to 4.5 million attempts a second, and served as few as 1,200.
Three things kept that going. This entry has the node's two, and [8201](8201-a-window-and-a-forecast.md) has the client's.

## Repeats
A repeated id that had been spilled was sought twice: by the read-ahead, which kept only an absence, and then by the event loop. That was 36% of one stalled loop.

| Change | Reads of retry files for one repeat on a hot tag, *measured* in the test |
| --- | --- |
| Before | 4 ahead when the test first fails, and as many again on the loop. A spill's records were in order of birth only to within 65 ms, so packs overlapped. |
| Order them to within 64 µs | At most 3 ahead, and 1 for the first id |
| Keep what was found until the next commit, as for rows | None on the loop. A caller's own id took 7. |

The trial patch kept only dated ids of up to 256 bytes, in a map with a limit of its own. Records of any kind now share the rows' map and its limit in bytes.
A node whose processors are full used to stop all reading ahead while it refused. It now skips only rows, since that is just when repeats come.

**What remains:** the repeats that are queued when a spill commits are sought again on the loop.

## Hand-offs
The loop's queue held 256 frames. At four to six calls each, a turn took at most 1,500 calls, so with long turns no range's queue stood, and nothing was refused. The rest timed out in the sockets.

| Option | |
| --- | --- |
| 4,096 frames, as in the trial | That allows 256 MiB of small frames, where the least node has 256 in all. |
| Refuse when the queue is full | Not built. A pause of the loop would then fail calls that have time to wait. |
| **Bound it in bytes alone** | Chosen. Small frames share up to 16 MiB, which now counts the decoded requests too. That is 8,192 frames, or about 40,000 calls. |

A full queue no longer ends a tick, and the code for that is gone. The wait in the queue now counts against a call's timeout.
Sockets are held between ticks unless some queue stands. Before, they were read at once whenever the node was merely slower than usual, which gave the busiest nodes the most wake-ups.

None of these was measured alone on real processes. With all of them, and 8201, the second full run on separate machines had no range stall of over 1.9 s, though the hot range was overloaded for a minute.

## Not reached
Three nodes have not been measured again at 200,000 writes a second with callers' own ids, for want of a quiet machine. [7060](7060-the-figures-of-this-release.md) has the last figures, and `643b86dc` a script that profiles the loop there.
