# A saved map hid a new span from its stream

- Bug: cells-9
- Status: fixed
- What happened: a failover kept a client's second write and dropped its first, though both were in one stream.
- Test: `TestStoryAStreamWaitsForASpanThatOnlyTheSavedMapKnowsOf` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review showed it in the simulation. A span joined a stream. The standby's nodes saved the new map, and restarted before the receiver had made the span a
member, while their span manager was away. The home was then lost.

## The cause

A receiver takes no entries until its map has all the epochs that the home has counted. After a restart it compared that count with the node's saved map. But a saved map
never changes the members, so the stream went on without the new span.

## The fix

The head stores the count of the map that its members came from. Until the span manager has given a map, the receiver compares with that.

## The tests

The story fails without the fix.

## The cost

A restarted receiver without a span manager now waits in this case, where it used to go on. The head has one more field.

## Review

An independent review ran the tests of the streams with the race detector, and 90 new fleet seeds. Nothing broke.
