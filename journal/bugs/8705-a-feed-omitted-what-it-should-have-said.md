# A feed omitted an expiry, caught up too early, or held back the live cells' changes

- Bugs: api-5, api-9, api-4
- Status: fixed
- Found by: an independent test of the clients
- Tests: `TestTheExpiryOfAnEmptyValueIsInTheFeedWhateverItsDate` and `TestTheFeedOfADurableShardStopsAtWhatTheStandbyHas` in `internal/storage/eval`,
  `TestAPartHasCaughtUpOnlyOnceItIsPastWhatWasFirstWithheld` in `client`, and `TestChangeFeedsInAFleet` in `cmd/cellstone`

## api-5: an empty key never went

Redis's `EXPIRE k 0` gives the date 1. An empty row with that date is a tombstone of folder format 6, whose going no feed records.
A write now stores the date 2 in its place, and no conversion between clocks yields 1. That costs nothing.

The tests of stored tombstones had made theirs by just such a write. Three then failed in the full CI run, and four more passed with no tombstone in them.
They now put with `eval.TombstoneTTL`, which no client can give (`TestOnlyATestCanStoreATombstone`), and the stories check that they got a tombstone. No generator made any.
Raising the date in the client would have missed the released clients. Recording every tombstone's going would have given a feed the expiry of a key that was deleted.

## api-9: "caught up" lacked acknowledged holds

A durable shard shows a change only once a second cell has it, and a hold is acknowledged before that. The range called the first withheld record the end of its log, so 10 of 10 fresh holds were missing.

Never catching up while a record is withheld would not do, because a busy shard always has one. So the range says how many records it withholds, and a consumer has caught up
once it is past those that it first met. Earlier clients are never fenced out, so the count takes the place of a field that they ignore in such an answer.

The first catching up now takes a round trip to the second cell. If none confirms within 3 s, the feed says that it is stalled, where it used to say that it had caught up.

## api-4: one dead cell held up `changes --json`

The command threw away what it had gathered when a part stalled. It now prints those changes with an `error`, stores their cursor, and exits as before. The fix of api-9 needed that too.
