# A backfill never reached its promised pace while its home was overloaded

- Bug: load-7
- Status: fixed
- What happened: After four minutes a page had 64 KiB, where four times the span's writes would have been 200 KiB.
- Test: `TestABackfillFromAnOverloadedHomeReachesFourTimesItsSpansPace` in `internal/multicell/stream`
- Found by a random generator: no

**Cause.** An overloaded home has the limit of an answer halved down to 64 KiB, and it cuts every page to that limit.

**Fix.** While pages are coming, the limit stays at or above the page that the backfill is owed. A pull that asks for a page may also take
the stream's whole window.

**Cost.** After a minute or two, a backfill takes more time from an overloaded home, as the documents always said it would. That was not measured in a drill.

## Review

An independent review read the change, and found nothing wrong. It did not measure the cost.
