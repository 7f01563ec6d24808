# A refused MULTI or EXEC

- Bug: clients-1
- Status: fixed
- What happened: under overload a Redis MULTI was refused and its commands then ran unguarded, or an EXEC was refused and later commands were queued for ever.
- Test: `TestTheCommandsOfARefusedMULTIDoNotRun` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review filled the listener's 256 MiB. A watched DECR then took the stock to -1, while MULTI and EXEC both said that nothing had
changed. After a refused EXEC, redis-py returned `QUEUED` as a key's value.

## The cause

Every word of every command had to be paid for from the listener's memory, and only WATCH was treated specially when it could not be.
A transaction at its size limit, and `EXEC x`, also stayed open.

## The fix

A name of up to seven bytes is always read. MULTI, EXEC, DISCARD, QUIT and an UNWATCH outside a transaction then run whatever the room, and an
EXEC always ends its transaction. Two other commands change the meaning of those that follow. A WATCH that is rejected for any reason now aborts
the next EXEC. An AUTH or HELLO that the node has to refuse closes a connection that already has a table.

## The tests

The five tests in `room_test.go` fail without the fix.

## The cost

A connection may hold 263 bytes more than its share. Redis runs a transaction after a WATCH with no keys, and Cellstone now aborts it.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
