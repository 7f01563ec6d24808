# A backfill was too patient on a long link, and a drain waited for it

- Bug: review-2500
- Status: fixed
- What happened: With a round trip of 0.8 s and busy cells, a backfill had not ended after two minutes, so the drill of [2061](2061-a-busy-stream-lags-on-a-long-link.md) still failed with `no_progress`.
- Test: `TestABackfillAcrossALongLinkOvertakesItsSpansWritesAsSoonAsOnAShortOne` in `internal/multicell/stream`
- Found by a random generator: no

## How it showed

An independent review of 2061 ran `cellstone drill cell-drain --only slower-standby --seed 3477189322` on six cores, and it failed. No write was lost.

## The cause

A trace showed that the stream's window was no longer the limit: its watermark was under a second old. But the stream received about one page a second, of 32 to 120 KiB, while 400 KB/s were being written.

Pages are halved whenever a cell is crowded. So that a backfill ends all the same, their least size rises over 600 pages, until they carry four times what is being written.
That takes a minute or two where a page comes every 0.2 s. A backfill gets at most one page in each round trip, so here it would have taken ten minutes or more.

## The fix

Where the stream has measured a long path, a page counts for as many as would have come in that time on a short one. The least size of a page is larger in the same proportion, as it already was between slow cells.
Nothing changes for a stream whose round trip is under 0.375 s.

## The tests

The test above fails with either half of the fix taken out. The drill above failed in both runs without the fix, one of which waited only 45 s. It passed in both runs with it, where the drain took 43 s and 26 s.

## The cost

On a long link, a crowded cell is sent pages of 160 KiB or more instead of 32 KiB. Their rate is about what it is sent on a short link.

## A later reading

An independent review read the fix, and found no fault. It did not try a link that is both long and narrow.
