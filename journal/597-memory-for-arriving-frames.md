# Memory for arriving frames

2027-01-01. Status: current. Commit: "wire, transport, clientconn: frames from other nodes have a limit for the whole node, and a slow frame
cannot keep it". It replaces the rule in `9d34684`.

```sh
go test ./internal/server/clientconn ./internal/replication/transport -run 'Frame|Stalled'
```

## The problem

A frame's header makes a node allocate up to 8 MiB. [A review](593-a-review-of-expiry-sizes-and-the-extra-load.md) gave clients' frames a limit for
the whole node, and left two gaps. Reading the code showed a third. All figures here are derived.

- Frames from other nodes were bounded only for each connection, so 500 peers could hold 3.9 GiB.
- A client kept its reservation as long as it sent one byte in 10 s. So 32 such clients could stop every frame over 64 KiB for ever.
- A peer's frame also waits in the event loop's queue, which takes 256 of them. So even one peer could make a busy node hold 2 GiB.

A limit for peers has a danger of its own. A heartbeat or a vote may follow a large frame on its connection. If that frame waits for memory
that a stalled peer holds, a healthy peer looks dead.

## How others solve it

Kafka's KIP-72 added `queued.max.request.bytes`: a request takes its memory from a pool before it is read, and gives it back once it has been
handled. The Kestrel web server closes a connection whose request body arrives at less than a minimum rate, 240 bytes a second by default.
We use both ideas. But a rate that is low enough for a narrow link protects nobody, so ours applies only while memory is short.

## The options

| Option | | Why, or why not |
| --- | --- | --- |
| A fixed deadline for every large frame | Not built | A large entry could never cross a narrow link. [563](bugs/563-a-large-entry-on-a-narrow-link.md) was such a fault. |
| Take memory as the bytes arrive | Not built | Slow senders would hold little. But the memory can fill with halves of frames, and then healthy senders must be disconnected. |
| Close the oldest connection whenever the memory is full | Not built | It never waits. But a burst from healthy peers would reset their connections, and a reset starts elections. |
| A second connection to each peer, for small messages | Not built | Heartbeats would never wait. But package rejoin relies on the order of a peer's messages, and bulk traffic would still need a limit. |
| **Reserve the whole frame, and enforce a pace only while another frame waits** | Tested | Chosen. |

A frame of up to 64 KiB takes one comparison more than before, and touches nothing that is shared. A larger one reserves its size, and reads its
body in sixteenths. If one of those is late and any frame is waiting, the connection is closed. The reader's own deadline does this, so there is
no list of holders and no goroutine that watches them. Clients, other nodes' commands and peers have separate memory.

| With the default `--memory` | Clients | Peers |
| --- | --- | --- |
| Memory | 256 MiB | 128 MiB |
| Stalled senders that it takes to make anybody wait | 32 | 16 |
| How long a stalled or trickling sender then keeps its memory | 500 ms | 50 ms |
| How long the slowest sender that keeps the pace does | 8 s | 0.8 s |

The tests fail without the limit, without the pace, and with a pace that always applies.

## What is left

- Frames wait in order of arrival. Each further 32 stalled clients that are ahead in that queue add 500 ms, and each further 16 peers add 50 ms.
- If the peers' memory is full, the node must receive at 160 MiB/s in all, or some healthy peers miss the pace and must reconnect.
  A reader that gets no processor for 50 ms misses it too. We have not driven a real node to this limit.
- We did not benchmark the change.
