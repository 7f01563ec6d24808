# An idle cell uses up the reserve of its full disks

- Bug: review-1311
- Status: fixed
- What happened: An idle cell with full disks wrote 110 bytes of log a second, which would use up the default reserve in about a week, and stop its reads.
- Test: `TestStoryAnIdleCellWithExhaustedDisksStopsWritingItsLogs` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1105](1105-a-standby-with-full-disks-could-not-be-promoted.md) measured the rate. The week is calculated from it. In the test, a simulated
cell with exhausted disks and no clients added 10 entries to its logs in 30 s.

## The cause

Each stream writes its head every ten seconds whatever the space, and the metadata range and the table of jobs take writes on any disk
([1202](1202-new-jobs-used-up-the-reserve.md)). With no free space the store cannot flush, so the log only grows.

A search for other writers found four more:

- Each range proposed an audit every six hours.
- Every read of an expired key made an entry, so that a later leader would agree. No sweep deletes such keys on a full disk, so this could take minutes, not a week.
- While a home's other ranges were busy, each pull of their stream made a full range write an entry.
- A standby's full range took its shipments, if the stream's own range had space.

## The fix

To flush into the reserve would only move the limit, because each flush adds a file and no compaction can run. So the writes stop instead, in two steps.

While a range's entries need an exhausted disk, the ones that serve no request stop. A stream at rest reads its head and does not write it, and there are no
audits. A read of an expired key makes an entry only if none shows that time yet.

The others are wanted, so they go on until a node has only one of its reserve's log files left, which is the one for a restart. It has then just begun a
whole file, and says so in its beats. Each leader that needs such a node has a ration of 128 KiB, and then refuses writes to the
table of jobs, pulls and shipments that need an entry, and reads of keys that have expired since its last entry. The metadata range, the streams' heads, changes
of role and elections are never refused. They happen on events, and not at a steady rate.

## The tests

In `internal/lab/sim`, `TestStoryAFleetWithExhaustedDisksKeepsItsTasksWithoutWriting` adds the directory, tasks and audits to the test above, and
`TestStoryTasksThatStartAndEndDoNotUseUpTheReserve` covers the ration. `internal/storage/eval/space_test.go` covers expired keys, pulls and shipments.

One run used three real nodes on full tmpfs disks, with a 32 MiB log, and read 30,000 keys just as each expired. The first 9,824 reads were answered, and the rest were
refused. Each node had one log file left. A key without a ttl could still be read, also after all three were killed and restarted.

## The cost

- A beat has one more flag.
- The marks in a resting stream's head grow old on exhausted disks. A new receiver that cannot reach the home then overstates the lag, so a failover may ask for a larger allowed loss.
- Replicas are not audited meanwhile.
- Jobs and streams stop when about half of the space is used, where the whole node stopped when all of it was, and a range's tasks can then lose their leases.

Elections still write, and each new leader has a new ration. A node that must catch up with a range can still use up its reserve, as `docs/operations/nodes.md` says.

## Review

An independent review ran the full-disk tests on ext4, and saw the tests of refused pulls and shipments fail without those refusals. It then filled only some of
the disks of a simulated cell under load. A home could not be drained ([1461](1461-a-cell-that-had-spent-its-ration-could-not-be-drained.md)), and a promoted standby
did not serve ([1462](1462-a-standby-that-had-spent-its-ration-did-not-serve.md)). Both are fixed.

One cost remains. A stream has one watermark, so a range that has spent its ration holds back the copies of all the other ranges in its stream, until it has space,
is moved, or its cell is drained.
