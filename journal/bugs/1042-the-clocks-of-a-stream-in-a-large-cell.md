# In a large cell, one more fault left a failover unable to state its loss

- Bug: aging-2
- Status: fixed
- What happened: In a cell of 30 nodes, a restart of a stream's replicas after its home was lost had the failover refused with `lag_unknown`.
- Test: `TestStoryALossIsStillBoundedInACellOfMoreThanAFewNodes` in `internal/lab/sim`
- Found by a random generator: no

**Cause.** A stream stores its lag on up to 12 clocks. The span manager kept one list for the whole cell, so nodes that could never run the
stream pushed out its own replicas and the directory's leader. Each node then merged the lists of all its streams in the same way.

**Fix.** A node names the ranges of the stream table that it holds. The span manager gives each stream the clocks of its own range's
replicas and the directory's (`spanmanager/clocks.go`), and a node keeps them apart for each stream. Ranges are named instead of streams so that
a new stream has its clocks at once.

**Cost.** A node's request for a brief has a new field, `stream_ranges`.

## Review

An independent review read the change. A missing or stale `stream_ranges` only withholds a reading or passes on an old one, so it can make a
loss unknown or overstated, and not understated.
