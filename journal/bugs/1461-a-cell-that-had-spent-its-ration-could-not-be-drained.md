# A cell that had spent its ration could not be drained

- Bug: review-1461
- Status: fixed
- What happened: After one range on nearly exhausted reserves had spent its ration of entries, a drain of its cell never moved the span.
- Test: `TestStoryACellThatHasSpentItsRationCanBeDrained` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1311](1311-an-idle-cell-uses-up-its-reserve.md) filled two of a range's three nodes, in a cell of nine that was under load. It drained
the cell once that range had stopped its stream. Two simulated minutes later the span had not moved.

## The cause

The ration was meant to be enough for a drain. But a busy stream spends it in under a minute, long before an operator acts. The range then refused
every pull that needs an entry, unless it was frozen. A span is frozen only once its secondaries have nearly caught up, which takes those pulls.

## The fix

A receiver marks its pulls as needed while the map says that the home's cell is draining, and a range answers those whatever it has spent.

## The cost

A pull has one more field. A drain that cannot finish keeps its streams busy, and so can use up the rest of the reserve, as it could before there was a ration.

## Review

An independent review saw the test fail without the fix. In the simulation it then cut the receiver's power as the drain began, and failed over a home that had
spent its ration. The span moved each time. It found no fault.
