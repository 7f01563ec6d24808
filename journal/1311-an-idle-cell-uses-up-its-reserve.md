# An idle cell uses up the reserve of its full disks

- Bug: review-1311
- Status: open
- What happened: An idle cell with full disks wrote 110 bytes of log a second, which would use up the default reserve in about a week, and stop its reads.
- Test: `TestStoryAnIdleCellWithExhaustedDisksStopsWritingItsLogs` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1105](1105-a-standby-with-full-disks-could-not-be-promoted.md) measured the rate. The week is calculated from it. In the test, a simulated
cell with exhausted disks and no clients added 10 entries to its logs in 30 s.

## The cause

Each stream writes its head every ten seconds whatever the space, and the metadata range and the table of jobs take writes on any disk
([1202](1202-new-jobs-used-up-the-reserve.md)). With no free space the store cannot flush, so the log only grows.

## What a fix needs

These writes were allowed so that a full standby can be promoted, and so that tasks keep their leases. A fix must stop the periodic ones on an exhausted
disk and keep both of those properties, or let the node flush into its reserve and reuse its log. No fix has been tried.
