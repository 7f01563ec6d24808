# The readers of Redis and HTTP connections are woken together

- Date: 2027-01-08. Status: current. It follows [3553](3553-what-a-call-costs-in-each-protocol.md).
- Winners: `eac003d8`, `078cd6ba`, `652d13c1` and `bfe7b02e`. The other options were not built.
- Repeat: `go test -tags e2e ./internal/lab/workload/callers -bench Protocols`, on eight cores

## Options
| | |
| --- | --- |
| Hold these sockets until the node's tick | The node that a caller reaches is seldom the leader. Its tick would have to end just before every leader's, or a call would wait twice. |
| Serve them on the event loop | The loop is what limits a node's rate. |
| An HTTP/2 server of our own, with no `http.Request` | It would remove perhaps a third of gRPC's cost, and every defense against floods would be written again. |
| **Pause between looks at the sockets, for a quarter of what calls take** | Chosen. Calls that take under 4 ms, or that are few, never wait. |

## Results
These are the µs of three nodes for a write and its read, at 10,000 offered a second. Each is one run.

| | Go client | Redis | gRPC | JSON |
| --- | --- | --- | --- | --- |
| Two full cores of a busy machine: `0c540c4f` | 34 | 131 | 291, at 6,216/s | 216, at 8,567/s |
| The same, with the pauses, and a cheaper search for unknown fields | 40 | 117 | 229, at 7,902/s | 189, at 9,600/s |
| Four quiet cores, with all of this and later work on rounds | 34 | **118** | **272** | **218** |
| Target | | 130 | 200 | 200 |

On the quiet cores, the medians of a write and its read together were 14.8, 17.1, 22.3 and 17.6 ms.

**gRPC misses by 36%, and JSON by 9%.** Both profiles are flat. For gRPC, the handlers take a third, of which Connect is two thirds. The HTTP/2 server's own goroutines take a fifth, and Go's scheduler a tenth.
For JSON, the handlers take a third, and the one write to the socket 11%. No function of ours takes over 1% by itself.

TLS on a full socket now has tests, for peers and for clients. They found no fault.

## The Go client
A blocking call now reuses its record and its timer, and its result takes one allocation, so the library makes two where it made six (*derived*). **No gain is proven.**
With the generator, against mock nodes, a request took 14.7 and 13.9 µs before, and 16.9 and 12.5 after, on a busy machine. Beside another benchmark it took 11.1, 18.7 and 16.8 before, and 12.7, 12.3 and 20.4 after.

The library is about 44% of that: 14% to wait and be woken, 9% to check and encode, 13% to read answers, and 8% to write frames. The rest is the caller's goroutine and context, the scheduler, and the generator's own checks.
One client on 12 cores offered 200,000 writes and as many reads a second, so it is not yet what limits the rate that three nodes hold.
