# Giving the peers their best shot

A ratio against a badly driven etcd is worth nothing. These are the choices that we made for etcd 3.7.4 and Redis 7.0.15.
Each figure is one run of 4 s, with 100,000 items unless it says otherwise, on 12 cores of a machine that others were using.
They chose settings. They are not results.

## etcd cannot add
| Option | Why not |
| --- | --- |
| Read, then compare and swap, for each decrement | The hottest item has 7% of all lines, and nearly every swap on it would fail. |
| A nested transaction for each item in a batch | One duplicate fails its item's whole group, and the server builds an interval tree for each. |
| **One flat transaction for a batch, from counters that the client remembers** | Chosen. One round trip, and one put for a hot item. |

We did not measure the first two. The third is generous: it is this good only while there is a single client. One failed
guard fails a whole batch, so the client also remembers recent request ids, and looks a likely duplicate up first.

Retry records cost etcd a put for each decrement. Without them it saturated at 54,800 and 55,800 writes/s, against 42,600
and 45,400 with them. (Two more pairs, on a busier machine, showed no gain.) We keep them, because a retry from another
process must get the first answer, and Cellstone and Redis pay for that too. Anyone who thinks that unfair can add a quarter.

At 30,000 writes/s:

| Writers, readers | Other settings | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 1, 1 | | 27.3 | 63 |
| 2, 1 | | 9.9 | 33 |
| 4, 2 | | 18.4 | 67 |
| 8, 4 | | 15.9 | 43 |
| 2, 1 | `GOGC=100`, not 400 | 10.7 | 35 |
| 2, 1 | Backend commits every 10 ms, not 100 | 9.4 | 35 |
| 2, 1 | Every 25 ms | 10.4 | 23 |
| 2, 1 | Every second | 9.0 | 51 |

We expected rare commits to be best. They are cheap, but each holds the writes up for longer, and p99 is the limit. With a
million items at 24,000 writes/s, p99 was 29, 38 and 70 ms for commits every 10, 25 and 100 ms, and a second round was
spoilt by other load. We took two writers, two readers (one fell behind with a million items), and 25 ms. Whether 10 ms is
better is within the noise; `--etcd-flag` can try it.

## Redis is one core
Offered 80,000 writes/s, it took 39,200, 47,500, 63,300 and 74,500 with 1, 2, 4 and 8 connections, since `WAIT` blocks
each in turn. We took eight.

The usual client calls the script once for each decrement. One call for a whole pipeline, which also combines the
decrements of an item, saturated at 77,700 and 80,500 writes/s against 71,100 and 68,400. We took that, though it makes our
target harder.

## Cellstone goes through its command line
The comparison could link our client, as it does the peers'. But it must still measure the baseline after the wire format has
moved on, so it runs each binary's own `bench checkout`. The price is that an old binary brings an old generator. A change
to the workload therefore needs a new flag, and must leave the defaults alone.
