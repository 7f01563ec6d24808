# Frames for a client of many leaders

- Date: 2027-01-10. Status: current. It extends [321](321-frames-that-gather.md).
- Repeat: `go test ./client -run SparseLinks`

## The problem
Each of the festival's 48 clients has a connection to every leader, with a call every millisecond or two. A frame waited for at most 1 ms, and so held four to six calls.
A trial gathered for 10 ms whenever the client had 128 calls pending. Together with longer ticks, that saved 20 cores of 97.

## Options
| Option | |
| --- | --- |
| The trial's | Not kept. It would add up to 10 ms on three nodes at 60,000 writes/s, whose frames are large already and whose p99 is 11 ms. |
| Send just before the leader's tick, which would cost no time | Not built. The client knows neither the tick's length nor its phase, and the leader's test of a tick needs calls to arrive throughout it. |
| **Gather for half of the time that the connection's answers take** | Chosen, in periods of 2, 4, 8 or 16 ms. A fleet that slows down then gets fewer packets. |

It applies only while the client has 256 calls pending, the connection has under six calls a millisecond, and none of those blocks.
A frame also goes once it has 32 calls, or twice as many as are unanswered, so callers that wait for their answers are not held to the period.
Such a link suspects its leader two periods later, at most 32 ms. Needless lookups had taken about 2.5 cores of the festival's nodes.

## Measured
| | Before | After |
| --- | --- | --- |
| 12 nodes on one machine, 20,000 writes/s, answers in about 8 ms: all TCP segments | 180,847; 184,418; 177,051; 180,465 | 168,036; 172,624; 165,563; 165,044 |
| Its p50, ms | 9.9; 10.2; 10.5; 10.4 | 10.4; 10.0; 10.9; 11.3 |
| 3 nodes, 60,000 writes/s: p99, ms | 10.3; 9.6; 9.5 | 9.4; 11.0; 9.2 |
| The festival, one run each: cores in clients' sessions; of those, reading sockets and TLS; lookups | 16.4; 6.8; 1.8 | 12.9; 6.0; 1.2 |

The festival's two runs also differ in admission, placement and streams, so that row is no measure of this change alone. With 15 crowded nodes and a p50 of 26 ms, a frame held 8 calls, and 9 in 10 frames had a period of 4 or 8 ms.

**We expected more.** Reading fell by only an eighth. Our guess is that crowded callers already sent their frames several milliseconds apart, and that the trial's gain came mostly from its ticks.
Answers leave whenever a batch is decided, and cost the loops 2.9 cores in both runs. A quarter of all segments on one machine were bare acknowledgments.
