# A scan over deleted keys has no bound

- Bug: review-1310
- Status: open
- What happened: One scan over three million deleted keys of a tag took 535 ms, and a scan runs on its node's event loop.
- Test: `TestAScanOverDeletedKeysReturnsToItsCallerAfterBoundedWork` in `internal/storage/store`
- Found by a random generator: no

## How it showed

An independent review of [1083](1083-a-scan-over-deleted-keys-froze-its-node.md) timed it on the store alone. The test counts instead: a scan that found
nothing read the disk 71 times over 10,000 deleted keys, and 558 times over 80,000.

## The cause

The evaluator ends a page after 2,048 expired rows, but it never sees a deleted key. The store skips those whose deletion is buffered, and Pebble skips
its own tombstones within one step of its iterator.

## What a fix needs

The store must tell its caller how far it has got, so that the page can end there, as it does for expired rows. That changes the interface of every ordered
read. The test covers only buffered deletions. Pebble's tombstones need a limit inside its iterator too. No fix has been tried.
