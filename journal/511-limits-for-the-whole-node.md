# Limits for the whole node

2027-01-01. Status: current.

```sh
go test ./internal/lab/sim -run 'TestStory.*AcrossRanges'
go test ./internal/server/clientconn ./internal/replication/transport -run Together
```

## The problem

An independent review noticed that a stream's receiver and the backlog on disk were limited only for each range. A full node has 450
ranges, and a dead link fills all their backlogs at once: 450 x 256 MiB is 112 GiB. A receiver could hold 4 MiB and eight answers of 1 MiB
for each range of the home, which is 44 GiB for a stream of 3,753 ranges (both derived).

Going through every queue found four more of the kind: requests at leaders, entries at followers, frames for peers, and answers for
clients. [docs/reference/limits.md](../docs/reference/limits.md) lists them all. Those four took a counter each. The first two needed a design.

## How others do it

Kafka had the receiver's problem. Its consumers had a limit for each partition, and
[KIP-74](https://cwiki.apache.org/confluence/display/KAFKA/KIP-74%3A+Add+Fetch+Response+Size+Limit+in+Bytes) added one for the whole
fetch. It still returns the first message whatever its size, so that a consumer always advances. We make the same exception, but ours is
harder to keep small: a Kafka partition can be consumed alone, while our receiver needs every range up to a common time.

PostgreSQL has the backlog's problem. `max_slot_wal_keep_size` bounds the log that a server keeps for its standbys, and one that needs more
must be copied again. One server decides that alone. Our backlog is replicated, so only a range's leader can drop it.

## The receiver

| Option | | Why, or why not |
| --- | --- | --- |
| Stop pulling at a total | Derived | It deadlocks, as below. And answers that are already on their way are not counted. |
| Take every answer, and evict the latest entries | Not built | A stream that is catching up would fetch most entries many times, on the link that is its bottleneck. |
| An equal share for each range | Derived | With 3,753 ranges a share is 70 KiB, so one hot range could copy only 0.7 MiB/s at a round trip of 100 ms. |
| **Reserve before each pull: half in equal shares, and half as a pool** | Measured | Chosen. |

```
range A   [10][20][30][40]   received, and waiting; the memory is full
range B    ?                 closed up to 4; its next entry, at 5, is 4 MiB
watermark  4                 A's entries cannot be applied until B's has come, and B's cannot come until A's have gone
```

So a pull says how much room it has, and the home sends no more. If the next entry does not fit, the home closes the range up to just
before that entry, and gives its size. The receiver asks for it once the pool has room, or at once if that range is what holds the
watermark back and everything earlier has been taken. A sudden large entry costs one more round trip. A run of them does not, because a
range reserves twice its largest recent entry.

The exception is not bounded by a constant. If many ranges have a large entry at the same instant, all are needed for one segment. Parting
them would change what a failover's cut-off means. Breaking the stream would bound the memory, but would cost a backfill of days to save
memory for a second. I chose to let it pass. Since [598](598-spilling-a-streams-entries.md), the receiver spills such entries instead.

## The backlog

| Option | | Why, or why not |
| --- | --- | --- |
| Divide the node's limit by its ranges, always | Derived | It needs no message. But load is uneven, so one hot range would break its stream with the disk nearly empty. |
| Each node drops the backlogs of the ranges that it leads | Derived | It leads a third of its replicas, so the rest could still fill its disk. |
| Refuse writes | Not built | Checkout must not stop for a dead link, unless the table has a lag limit. |
| **A node over its limit asks for equal shares, in its heartbeats** | Measured | Chosen. |

A leader holds its range to the least share that any of the range's nodes has asked for. It looks at each batch, and every 2 s while idle.

The count was wrong as well. It left out each entry's header, which is most of an entry that holds one small write. It now includes it.

## With real processes

One run each, on a busy machine, with two cells of three nodes.

- With `--node-backlog-size=24MiB` and the cells cut apart, 50 MB of writes made the home's nodes drop their backlogs at 26 and 31 MB. Status said
  `stalled` during the cut, then `broken`, and `flowing` again about 8 s after the link was back.
- Reserving memory for pulls cost nothing that showed. At 12,000 writes/s and 40 ms between the cells, writes for each core-second were 4,027
  before and 4,215 after, and the lag was much the same.

## What is not known

The five limits in memory are each an eighth of `--memory`. That is a guess, which no measurement tuned. The tests reach them by making them
tiny, and no drill has yet driven a real node to one. Nobody has measured a stream of thousands of ranges that catches up within its limit.
