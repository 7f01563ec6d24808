# A busy Go client kept its routes from before a restore

- Bug: review-1261
- Status: fixed
- What happened: After a cell had gone back to old disks, Go clients went on reporting `unreachable` for some of its ranges, although the cell was settled.
- Test: `TestABusyClientFindsARestoredCell`, `TestABusyClientFindsARestoredRangeThatHasALaterTerm` and `TestARestoredCellIsFoundThoughItRepeatsAGenerationOrATerm` in `client`
- Found by a random generator: no

## How it showed

An independent check of the promises saw three clients fail for 16 s, until their load ended, in the run that also showed review-1195. Nothing was lost.

## The cause

A client accepts an older route once its own has led nowhere for 5 s. That rule had two holes.

- It applied only to a queue that had been idle since its last answer or its last new route. Under load calls overlap, and the queue is never idle.
- It accepted only routes that were older. A restored cell uses its generations and terms a second time, so the true route can have another leader in the same term,
  or another range or fewer replicas in the same generation. Such a route was neither older nor newer, and was ignored for good.

## The fix

A queue that holds calls counts as waiting, and any route that contradicts the client's own may replace it after the 5 s.

The check was run again with the same faults and seed, and passed.

## The cost

When a busy range answers nothing for 5 s, the client may take a stale route. A replica's next answer puts that right.

## Review

An independent review saw the three tests fail without the fix. It tried a restored range that splits while the known leader keeps one side, and found [1320](1320-one-side-of-a-restored-range-was-never-found.md).
