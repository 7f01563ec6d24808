# 6331. Round a cut between two cells

Repeat with `cellstone drill cut-link --only two-cells`, and `go test -tags e2e ./cmd/cellstone -run GoRoundACut`.

## The problem

With the link between two of three live cells cut, 13 to 21% of checkouts succeeded, although the third cell reached both. Journals 580 and 1063 go round one node's cut link, through a node of the
caller's own cell. That node is behind the same cut. Only leases went through a third cell, by a method of their own.

## Options

| Option | Verdict |
| --- | --- |
| A third cell passes each request on, as for leases | Streams, fetches and every client call would each need a rule against loops, and an owner for the timeout. |
| Keepers alone | They keep waiting writes going, but no call or fetch that must itself cross. |
| **Relay the connection through a node of a third cell** | Chosen. Nothing above the connection changes, so it is no more than a link that is not cut. |

**A cell's way is remembered.** A path check takes over a second, and two run at once. A stream has two lines to each node, so a cell of 100 nodes would have taken minutes.
The relay that won is now used for every new line to that cell, and for every line that goes silent. Each line still finds its own way back.

**A client may now ask for a tunnel.** Fetches of stock run in the client, so the nodes could not do it alone. gRPC, JSON and Redis gain it too, since nodes forward those with the same client.

| Where a client's tunnel may lead | Verdict |
| --- | --- |
| To any address | Any token could reach whatever a node can. |
| To an address that answers as a node | The attempt alone would probe ports. |
| To the few contacts that the fleet's map lists | Most leaders are not among them. |
| **To a contact, which checks the address against its own cell's map** | Chosen. It adds a hop within the target's cell. |

The directory neither relays nor is relayed to. Leases have their own way round a cut from it.

## Figures

Three cells of three nodes with TLS, 74 ms apart, on three shared cores. A Go client in each began ten checkouts a second: a hold, a counter and a waiting write in tables that are hashed over
all cells, and a waiting `Place`, with 5 s for the whole. One link was cut for 25 s. There were no keepers.

| Run | Checkouts that succeeded during the cut | The slowest | The median before, and during |
| --- | --- | --- | --- |
| Without it, in the first 20 s; the last ones outlast the cut | 193 of 597 | | 0.38 s, 0.36 s |
| With it, two runs | 745 of 745, twice | 3.4 s, 3.1 s | 0.38 s, 0.44 to 0.55 s |
| An earlier version, while another fleet filled two of the cores | 714 of 729 | Over 5 s | 1.0 to 1.4 s, 0.9 to 1.5 s |

All 15 failures of the last began in the cut's first seconds. That version tried the client's own cell first half of the time, which costs 250 ms.

## What we got wrong

A node that knows no route has no call on any line, so nothing started a check. We first let any unanswered question start one. Questions to the other replicas then took both places for checks, and
a single cut link took 1.95 s to go round, where 1.39 s had been. A question now starts a check only while calls are held for want of a leader.

## The cost

- A dead cell looks like a cut one. Each client that calls it asks the others for up to three tunnels in each race, at pauses that double to 8 s. Each node's checks gain two dials.
- Bytes may cross a region that a table's `--regions` leave out. Nothing is stored there. A relay of nodes' commands sees them in the clear, and a client's tunnel does not.
- `dev cut A --from B` no longer stops a stream in a fleet of three cells. Cut A from all the others.

## What remains

- A cart that must fetch across the cut in its first two seconds is refused, as if the item's cell were dead.
- Nothing in status says that a link is cut and relayed. Nodes log it.
- Relays are a cell's few contacts, and are not balanced by load. Their throughput was not measured.
- The simulation has its own network, and so has no relays.
- A node that knows no route into a cell finds no relay if a firewall rejects its dials, and does not drop them.
