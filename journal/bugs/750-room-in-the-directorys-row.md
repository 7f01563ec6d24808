# The directory keeps room for a failover

- Bug: cells-3, records-K6
- Status: fixed
- What happened: With a full directory row, a failover stored its fence but not its promotion, and the spans stayed fenced for ever.
- Test: `TestADirectoryThatHasAcceptedItsTablesCanStoreAFailover` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

A fleet of 27 model cells accepted about 75 tables. One more deposed the directory's leader, and so did each attempt at a promotion.

## The cause

The directory's state is one row of at most 1 MiB, and nothing bounded it. A write that is refused for its size looks like a deposal.

## The fix

A new table is refused, with `too_many_tables`, once the row is 40% full. Balancing splits no span beyond 6,000, so that new cells cannot fill the row either. A state of
several rows would lift the limit, and was not built.

## The tests

The test makes as many tables as are accepted, and then fails over nine cells, with the store's limit on a value. No test reaches the limit on splits.

## The cost

A fleet of 27 cells can have 24 tables that use every cell. It could make more before, but could not be sure of a failover.

## Review

An independent review added `TestADirectoryThatHasSplitItsSpansCanStoreAFailover`, which reaches the limit on splits. With 6,000 spans the row took 562 KiB, and 676 KiB after a region had been
failed over and its spans had new standbys.
