# New jobs used up the reserve of full disks, and the cell stopped

- Bug: review-1202
- Status: fixed
- What happened: A cell whose disks were full went on accepting jobs, until its nodes had no space for their logs and no range served.
- Test: `TestStoryACellWithExhaustedDisksTakesNoNewJob` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review filled every disk of a cell that had `--log-size=16MiB`, and submitted jobs of 60 KB. The cell accepted 35, and then status said that none of its seven ranges was serving. The default reserve is 32 times as large.

## The cause

The metadata range and the table of jobs take writes on any disk, so that tasks keep their leases ([1147](1147-tasks-outlive-low-disks-and-two-machines.md)). That let users' submissions through too.

## The fix

The range cannot tell a submission from the scheduler's other writes, so the scheduler refuses it. It already reads its docket before each submission, and the answer now says whether the range's disks are too full even for deletes. If so, a new or changed job is refused as `disk_full`, and so is scaling a service up. A repeated submission still gets its answer, and jobs can still be stopped.

## The cost

A result has one more flag. Jobs that were accepted before the disks filled still record their tasks' states in the reserve.
That use, and an idle cell's, was bounded later, as [review-1311](1311-an-idle-cell-uses-up-its-reserve.md).

## Review

An independent review read the change, and found no fault in the handling of submissions. Only submissions and scaling make the check.
