# 401. A keyring and an event log that need no quorum

## The problem

Checking a token must not need the directory, in a lone cell or in a fleet. And the moments at which an operator revokes a token, or fails a cell over, are those at which something is down.

## Tokens

| | Checking | Revoking needs | |
| --- | --- | --- | --- |
| Rows of a system table | A read, or a cache that goes stale | That row's home | A lost cell takes a share of the tokens with it. |
| In the fleet's map, and in the cell's when it stands alone | Local | The directory | Two ways to do one thing, both through the simulated core. |
| Signed tokens, and a list of the revoked | Local | Any node | A node with an empty disk accepts revoked tokens. Some nodes must hold a signing key. |
| **A list of hashes on every node, which any two can merge** | Local | Any node | Chosen. An empty list accepts nothing. |

docs/reference/formats.md had promised the first. Tokens need no agreement, though: a record is made once and revoked once, so a merge is a union in which revocation wins.
Two property tests check that order does not matter and that nothing comes back. The one thing given up is unique names: two sides of a cut can each make a `shop`. Revoking a name ends both.

A change goes to one node of each cell, which tells its own, so it costs a message for each node. Every 5 s each node also compares digests with one other of its cell,
and the members of a cell group with the directory and another cell. A starting node asks before it accepts any token, for up to 2 s.

The command's whole time, in a local fleet of 57 nodes in 6 cells with TLS, on a machine with a load average near 170:

| `token revoke` | |
| --- | --- |
| All up (three runs) | 57 to 59 ms |
| The directory killed | 1,359 ms; it names the directory |
| One cell cut off | 2,033 ms; it names the cell |

Partners seldom repeat, so most rounds pay a handshake. In profiles of 18 of those nodes at rest, handshakes were 5.9% of their CPU, which is 1 ms a second for each node.

## Roles

Redis, gRPC and JSON all forward through a Go client. Tasks already had a client each, for their fence. Giving every token one puts the check of tables in a single place, the session.
It costs a lookup in a map for each command, and nothing for a token that may write all tables. `write` includes `read`, since a condition or a sum tells as much.

HTTP paths have one table of rules, and a path that is not in it is open to nodes alone. The test finds the paths by reflection in the live `ServeMux`, which cannot list them.
A wrapper that recorded them would be prettier, but would miss just the path whose author did not use it. Four faults planted by hand were each caught:
no check of writes, a client let in as a node, a path with no rule, and a removed node let in.

## Events

In a table, the event of a failover would be written while its home may be the cell that is lost. On every node, each submitted job would cost a sync on a thousand disks.
So the node that acts syncs the event first, and the cell groups and the directory keep copies and compare them.

We chose to let an action go ahead if its event cannot be saved within a second. An auditor would choose the opposite. But a full disk that blocks a failover turns one fault into an outage.
