# What a change feed costs

The targets are a p99 of 100 ms from acknowledgment to delivery at 100,000 writes a second, and a cost to checkout of at most 10%. **The cost is about 20%, and the p99 was met in three runs of six.**

```sh
go test -tags e2e ./cmd/cellstone -run XXX -bench Feed -benchtime 1x -feed-load "--rate=100000 --duration=8s --items=200000"
```

That ran three times at `6d626727`, on a quiet 32-core machine, with one cell of three nodes and no TLS. [4350](4350-earlier-measurements.md#the-change-feed) has the table.
The runs are short, so a single stall decides a p99. The writes' own p99 was 33 to 58 ms with no feed, and 22 to 283 ms with one.

With `--clients=64 --depth=256 --duration=6s` at `52dff047`, the cell took 177,276, 217,803 and 230,058 writes a second with no feed. With a feed and a consumer, it took 179,130 beside the last of those.
The other two figures were lost, because that commit's probes were invalid and the benchmark then panicked.

## Where it goes

We compared profiles at 20,000 writes a second on two busy cores, one run each. There a feed with no consumer cost 14% of the writes per core-second. The feed's own code, for writing and for reading, had under 1% of the samples.
The rest is the second copy of each change: two fifths in spills, which come sooner and are larger, and a third in system calls. A hot counter used to reach Pebble once for each spill, and now its every change does.

## What to try

- Leave the values out of the record in the Raft entry and the stream, and fill them in at the spill. That saves the second copy on the network and in the log, but not in Pebble.
- Write records straight to files of their own, as retry records are. They are only ever appended, read in order and dropped from the front.

The cost in a fleet, where the stream carries each change twice too, has not been measured.

## A move takes longer

A span's history moves with it, at a backfill's pace. With `--feed --rate 500`, these scenes passed once each: `cell-drain/add-cell`, `power-cycle/unsynced` and `reshape/split`.
`cell-drain/kill-source` with `--shared-table` **failed** with `no_progress` (seed 1658140103): after two minutes, its last backfill was at 88%. No answer or change was wrong.
Its nine nodes shared two cores with a compiler, on a machine whose load was over 200. We have not told that cause from the history's size.
