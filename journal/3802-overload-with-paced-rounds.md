# Overload with paced rounds

## A collapse under TLS

On separate machines, an overloaded range answered none of its 18 clients in time for 10 to 49 s, and went on so after the load had ended.

A session slept for 4 ms after a frame that it had partly refused, unless its buffer held another. TLS hands over one record at a time, so the buffer never did. The session then read 250 frames a second from a client that sent 1,000.
The rest waited in the socket, where admission cannot see them, and the node ran only calls whose callers had given up. The drills of overload do not use TLS by default.

The socket itself now pauses, and only when it is empty (`5019afab`). Without that, `TestASessionThatIsRefusingKeepsUpWithAFrameEveryMillisecond` falls 3 s behind in one second. The next run on separate machines had no collapse.

## The window

The model of shared cores in [3302](3302-bystanders-of-a-flood.md) completed 62% of its capacity, where 85% is possible and its test asks for 75%. The window was patient only while the loop was a quarter idle, which was itself a cap of 75%.

| Each row adds to those above | Completed, % |
| --- | --- |
| The loop need be only 4 to 8% idle | 71 to 72 |
| No limit of 256 requests, and no average of idleness | 70 |
| A patient window grows by 64 requests at a time | 73 |
| Idleness is judged every 20 ms | 69 |
| **Patience lasts a second after batches were slow beside an idle loop** (`3dbec516`) | over 75 |

Admission has as many constants as before. We did not replace its design.

## The drill: review-1893 stays open

These are all runs of `drill overload --only five-times,greedy-table --cores 2` with the default layout. The load had four cores, and often sent under 95% of its calls on time.
The machine and its disk were shared, and it was over twice as busy in the last five. **Bold** misses its target.

| | At `2066e67c` | At `1ab31a02` |
| --- | --- | --- |
| Capacity, thousands of writes/s | 59; 67; 59 | 56; 53; 52; 75; 59 |
| Five times that: % completed (85) | 95; 104; 112 | 96; 162; 109; **78**; 108 |
| A greedy table: % completed (85) | 102; 90; 106 | 118; 145; 95; **84.7**; **79** |
| The other tables kept, % (95) | 98.8; 99.5; 99.7 | 95.0; 98.7; **81**; **89**; 99.1 |

p99 for what was admitted was 254 to 557 ms, where the target is 100. Earlier runs had 131 to 279 ms at a lower capacity, so the larger batches may have made it worse.
In the run with 81%, the others were still refused for 4 s after the flood had ended. That suggests the store or the shared disk, but we kept no logs. The next step is five runs on a quiet machine, with the strain recorded.
