# A long name ended a connection

- Bug: none with an id
- Status: fixed
- Found by: an independent test of the clients
- Tests: `TestAnOverlongNameIsInvalidWithoutAnyNode`

## How it showed

A table's name of 100,000 bytes was refused as `no_quorum` after 10 s. One of 1.5 MB made a node drop its gateway's connections.

## The cause

The client put any name in its lookups, and repeated them until the deadline.

## The fix

The client, which also serves gRPC, JSON and Redis, calls a table's or a cell's name of over 1,024 bytes unknown at once.

## The cost

Two comparisons in each call.
