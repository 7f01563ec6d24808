# A consumer with no change of its own lost its progress

- Bugs: api-6, api-2
- Status: fixed
- Found by: an independent test of the interfaces
- Tests: `TestAConsumerWithNoChangeOfItsOwnIsGivenItsCursorAsItMoves` in `client`, and `TestACallForChangesKeepsWhatItHasPassedByItsDeadline` in `internal/server/gateway`

## How it showed

A gRPC consumer of a shared table with ten rows timed out on every call, beside a neighbor of 250 MB. A running consumer of a quiet table got `cursor_too_old` when it restarted, having missed nothing.

## The cause

`Feed.Next` returned only for changes. While it passed other tables' or shares' records, nobody could store its cursor. The gateway dropped the cursor at the call's deadline.

## The fix

`Next` returns an empty batch once a second, if its cursor has moved. With a quarter of its time left, the gateway answers with the cursor if that has moved, and sets `more`.

## The cost

A quiet consumer beside a busy neighbor stores a cursor every second. A call that passes others' changes beside a dead cell now answers `more`, where it timed out.
