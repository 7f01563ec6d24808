# A table's lag limit lapsed after a failover

- Bug: records-K14
- Status: fixed
- What happened: a promoted span of a table with a lag limit of 1 s took writes 20 s later, with no standby at all.
- Test: `TestStoryAPromotedSpanWithALagLimitRefusesWritesUntilItHasAStandby` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review found an excuse for it in the simulation's checker, and showed it with real processes.

## The cause

A range measured the limit against its oldest write that the standby lacked. With no standby it had no such write.

## The fix

A range that has a lag limit and no standby refuses writes with `lagging`. The directory marks a promoted or new span of such a table as awaiting a standby, and the range is given
the limit only while the span has a standby or that mark. `cell forget` removes the mark from the spans for which no cell is left to hold a standby. The failover and its dry run name the tables.

## The tests

The story fails without the fix. The checker now excuses a write with no standby only if the span's record has waived the limit.

## The cost

After a failover, such a table refuses writes to its promoted spans for as long as their backfills take, which grows with their size. In a fleet of two cells that lasts until the
lost cell returns or is forgotten. Reads go on. The map has a new field.

## Review

An independent review found two more ways to a span that has a lag limit and takes writes with no standby. See [1222](1222-a-lag-limit-lapsed-in-two-more-ways.md).
