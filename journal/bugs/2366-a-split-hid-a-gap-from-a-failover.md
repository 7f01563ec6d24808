# A split of a span hid a gap from a failover

- Bug: review-2366
- Status: fixed
- What happened: A span split, a range of its standby then went back, and the home was failed over. A write that had waited for the standby was neither at the new home nor listed by a salvage.
- Test: `TestStoryASalvageListsWhatAGapLacksFromBeforeItsSpanSplit` in `internal/lab/sim`
- Found by a random generator: no

An independent review of [2364](2364-an-heir-went-back-to-the-middle-of-its-backfill.md) found it, and wrote the story and the fix.

## The cause

A receiver keeps the end of a span that has split, beside the later ends of its halves. The span manager took the end with the latest time. The end of a copy with a gap has no time, so the parent's end hid it, and the failover recorded a certain cut-off.

## The fix

An uncertain end overrules the ends before it. The story fails without this.

## The cost

None.

## Review

An independent review saw the story fail without the fix. It then put the gap in each half of the span, with and without a restart of the standby's cell between the split and the failover
(`TestStoryASalvageListsWhatAGapLacksWhereverItLiesInASplitSpan`). All four cases lose the write without the fix, and list it with the fix. A write from after the split is listed either way.

It only read the opposite order, in which a half's certain end follows its parent's uncertain one. The later end rightly wins, because a half inherits its parent's gaps and begins an unfinished backfill again. It did not try two splits in a row.
