# A backfill ran ahead of its stream

- Bug: prefix-1191
- Status: fixed
- Found by: `TestHundredsOfFleetSeeds`, with seed 1191 at `1723ec37`
- Test: `TestStoryABackfillBringsNoWriteThatItsStreamHasYetToReach` in `internal/lab/sim`

## How it showed

A remote read showed a write from 16.8 s. A later read in the same stream lacked a write that the same client had made before it. Both stated a watermark of 15.1 s.
The story shows what a failover makes of that: it keeps the later write and drops the earlier, and the salvage lists the kept write as dropped.

We first suspected the checker, since the two spans were in different epochs, and then the new [workers](../8400-streams-with-speed-to-spare.md). Both guesses were wrong. The code at fault is as `a70e083e` has it.

## The cause

A page of a backfill is written only once the stream has applied every entry from before the page was read. But a range with no follower keeps no entries.
Its first follower starts as if it had copied everything so far, and so met that rule at once, however far behind its stream was.
If the range then took no write, nothing made the copy wait. It became the standby with rows from beyond the watermark.

It takes a span with no standby, as after a failover or when a table is new, that joins a stream which is behind.

## The fix

A backfill begins only once every range of the home has had a report from beyond the follower's start. The receiver already noted that moment, as `Streamed`.
Only the receiver changes, so the fix also holds beside homes of an earlier release, and needs no new format.

## The cost

A backfill begins two or three round trips later. One into a stalled stream waits for the stream, as that of a span with writes always did.

## A planted bug that the search then missed

`TestBackfillSeeds` had needed a quarter of an hour to find `early-page`, which removes the rule about pages. After these changes it had not found it in 28 minutes, and was stopped.
We did not establish whether that was this fix or only other draws. `TestStoryABackfillKeepsNoPageFromAHistoryThatItsHomeLoses` now catches it in seconds, with the same symptom.
The search would probably do so too, if it held the marks back and rewrote many rows before a restore.
