# 400. Where the authority's key lives

> **Superseded in part.** [550](550-what-a-tasks-token-may-do.md) limits a task's token.

## The problem

Certificates must renew themselves, and a removed node must be shut out. The first needs a key that is online. The second fails if the removed
node had that key, or any other secret that the fleet goes on accepting. Until now every node held one token, which made it a peer, an admin, and the signer of tasks' tokens.

## The options

| The key is | Renewal | A removed node | |
| --- | --- | --- | --- |
| On every node, or in the cell group | Needs nobody | Certifies itself again | No. The cell group also moves by itself, so in time many disks would have had the key. |
| Only with the operator | By hand | Shut out | No: certificates would expire on people. |
| Offline, with an intermediate on each signer | Needs a signer | Shut out, even a signer, but then all that it signed must be renewed first | Better against a stolen signer. It needs a second kind of renewal and of revocation, and the root must come out to add a signer. Left for later. |
| **On three signers that the operator names** | Needs a signer | Shut out, unless it was a signer | Chosen. |

The key never crosses the network: the operator copies a folder. In a fleet the signers are the directory's nodes, which run no tasks.

The price is that "cells need no directory" now has an end. Certificates last 90 days and are renewed after 30, so that end is 60 days away (derived).
A stolen signer means a new fleet. docs/operations/security.md says both.

## What else a removed node knows

We listed what is on its disk and in its settings. Three things would have let it back in.

- **The secret that signs tasks' tokens.** With TLS there is none now. The node that runs a task signs its token with its own key, and puts its certificate in.
  Removing a node then ends just the tokens that it could have forged. Such a token has several hundred bytes and two signatures, so nodes cache the result.
- **Its join token.** A removal ends every join token made before it. Each records how many removals there had been, so this takes no write and no clock.
- **Its name.** A certificate has a *generation*: how many nodes of that name had been removed. We first thought of a time, "certificates from before T",
  but that would be the only place where safety rests on two machines' clocks. The name includes the cell's, since nothing keeps two cells from having an `n1`.

A list of every node's key would have been simpler to explain. With 1,026 nodes that each announce their joining to all, it is a million messages at the start (derived). Only removals are listed.

## The token names the authority

A token ends with the hash of the authority's certificate, as join tokens do in Docker Swarm and k3s. We did the same for every token.
The other way was a `--ca` flag and variable, carried through the client, the command line, the drills, the benchmark and each task's environment.
This way `wire.Connect` and `admin.Client` decide by the token alone, the drills ran under TLS with hardly a change, and no slip in a script can send a token in the clear.

## Checked

A fleet of 12 processes was set up by docs/operations/deploy.md, on loopback addresses, with `--cert-lifetime 45s`. In four and a half minutes each node had 16 to 18 certificates.
`bench checkout` ran for 70 s of them at 500 writes a second, and had no write refused or unknown.

The drills `partition`, `old-disk`, `reshape`, `power-cycle`, `zombie-task`, `directory-down` and `split-brain` each passed once with `--tls --rate 500`.

## What we got wrong

- A task's old token could read "until the fleet's token is changed". Once there was no such token, it could read for ever, and so could anyone who had once been allowed to
  run a job. We saw that only when updating the docs. Hence `token revoke --job`, which uses generations too.
- `init` leaves the first tokens' hashes in the signers' folder. A signer with a new disk would have brought a revoked one back. Signers now take them for a day only.
- A new node gave up if any node refused its token. But a token can be too new for one node while the signer is merely slow. It now gives up only if all have answered.
