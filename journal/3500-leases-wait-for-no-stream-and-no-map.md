# Leases wait for no stream and no map

## The problem

A node had one goroutine for all its actors. It renewed the node's leases, ran the span manager, and ran the streams' receivers. An independent review measured two ways to stop it, with the product's own code at full size:

- A span manager put the whole map in each node's answer after any change, and encoded it anew each time. For 1,500 nodes in 27 cells that took 1 s with one table, 12 s with 10, and 26 s with 24. A lease lasts 8 s.
- A receiver with 17,500 ranges held the goroutine for 3.3 s.

Reading the code showed a third. Every call from a span manager to a receiver, such as `release` or `verify`, carried the whole map, and some repeat every 20 ms.

## What was done

| Change | What it gains by itself |
| --- | --- |
| Receivers and remote reads have their own goroutine (`actorhost.Receivers`). | No stream can hold up a lease. It was not timed. |
| A call to a receiver names the map's serial, and the receiver's node fetches the map if it lacks it. | About 100 bytes in place of 1 MB, at 3,000 spans. |
| A node's leases come with no map. A second task fetches [the changes](3501-the-map-as-changes.md), which are encoded once for each base. | A new table adds about 55 ms to a span manager's work for 1,500 nodes, with 18 tables of 162 spans and 1,000 shared ones. |
| Answers of over 8 KiB share 16 MiB/s, and are refused beyond a second's wait. | 1,500 nodes with no map cannot queue hundreds of megabytes ahead of the leases. |
| Leases are packed, in place of a JSON object each. | 4,064 bytes for each node in place of 12,327, and 83 ms for 1,500 nodes in place of 192, on a busy machine. |

On a quiet machine, `BenchmarkAFullSizeCell` takes 61 to 64 ms for a second's leases, and 113 to 134 ms with a new table. That includes encoding each answer once in place of twice, which was not timed alone.

A node that asks the grantors directly gets their era and digest with its leases, and fetches their map apart. The era is all that it needs to ignore a directory that has been replaced.

A span manager's own renewals still carry the map, as a delta. It must store the grantor's map before it uses the grants, and a cold cell takes such an answer as confirmation of its map. Separating those would need new proofs, and would
save one small encoding for each cell.

## What is left

The job scheduler still shares the span manager's goroutine. It must open its record while the metadata range is still cold, and end when the span manager does, so moving it touches the rules for restored disks.
Its benchmark takes 0.7 to 1.6 s in all to fill a full cell with tasks, on a busy machine.

## What went wrong

Each step shifted the simulation's random choices, and six stories then failed. All six also failed before the change, at other seeds, one of them at 18 seeds of 24. They had passed by the luck of the first seed. Journal 3220 has what came of that.
