# A trim in the middle of an apply

2027-01-01. Current. An investigation. To repeat the evidence:

```sh
go test ./internal/replication/replica -run TestAReplicaCampaignsAfterItsLogIsTrimmedInTheMiddleOfAnApply
```

## What happened
At `31f25c7`, seed 388 of the cell simulation crashed a node inside the Raft library: `error scanning unapplied entries [46, 86): requested
index is unavailable due to compaction`. It was the only such failure in about 4,000 seeds. No write was lost, but a node died just as its range needed a leader.

1. Raft hands a follower a run of committed entries. A change of members is among them, so they go to the store as more than one update.
2. The store takes the first update. The next waits behind slow background work.
3. The log is trimmed up to what the store has. Raft has been told nothing, because it got one response for the whole run.
4. The leader dies. Before it campaigns, Raft reads all the entries that it takes to be unapplied, to look for a change of members. Some are gone.

The library [requires](https://pkg.go.dev/go.etcd.io/raft/v3#MemoryStorage.Compact) that a log is not compacted beyond the index that it knows to be applied.
We had two applied indexes, the store's and the library's, and trimmed by the higher one. The mistake was old. It needs a whole trim to
fit between two updates, and no seed had shown that before [background work took time](../501-background-work-takes-time.md).

## Options
| Option | | |
| --- | --- | --- |
| Tell Raft of each update as the store takes it | **Chosen.** Measured | The two indexes are then always equal. A run with no split, change of members or consistency check still gets one response. |
| Trim only up to Raft's index | Not built | The host would need a third index for each range, and a rule for ranges that have no replica at that moment. |
| Do not campaign while an apply is under way | Not built | It would delay elections behind a slow store, and leave the two indexes apart for the next reader of the log. |

etcd avoids the question, because it applies a whole batch before it advances Raft or compacts its log.
