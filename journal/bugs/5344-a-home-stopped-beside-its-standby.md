# A home stopped beside its standby

- Bug: fleet-6
- Status: fixed
- Found by: an independent test of the core between cells
- Tests: `TestAHomeServesBesideItsStandbyThoughTheDirectoryAndTheNextStandbyAreDown`, `TestAStandbyIsReplacedOnlyOnceTheHomeNeedsTheNextOneForItsLease`, `TestWhoseWordMakesALease`

## How it showed

A drain was backfilling a span's next standby. That cell and the directory went down. The home stopped within 8 s, although it reached its standby.

## The cause

The directory could make an incoming copy the standby, and promote it, without the home's knowing. So the home needed that copy's grant for the whole backfill.

## The fix

A copy that is added beside a working standby begins as a `Candidate`, and the home needs no grant from it. When it is ready to take over, the directory makes it a
`Nominee`, and waits for the home's cell to report that record. The argument for safety is the old one, with the nomination in place of the start of the backfill.
A record without the field, as from a release, is treated as before.

The report suggested that the old standby store a promise instead. But that standby may be dead when it is replaced, so the home's word would be needed as well.

Two stories hid all the directory's news from the start of a backfill, and waited for the replacement. They now hide it from the nomination on.
The wait for the home's report matters by itself only once the old standby has been forgotten. Otherwise `awaitsComparison` waits for it too, so no test fails without it.

## What remains

- The home needs both grants for the round trip between the nomination and the replacement. If the directory goes just then, that lasts until it is back.
- A range that renews its own lease, because its metadata range is down too, still needs both.
- Writes that wait for the standby still wait for the incoming copy. To change that, every range would have to learn of the nomination, and then show that the copy has
  all that the standby had confirmed. We did not attempt it.

## The cost

The replacement of a standby takes one more revision and one more round trip. A span's record has one more optional field.
