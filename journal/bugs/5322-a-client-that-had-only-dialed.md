# A client that had only dialed knew no other node

- Bug: callers-4
- Found by: an independent test of the clients
- Test: `TestAClientThatHasOnlyDialedOutlastsItsSeed` (client)

**How it showed.** The example shop started with one address, and that node stopped before the first order. Every order then failed.

**Cause.** `Dial` waited only for the hello. Other nodes were learned from the first call's lookup, which needs a table.

**Fix.** `Dial` asks for the routes of the cell's metadata table, and a node adds a few addresses of every cell to that answer. The next
lookup goes to the node that answered, so a first call does not begin by dialing another region. A node that has yet to learn of its
fleet gives no addresses, because a client that knew only one cell could take the others for another fleet's.

**Options.** A new field in the lookup would make released nodes hang up, since they decode it strictly. A lookup of the table `default`
fails where there is none, and fetches every route of a table that the caller may never use.

**Cost.** `Dial` takes one more round trip.
