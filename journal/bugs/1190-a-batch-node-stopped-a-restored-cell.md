# A batch node stopped a cell that had been restored to before a trust

- Bug: review-1190
- Status: fixed
- What happened: The controller of a restored cell stopped, and told the operator to empty its folder, because a batch node still had a map from after a `node trust`.
- Test: `TestABatchNodesMapDoesNotStopACellThatWasRestoredToBeforeATrust` in `internal/control/membership`
- Found by a random generator: no

## How it showed

An independent review of [935](935-a-majority-that-was-given-up-serves-again.md) looked for false stops. It found this one by reading, and the test confirms it. It was not run with real processes.

## The cause

A restore leaves batch nodes running, so their greetings carry no epoch. But a storage node that has no controller takes the map of any peer with a higher version, and the map has the epoch too. The storage node then passed it on as its own.

## The fix

A storage node that searches for its controller takes no map with a later epoch than the peer's greeting had. An empty node cannot do without a map, so it takes the map and leaves the epoch out.

## The tests

The test has both cases, and each fails without its part of the fix.

## The cost

In a cell whose metadata range has been trusted, a node that joins through a batch node fetches the map twice, and logs that its first map was replaced.

## Review

An independent review read the fix, and found nothing. The test fails when either part is taken out.
