# A forgotten standby erased the last copy of a span

**Found by** an independent test of the faults that the project's records admit (records-14).

**How it showed.** A span's home and standby were both lost and forgotten, so it started again empty. The standby returned with a write
that had waited for it, and erased it. No salvage listed it.

**Cause.** A span manager looked for stranded copies only among its homes ([1224](1224-a-forgotten-home-deleted-its-keys-on-its-return.md)).
So a retired copy, or one that was being backfilled, was erased in the same way.

**Fix.** When a cell learns that a span was given up, it sets aside every copy of it that the map has no place for (`Span.LastCopies`).
Each is stored and reported as a stranded home is, so no format changes, and a salvage lists all its rows.

**Tests.** `TestStoryAStandbyThatReturnsAfterItsSpanWasGivenUpKeepsItsKeysForASalvage` and
`TestStoryARetiredCopyThatReturnsAfterItsSpanWasGivenUpIsKeptForASalvage`.

**Cost.** The copies take their space until `cell salvage --forget`.

**Not fixed,** and only read: a forgotten standby that returns while its dead home is still in the map frees its copy. Nothing has
been given up by then, and the map does not show that the home is dead.
