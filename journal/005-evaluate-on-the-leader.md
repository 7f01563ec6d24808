# Evaluate on the leader

## The problem
A guarded add has to read before it writes. Either every replica runs the command, or the leader runs it and the log
carries the outcome.

## Options
Writes for each core-second, from the prototypes:

| | At 100,000/s | Saturated | The log holds |
| --- | --- | --- | --- |
| Every replica evaluates | 11,000, p99 60 ms | 12,500 | commands |
| **Only the leader** | 13,500, p99 24 ms | 20,000 | effects |

Speed was not the main reason. With effects in the log:
- No input can stop a range. A command that made the evaluator panic would otherwise do so on every replica, at every restart.
- Two versions of the code cannot disagree about what an entry means.
- 500 decrements of a hot item are one changed row.
- A stream to another cell can ship the same bytes to ranges with other bounds.

Only this side has been built in the real system. The comparison there is still to be made.

## What it costs
- The leader must see its own writes before they commit. `eval` keeps a view of them over the store, for one term.
  This is sound because a leader's entries commit in order or not at all.
- A new leader cannot evaluate until its store has every earlier entry. That is part of every failover.
- A proposal that Raft drops would leave effects in the view that are in no log. So the leader does not evaluate during a
  hand-over or a split, and treats a dropped proposal as a broken invariant.
- A refusal is a result too. "Sold out" may rest on a decrement that has not committed, so it waits like any other answer.

## Reads came free
A read that shares a batch with a write needs no ReadIndex: the entry committed after the read arrived. Only batches
that wrote nothing use a round of heartbeats.

One kind of read does need an entry: the one that finds a key expired. Otherwise a new leader with a slower clock would
bring the key back. Such a batch logs the range's clock, and nothing else.
