# A watermark passed a write after its receiver restarted

- Bug: review-2363
- Status: fixed
- What happened: Just after a stream's receiver had restarted, remote reads stated a watermark, and lacked acknowledged writes up to it. The stream's cut-off in status was too late by the same few microseconds.
- Test: `TestNoWatermarkPassesAnEntryThatAnEarlierReceiverLeftWaiting` in `internal/multicell/stream`
- Found by a random generator: no

## How it showed

[The check from outside](../2340-a-check-of-the-promises-after-the-fifth-fixes.md) found 60 such reads in the scene *backlog* (seed 401343639), and one in *clocks* (seed 905296485), at `a84b4993`. No write was lost: the missing ones came with a later segment.

## The cause

An entry is stamped after its writes, so a segment can end between its first write and its stamp. The receiver keeps the stated watermark below the first write of every entry that is waiting in its memory.
A new receiver has none waiting. If it cut a segment before it had pulled that entry again, it stated the whole of the last segment's time. The code is old, but the smaller first pulls of review-1045 may have made it show.

## The fix

The stream's head already lists such entries, for a salvage. The watermark now stays below those too. The test fails without this.

## The cost

None.

## Review

The independent review that found the bug read the fix against spilled entries, splits, a second restart, and members that join or leave, and found no fault. An entry leaves the list once the stream has passed its stamp, so it cannot hold the watermark for good.
It saw the test fail without the fix. It played *backlog* and *clocks* again on the same seeds at `1346c3a4`, and none of 10,914 checks of a watermark failed.
A seed does not fix the timing, so those runs may not have restarted a receiver at such a moment. Both scenes failed checks of time on a starved machine, as [2340](../2340-a-check-of-the-promises-after-the-fifth-fixes.md) tells.

A later independent review wrote `TestNoWatermarkPassesAWriteWheneverItsReceiverIsReplaced`. In 300 random schedules, three ranges answer in any order, and the receiver is replaced before a quarter of the answers.
No watermark passes a missing write, and each reaches the end. The test fails without the fix. It has no splits and no spilled entries.
