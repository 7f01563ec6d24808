# An inventory in a fleet of one cell

## The problem

A transfer of units waits for its standby ([3150](3150-a-whole-cart-in-one-cell.md)), and a single cell has none. With no flags, `inventory create` must still work there.

## The options

| | Against |
| --- | --- |
| Choose `--no-standby` when there is one cell | The fleet may grow. Its orders would then have no second copy, and nobody would have asked for that. |
| Let clients skip the wait while their layout has one cell | A client with an old layout would skip it after a standby exists, and a failover could sell a unit twice. |
| A flag on the command: wait only if there is a standby | It is sound. But it needs a new kind of queue in the client, and a change to how a replica holds answers. |
| **A condition, `IfOnlyCopy`** | A transfer in such a fleet takes one more local round trip. |

The protocol sends the write as usual. If it is refused with `no_standby`, the protocol sends it again without waiting, and with that condition. The range evaluates it against its own log.
A copy can be promoted only after the log has named it, and it begins with all the rows, so it has the write. To the model, that is a standby which is never behind.

The rule also holds after a failover, before the new home has a standby. That is needed: in a fleet of two with one cell dead, `--accept-loss` could otherwise never finish.
The archive must not take the only copy of a cart in that time, so it has a lag limit, which refuses writes while a standby is awaited. A cart that asks for `wait_remote` is still refused.
