# A table's routes did not fit in a frame

- Bug: records-K17
- Status: fixed
- What happened: a new client could not use a table of over about 26,000 ranges in one cell, and got "malformed frame".
- Test: `TestANewClientCanUseATableOfManyRanges` in `client`
- Found by a random generator: no

## How it showed

An independent review showed it against the client's fake node. No real cell of that size was run, before or after the fix.

## The cause

A node put all of a table's routes in one frame, which holds 8 MiB.

## The fix

An answer has about 4 MiB of routes at most, and says whether there are more. The Go client and the nodes' own client then ask the same node for the next page.
A first attempt left the rest to be looked up as gaps. That served keys, but `Table.Ranges` asked for the first page again and again.

## The tests

The client's fake node now cuts its answers with the real node's function, and honors the end of the run that is asked about. The test lost its mark, and now writes a key on the last page.
Its timeout went from 5 s to a minute, because it now waits for 50,000 routes and not for a failure. `TestRoutesThatDoNotFitInAFrameComeInPages` checks the real session,
and `TestASurveyReadsEveryPageOfRoutes` checks the nodes' own client.

## The cost

A table of over about 8,000 ranges in a cell takes a new client more than one round trip. The answer on the wire has a new field.

## Review

An independent review put the test's timeout back to 5 s, on a fake clock so that a slow machine cannot fail it. The test fails if the client does not ask for the next page.
