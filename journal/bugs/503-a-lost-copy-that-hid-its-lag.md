# A lost copy that hid its lag

2027-01-01. Current. An investigation. Fixed in `841a4d4`. To repeat the evidence:

```sh
go test ./internal/multicell/stream -run TestACopyThatIsLostDuringASegmentStillCountsInTheLag
```

## What happened
Once [background work took time](../501-background-work-takes-time.md), an old story failed: a standby reported a lag of 3.06 s, and lacked
a write that was 3.11 s old. That breaks P6, and a failover at that moment would have understated its loss.

| Time | The stream's receiver |
| --- | --- |
| Before 7.968 s | It writes a segment's record, in which a newly backfilled copy is ready, and begins to store and apply the segment. |
| 7.968 s | A pull says that the home has dropped entries that this copy needs. The receiver marks the copy lost, in memory. |
| About 7.975 s | The segment is done. The receiver takes each copy's *current* state as the applied one, and so takes the loss as recorded. |
| From then on | The lag leaves the lost copy out. Reports are made from the segment's record, and call the copy ready. No new segment is due, because nothing seems to have changed. |

Only the segment that an idle stream stores every 10 s would have corrected the report.

## Options
| Option | | |
| --- | --- | --- |
| Take the applied state from the segment's own record | **Chosen.** Measured | There is then one source for both the lag and the report, and the loss makes another segment due. |
| Make reports from the state in memory | Not built | A report could then say what a successor of this receiver would not know. |
| Never leave a lost copy out of the lag | Not built | A backfill that was given up would make healthy standbys look stale. |

This is the usual rule for work that is done outside a lock: record what was written, and not what is there when the write returns.
etcd's Raft library follows it in `MsgStorageAppendResp`, which names the index and term that were stored.

## What failed
We first wrote a story with slow disks, so that a segment was nearly always under way. Without the fix it failed for only two seeds
of eight, and not for the one that runs by default. We dropped it for a test of the receiver alone, which always fails without the fix.
