# Requests that wait for the event loop have no limit in bytes

- Bug: review-1183
- Status: fixed
- What happened: While a node's event loop was busy, its queue could take 256 hand-offs of up to 8 MiB each.
- Test: `TestRequestsThatWaitForABusyLoopAreBoundedInBytes` in `internal/server/node`
- Found by a random generator: no

## How it showed

[1064](1064-the-listeners-limits-add-up.md) named it, and an independent review showed it with the test above. It was not tried on a real node.

## The cause

A frame gives its memory back once its requests are in the loop's queue, and that queue was bounded only by its length.

## The fix

Clients' hand-offs of over 64 KiB of keys and values share 16 MiB. One that waits for room keeps its frame's memory, so further large frames are not read.
Small hand-offs and the fleet's own requests do not wait for that room.

## The tests

Without the fix, the test above finds 200 MiB in the queue.

## The cost

One turn of the loop takes at most about 16 MiB of large requests. Speed was not measured.

## Review

An independent review had 400 senders hand on batches of up to 20 MiB, with contexts that ended at random, under the race detector. None hung, and all the room came back.
By reading, the loop never waits for room, no lock is held during the wait, and senders get room in turn.
