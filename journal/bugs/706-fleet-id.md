# Two fleets that shared a secret merged

- Bug: identity-7
- Status: fixed
- What happened: One node with another fleet's `--directory` merged the two fleets' maps, or carried out a failover in the wrong fleet.
- Test: `TestFleetsThatShareAnAuthorityStayApart` in `internal/server/node`
- Found by a random generator: no

## How it showed

Two independent reviews gave one node of a staging fleet the directory of a shop. Staging lost its keys, and a rehearsed failover was carried out in the shop.

## The cause

A fleet had no ID. Any cell named `directory` would do, and it merged any map.

## The fix

The fleet's map gets an ID with its first table, and a new directory takes it from the cells. Each cell copies it into its own map, so a node knows its fleet when it joins,
before it has the fleet's map. Nodes name their fleet in each hello between cells and in the HTTP calls that carry tokens, events and statuses, and refuse any other. That
covers loans, failovers and relays without a check in each. The directory also refuses a foreign map, for a connection that was opened before either end had an ID.

A new node fetches tokens from `--directory` before it joins. So a folder is bound to the first fleet that answers it, and may not join a cell of another, to which it would
pass those tokens on. A node whose `--directory` mostly leads to another fleet exits just after it starts, and names the flag.

A cell that has never been in a fleet joins whichever fleet its flag leads to, and a directory that is empty adopts the first fleet that reports to it. Neither has anything to compare.

## The tests

The test above runs two fleets over TLS with one authority. `TestANodeRefusesTheCallsOfAnotherFleet` is beside it. `TestADirectoryMergesNoMapOfAnotherFleet` and
`TestANewDirectoryTakesTheFleetsIDFromItsCells` are in `internal/multicell/directory`. Both reviews' scripts pass. No test lends nodes across fleets.

## The cost

One more file in the data folder, and one field in both maps and in the hello. A new node that reached the wrong fleet must have its folder emptied.

## Review

An independent review ran the first scripts again, and they pass. It also replaced the directory of a fleet over TLS, and the new one took the fleet's ID. An empty directory
cannot tell which fleet it is meant for, because nothing that it is given names one. It holds no data of its own, so replacing it again loses nothing, and `docs/concepts/cells.md` now says so.
Loans across fleets were not tried.
