# Status named a vouch that opened nothing

## The problem

An outside check stopped one node of three, emptied a second, and restarted the third from a stale disk. Only `node trust` can end that wait, but status named only `node vouch`. After a first trust it advised a vouch for the emptied node, which took it.
No write was at risk, because a refilled replica ignores a vouch. The operator was left with a command that exits 0 and changes nothing.

A node refused a vouch until it held every replica that its map names. Snapshots give it those long before they have caught up.

## Options

| The node refuses while | Result |
| --- | --- |
| Any replica has the mark of a refill | Status named the trust, and keys served again. But a trust clears those marks, so the node took a vouch for the ranges that arrived after it, and the check still failed. |
| Its process began on an empty disk | Every founder of a cell would refuse until its first restart, and status would advise a trust where a vouch loses nothing. Not built. |
| **Its new disk has yet to catch up** | The check passes. It is the rule that a damaged log already had. |

The node reports that state, and status names a trust unless the nodes that can take a vouch are a majority of each waiting range.

## Cost

A node that was emptied, has caught up on most ranges, and then crashes beside a dead peer refuses a vouch for all of them. Its operator must bring the peer back, or trust it.
