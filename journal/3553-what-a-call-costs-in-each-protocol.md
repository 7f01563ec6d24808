# What a call costs in each protocol

```sh
go test -tags e2e ./internal/lab/workload/callers -bench Protocols -node-profiles DIR
```

## The problem
At 10,000 writes a second, each with a read and with no pipelining, the targets for the CPU of three nodes are 130 µs a write
through Redis, and 200 through gRPC and JSON. **All three are missed.**

| µs a write; three runs, nodes on 4 cores | Go client | Redis | gRPC | JSON |
| --- | --- | --- | --- | --- |
| `8ccf7e51`, whose cores were nearly full | 301 to 302 | 306 to 336 | 501 to 568, at only 6,000 to 7,400 writes/s | 360 to 362 |
| Paced rounds, and the changes below | 77 to 84 | 231 to 233 | 338 to 365 | 306 to 314 |

Nearly all of that gain is from paced rounds. These runs were made before the loop served its own sockets.

## What was tried
These are on two shared cores, at 4,000 writes a second unless stated.

| Change | Nodes, µs a write | |
| --- | --- | --- |
| gRPC before | 401, 412; 352 at 5,000 | The server flushes up to three times for a reply. |
| Join the writes of a busy HTTP/2 connection for 250 µs | 394, 410; 327 at 5,000 | Kept. The caller's own CPU fell from 129 to 108 and 119. |
| Also grow the handler's stack once, and skip two searches of the routes | 381, 393 | Kept. Copying stacks had been a tenth of the profile. |
| The Go client gathers frames by its recent peak of unanswered calls (`a505bb2e`) | At 5,000: Go 119 before, 120 and 110 after; Redis 237 before, 236 and 230 after | Dropped. It also delayed a lone call after a burst by 1 ms. |

We expected the flushes to be most of gRPC's cost. They were not.

## What the profiles show
For Redis, 45% is system calls: a read, a read that finds nothing, the calls that date a command, a write, and a share of the
forwarder's frames. For gRPC and JSON, about a third is inside the Connect handler, and most of the rest is `net/http` and its
sockets. No function of ours stands out. Reaching the targets probably needs listeners that are served by the loop's own poller,
and for gRPC a server without a goroutine and an `http.Request` for each call.

## The Go client
A blocking call takes about 5.5 µs in the library, against mock nodes at 50,000 calls a second. The profile is flat: the
caller's `select` and wake-up are about a third, and the rest is allocation, the frame's system calls and cache misses. We did
not cut it. The next step would be to shrink `call`, and to build a `Result` on the caller's goroutine.
