# A busy node closed the connections of clients that wrote large values

- Bug: review-1486
- Status: fixed
- What happened: When 150 Go clients each wrote one value of 1 MiB at a time to nodes with 256 MiB, the ledger closed 12 and 33 of their connections in two runs of 5 s.
- Test: `TestWritersThatWaitForABusyNodeDoNotFillTheLedger` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1064](1064-the-listeners-limits-add-up.md) ran that load with one token, and counted the connections that the clients opened again. Their retries succeeded.

## The cause

Clients' frames could take an eighth of `--memory`, and each is charged again for its copy while it waits for the event loop. That is the whole ledger,
so connections were closed before the limit on frames could make them wait.

## The fix

Clients' frames have a sixteenth of `--memory`.

## The tests

The test above fails without the fix. The first case no longer fills the ledger.

## The cost

Half as many large frames arrive at once, so a slow sender of one is disconnected sooner when others wait. Speed was not measured.
