# A review of security, the Redis door and backups

## The problem
All three were new, and had been tested only by their authors. An independent review read them, and then attacked local fleets with
curl, openssl and a few lines of Python. Each fault below was seen before it was fixed.

The checks at the doors held. What gave way was what a caller can do *besides* its request.

## One write could spoil a cell for good
A write carries the highest clock that its client has seen, and the range moves up to it. The only check was that it was at most 2^52.
A token that could write one scratch table sent exactly that. The range went past it, the next client passed the clock on, and was told that its request was invalid.
Through the Redis door, 3 of 8 SETs to *another* table then failed. Every backup was refused as malformed, and status said that the fleet was healthy. A clock never goes back.

| Option | Why not |
| --- | --- |
| Refuse a clock that is too far ahead | Whatever the bound, a write at it gives honest clients a clock just beyond it. |
| Cap it at a fixed date | Once a cell is there, the clock orders nothing. |
| Sign the clock | A key in every range, and a signature to check in every write. |
| **Move up to at most ten years beyond the range's own time** | Chosen. Nobody is refused, and repeating it gains nothing. |

A hostile writer can still put versions ten years ahead. Our first try at showing the fault failed, because a lone cell gives clients no clock.

## Strangers took the seats
A connection got its seat as it was accepted, and a reserved one if it merely *began* as a probe or an operator does.

| With no token | Before | After |
| --- | --- | --- |
| 800 idle connections that had asked for `/livez`, at a limit of 1,024 files | The admin was hung up on. Peers use the same reserve. | The admin is answered. |
| 2,000 unfinished headers of 1 MB: the node's peak memory | 2,391 MB | 82 MB |

A deadline for strangers would only make them reconnect. So now every connection stands until it has shown a credential, at most 4,096 stand, and headers have 32 KiB.
That has a price. redis-benchmark opens all its connections before any sends AUTH: at a limit of 20,000 files, `-c 2000` works and `-c 3000` no longer does.

## Who stayed in
- **A lost cell's certificates were good for ever.** `node remove` needs the node's cell, and certificates renew themselves. So did one that a leaked join token had
  got for a name in no cell: it listed the tokens after that token was revoked, and nothing could end it. Hence `token revoke --node`.
  We did not make `cell forget` do it, since a name that was never in a cell needs the command anyway.
- **`node remove` could ask the very node that it removed.** That leaves the news to gossip, and the old certificate still worked in another cell after the command had returned. It now asks a neighbor.
- **A token that lasted 2 s was answered seven times, a second apart,** on an open connection. Only a round of gossip looked at expiries. Now a timer does.
- **The event log could be misled.** `{"name": "victim", "spec": {"name": "mine"}}`, with some padding, stopped one job and recorded the other. It now records every name.

## What held
- Thirteen paths with dots, doubled slashes and escapes got a weak token nothing. A task on a root node could not read the fleet's folder or its supervisor's environment. A `look` token saw no part of a job's spec.
- Revoking worked with the directory dead.
- Clients at three cells used the Redis door for 25 s, while six nodes were killed. All 13,012 MGETs over six tags showed one moment. A counter under WATCH ended at
  its 7,260 successes, and a string at its 10,393 APPENDs.
- Nine kinds of damage to a backup were refused before anything changed. One from three cells with TLS went into a lone cell without, with an empty value, a ttl and 1 MiB of noise intact.

## Left as it is
- An admin call ignores fields that it does not know. `"dryrun": true` asks for a real failover, which `max_loss` alone then guards.
- Padding can still push the details of an event, though not its subject, past the 256 bytes that are kept.
- From reading only: over HTTP/2 a stranger can hold 250 answers open on each connection, and a table that is created between a backup's start and its cut is left out.
