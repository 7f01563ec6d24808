# A busy Go client never found one side of a restored range that had split

- Bug: review-1320
- Status: fixed
- What happened: A restored range split, the leader that the client knew still led one side, and under a steady load every call to the other side timed out for as long as the load lasted.
- Test: `TestABusyClientFindsBothSidesOfARestoredRangeThatHasSplit` in `client`
- Found by a random generator: no

## How it showed

An independent review of 1260 and 1261 played this against a fake cell. About half of all calls failed through 40 s of load. It was not run with real processes.

## The cause

The true routes had an older generation than the client's, so they counted only after the range had answered nothing for 5 s. Answers for the side that worked began those 5 s again.

With a timeout of 2 s, the bug was there before the fix for 1260. With one of 10 s, that fix exposed it: the refused call had been the only probe, which silenced the whole queue for long enough.

## The fix

A route has also failed once it has had two `moved` answers at least 5 s apart, whatever its leader answers for other keys. A new leader or term begins the count again, and so do new bounds.

## The tests

The test fails without the fix.

## The cost

If one route has two `moved` answers at least 5 s apart for some other reason, the client may take a stale route for that range. A replica's next answer puts that right.

## Review

An independent review saw the test fail without the fix. By reading, splits that follow each other within 5 s under one leader can also make a run of such answers, which has the cost above.

The review found a case that the first version of the fix left. A single call that is refused for 5 s is enough, but a shorter timeout ends it sooner, and the count began again after 5 s with no such answer. The review kept one key busy on the side that works,
and called a key on the other side 8 s after each such call had ended. With the default timeout of 10 s, all 12 calls succeeded, and without the fix none did. With a timeout of 2 s none did, with the fix or without it.
The count now lasts until the route changes. `TestABusyClientFindsTheSeldomUsedSideOfARestoredRange` shows that case against a fake cell, and fails without this change.
Another independent review [checked that change](../1529-a-search-of-the-leads-that-were-left.md#the-last-changes-for-1320), and found no fault.

A further review of that rule, by reading, found no way for the client to flap between routes or to keep a stale one.
