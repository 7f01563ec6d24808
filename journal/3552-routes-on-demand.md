# Routes on demand, and a crowd of new clients

```sh
go test ./internal/server/routeserver -run '^$' -bench .
go test -tags e2e ./internal/lab/workload/callers -bench NewClients
```

## The problem
An independent review found that a full cell's routes were 32 MB, that a question about one key took a node 1 ms, and that
2,000 new clients stopped a cell's writes for 8 s, with up to 1,468 elections. There were five causes.

| Cause | Change |
| --- | --- |
| A miss fetched a whole span's routes. | A client asks for the block of 16 near its key, and keeps about 65,000 for a table. |
| It asked another node every 20 ms until one answered. | It waits 20, 80, 320 and then 1,000 ms while earlier questions are unanswered. |
| Each question scanned the map, and made the node doubt every leader that it named. | Binary search. Only a question about one key raises a doubt. |
| In a slow cell, every call waited for 25 ms, and so asked three replicas who leads. | Needless suspicions are paid for by answered calls, one for 20. Without credit, a client waits twice the last silence. |
| TLS handshakes filled every core, and missed their 2 s together. | A node gives them a third of one core, the newest first. |

The released client still asks for everything. A node makes such listings one at a time, from encoded routes that it keeps.
We measured the first four changes only together.

## Options that were not built
| Option | Why not |
| --- | --- |
| Small pages for every client | The released client follows pages one round trip at a time, and starts another chain after each page. |
| Guess a window's width, with no new field | The first question must cover the table, to learn its spans and cells. The field costs this: a new client cannot use a node of `4cc6361b`. |
| Always adapt the time before a suspicion | A busy client would notice a paused leader later after any hiccup. |
| Longer timeouts for connections | A connection that is lost in its handshake would lengthen the stall after a cut. |
| Forward through a few nodes of each cell | Those nodes would need connections to every leader for each token. A client instead keeps 2,048 connections, and beyond that pays for a handshake in many calls. **That cost remains** for a client that spreads its calls over 10,000 leaders. |

## Measurements
Among 210,000 ranges, on shared cores: a question about one key takes a node 4.5 µs, and a block of 16 takes 28 µs. A new client's
first call fetches 5 KB. A cached page of 10,000 routes takes 2.9 ms.

Below, 2,000 clients start at once on nine nodes with 1,261 ranges, and each writes as fast as it is answered for 10 s. They
are all in one process. Every sum was right in every run. The machine ran other benchmarks on its other cores.

| Cores for the nodes, and for the clients | Failed calls | Elections | Writes/s | Slowest first call, s |
| --- | --- | --- | --- | --- |
| 6 and 6, no TLS: before | 1,991; 1,913; 1,977 | 342; 574; 328 | 3; 79; 5 | |
| The first four changes | 0; 0; 0 | 0; **152; 300** | 6,827; 7,737; 7,603 | 1.8; 2.1; 1.7 |
| The old client on those nodes | **1,861** | 0 | 90 | |
| 6 and 6, TLS: before | 1,882; 1,872; 1,905 | 557; 146; 452 | 20; 19; 19 | |
| The first four changes | **1,614; 1,518; 1,601** | 539; 254; 411 | 88; 134; 104 | |
| The old client on those nodes | **1,821** | **491** | 60 | |

**So the target of no election is missed.** The gate for handshakes and the longer waits between nodes came after these runs, in which each wait
only doubled. The gate has been measured only at the small size below. The old client decodes every route from every node, in one
process, and we did not establish how much of its failure is due to that.

## Wrong guesses
We took routes for the whole problem. With TLS the crowd collapsed just as before, from handshakes alone.

With 330 clients on one shared core and the nodes on two, the gate for handshakes by itself took the slowest first call from
5.1 to 2.5 s, and the elections from 176 to 73. With 500 on that one core, hundreds of calls fail in any version: their own
handshakes take 8 s of it.
