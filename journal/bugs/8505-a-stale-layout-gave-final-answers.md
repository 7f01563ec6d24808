# A stale layout gave final answers

- Bug: fleetrec-1
- Status: fixed
- Found by: an independent test of fleets of several cells
- Test: `TestOnlyAServingHomeCanDenyACellOfAnInventory` in `client`

## How it showed

A node was cut off while a cell was added. Through it, that cell's orders were `unknown_cell`, which is invalid. Through a cut-off cell, a listing and a first scan left them out, and exited 0.

## The cause

The client took an inventory's layout from the first node that answered, however old its map was.

## The fix

Before it denies a cell, lists carts or audits, the client reads one shard of each cell, and asks the nodes that served those for the layout. If none serves, the call is refused.
To ask the directory instead would need a new request, and would stop listings while the directory is down.

## The cost

Two more round trips to the furthest cell, for each page of a listing and for the first cart of a new cell. Beside a dead home that is a second. Other carts pay nothing.

## What is left

A node serves for up to a lease after it is cut off. If every home that answers was cut off within those seconds, and a cell's shards began in them too, the layout is still stale.
