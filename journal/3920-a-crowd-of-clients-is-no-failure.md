# A crowd of clients is no failure

```sh
go test -tags e2e ./internal/lab/workload/callers -bench NewClients
```

## The problem
With [routes on demand and a gate for handshakes](3552-routes-on-demand.md), 2,000 new clients no longer failed any call. They still caused elections in five runs of six.

We logged each verdict of the failure detector, and each late timer. A node under the crowd stood still for 60 to 120 ms at a time, and so did the goroutine that sends frames in place of a late loop.
Both wait behind thousands of connections' goroutines. Its followers gave it up after the short timeout of 60 ms.

We had expected the measured jitter of the link to cover that. It does so only after the first such delay, and a follower that is asked to second a verdict ignores it.

## Options
| Option | |
| --- | --- |
| A longer timeout for all | Not built. Every pause would stall checkout for longer. |
| Frames from a thread or a process outside Go's scheduler | Not built. It would need connections of its own, and would keep a node alive whose Go runtime has stopped. |
| Admit fewer clients at a time | Not built. The delays went on for as long as the crowd wrote, and not only while it connected. |
| **The node warns its peers in its heartbeats** | Chosen. |

Just after 100 clients have connected, the node's links use the timeout of the greatest jitter, which is within P17. If its loop is also 20 ms late, then or while it has 500 clients, they use 600 ms.
**The price:** a node that pauses in that state is replaced after 600 ms. A kill is still noticed at once, and many clients that delay nothing leave the short timeout as it was.

## Measurements
Every sum was right in every run. Nine nodes with 1,261 ranges had 16 cores, and the clients 16 more.

| | Elections | Failed calls | Writes/s | Slowest first call, s |
| --- | --- | --- | --- | --- |
| Before (`0c540c4f`) | **230; 140; 353** | 0; 0; 0 | 23,440; 38,121; 37,460 | 1.3; 1.1; 0.9 |
| The same with TLS | **91**; 0; **35** | 0; 0; 0 | 17,425; 20,562; 19,720 | 5.2; 5.0; 5.3 |
| After (`e0c2434d`) | 0 | 0 | 30,207 | 1.1 |
| The same with TLS, on a host that withheld a ninth of the CPU that was asked for | 0 | 0 | **5,816** | 7.9 |
| After, on a host that withheld more than half of the CPU that was asked for | 0 | **3** | 732 | 10.5 |
| The same with TLS | 0 | **1,705** | 47 | 13.2 |

With six and nine nodes on two cores, and the clients on two more, three runs before the change had 6, 3 and 1 elections. Two runs after it had none. No call failed in any.

The run with TLS completed under a third of the writes that it did before. We did not find out how much of that is the host, and how much the other changes between the two commits.
A client that was writing before the crowd came still waits 0.5 to 1 s for its slowest call.
