# Readers used up a node's threads or files

- Bug: load-2
- Status: fixed
- What happened: Sixty clients that read from a slow disk took a node to its limit of 1,000 threads, and 400 took one to its limit of 1,024 files. Each time the node exited.
- Test: `TestAllOfANodesConnectionsShareABoundedNumberOfReaders` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review had many clients ask for rows that were not in memory.

## The cause

Each connection could have 32 reads under way, and nothing bounded their sum. Each read holds a thread, and keeps files open beyond Pebble's own limit.
Connections and Pebble's cache were also given the whole of the limit on files between them.

## The fix

All connections share the readers of [1084](1084-overloaded-disks-answered-nothing.md): at most 128, or one for every 256 files, and a quarter as many for the
fleet's own requests. Pebble's cache gets an eighth of the files, and not a quarter.

With only that, a node with 490 clients still reached 911 files. Pebble closes the files that it evicts in the background, and each shard of its cache, of which
there was one for each core, may be 100 files behind. Those now count toward its limit, and a small limit gets fewer shards
(`TestFilesThatPebbleHasYetToCloseCountTowardItsLimit`).

The first case now peaks at 18 threads, and the one with 490 clients at 717 files (one run each).

## The cost

A node whose limit on files is low reads fewer rows at once, and opens files again more often. With 1,024 files it has four readers for its clients,
and only about 32 files are left over if connections of every kind are at their limits too.

## Review

An independent review saw the tests fail without the bound on the fleet's own readers, and without the allowance for files that Pebble has yet to close.
It repeated the case of 490 clients and 1,024 files, while more clients and over a thousand silent connections tried to get in. The node peaked at 860 files (one run).
The places that are reserved for other nodes were not filled.
