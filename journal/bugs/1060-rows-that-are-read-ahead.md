# Rows that are read ahead had no limit while they were being read

- Bug: load-3
- Status: fixed
- What happened: A reader's 50 KB of legal transactions took a node to three times its `--memory`.
- Test: `TestRowsThatAreReadAheadStayWithinTheirLimit` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review sent 32 transactions, each of which checked 128 keys with values of 1 MiB. The node passed 3,000 MiB.

## The cause

`Store.Fetch` read every row that it was given, and applied its limit only when it kept them. It runs before any limit on requests.

## The fix

All the fetches under way share one count of the bytes that they have read, and each stops when that reaches 16 MiB.
A value's size is not known before it is read, so each reader can pass the limit by one value.

## The tests

The test above was marked as expected to fail, and now passes. The first case now takes a node from 311 to 503 MiB.

## The cost

Rows beyond the limit are read by the event loop, which then waits for the disk. Speed was not measured.

## Review

An independent review saw that the planted bug `stale-prefetch` is still caught. What waits behind an event loop that is reading rows is now bounded too, by
[1183](1183-hand-offs-have-no-limit-in-bytes.md).

A second review took the limit out, and the test failed.
