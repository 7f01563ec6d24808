# The replacement of a hung node got no replicas

- Bug: replication-3
- Status: fixed
- What happened: Peers kept their connections to a hung process, so its replacement was never sent anything.
- Test: `TestFramesGoToTheAddressOfALaterProcess` in `internal/replication/transport`
- Found by a random generator: no

## How it showed

An independent review replaced a paused node at another address. Every range stayed at two copies for five minutes.

## The cause

The transport preferred the address of the old process's open connection, and never ended a connection that still took bytes.

## The fix

When a node learns of a later process, it ends its connections to and from earlier ones. A welcome says which process has answered, so this also works when the address
is the same, and an ordinary restart does not lose a connection that has reached the new process already.

## The tests

The test above, and `TestAConnectionToAReplacedProcessEndsThoughTheAddressIsTheSame`. The review's script passes.

## The cost

Eight bytes in each welcome between peers.

## Review

An independent review ran the first script again on the merged code, and it passes. It tried no further variant.
