# A quiet node got slower every minute

- Bug: aging-1
- Status: fixed
- What happened: Under about 100 writes and 100 scans a second in a table with a standby, the p99 rose from 23 ms to 163 ms in 22 minutes, and nodes held elections with no fault.
- Test: `TestAQuietRangeWithAStandbyCostsNoMoreAsTheHoursPass` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review left a small fleet under a light, steady load. On the store alone, a scan of one key took 2.5 s after four simulated hours.

## The cause

A range that is scanned has its write buffer flushed every second, and each flush deleted the range's outbox from clock zero. Pebble cuts the range
deletions of a memtable wherever they overlap, so n nested ones make n²/2 pieces. It does so again for the first read after each new one, and that read
runs on the event loop. Only a flush of the memtable clears them, and a light load takes hours to fill one.

## The fix

Each deletion of an outbox begins where the last one ended. A replica that has just been opened, split off or restored begins at zero, once.
The store also counts range deletions of every kind, and flushes the memtable after 4,096, so that their number cannot grow with time either.

The review's case was run again for 14 minutes, on two cores of a busy machine. The p99 was 21 ms in the first minute and 10 ms in the last, and no call
failed. There were two bursts of elections in the first three minutes, which were not traced, and none afterwards.

## The cost

A quiet node flushes a small memtable more often: with 100 ranges that are scanned every second, about every 40 s.

## Review

An independent review saw the test fail when deletions began at zero again. No test failed without the flush after 4,096 deletions, so it added
`TestAQuietStoreFlushesAMemtableThatHasGatheredManyRangeDeletions`.

It repeated the first four minutes of the long run, and saw no election, so the early ones remain untraced. A probe beside that run saw the machine's
shared disk take up to 0.8 s over a sync, in bursts about 30 s apart. That is a possible cause, and was not shown to be the cause.
