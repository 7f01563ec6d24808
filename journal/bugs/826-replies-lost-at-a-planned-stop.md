# Replies lost at a planned stop

- Bug: clients-5
- Status: fixed
- What happened: a node that was stopped on purpose dropped the replies to Redis commands that had taken effect.
- Test: `TestClosingDeliversTheRepliesOfAClientThatIsStillSending` in `internal/server/redis`
- Found by a random generator: no

## How it showed

In an independent review, 1,580 INCRs took effect, and 770 were answered.

## The cause

The node closed a socket that had unread input. The kernel then resets the connection, and drops what it has yet to deliver.

## The fix

The node closes its sending side, and discards input until the client closes, has been quiet for a second, or has had 10 s.

## The tests

The test above fails without the fix.

## The cost

A planned stop takes up to a second longer if a Redis client was just active, and up to 10 s if one never stops sending.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
