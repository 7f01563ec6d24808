# A standby with nearly full disks could not be promoted

- Bug: suspects-6
- Status: fixed
- What happened: A failover to a standby that had a little less than `--min-free-space` was refused, with the false reason that the standby did not answer.
- Test: `TestStoryAStandbyWithFullDisksIsPromoted` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review left a standby 450 MiB, killed its home, and accepted any loss. None of the home's keys could be read.

## The cause

A stream's receiver starts by writing its head, and ends when any write of its own is refused. On nearly full disks it never started, so it neither reported its lag nor released its copies.

## The fix

A range now takes the commands of a stream that store no entries, whatever its space. They are the head and deletes.

That alone would have had the receiver start, pull, fail to store its segment and end, ten times a second. It would have written its head each time, and a failover would have met a receiver that kept ending. So after a segment is refused, the next receiver does not pull. It asks once a second whether the range takes entries again, and meanwhile answers as the receiver of an unreachable home does.

## The tests

The story failed before the fix, with low disks and with exhausted ones. `TestStoryAStreamGoesOnOnceItsStandbyHasSpaceAgain` checks that the pause ends.

## The cost

A stream goes on up to a second after its standby has space again. Each stream writes its head every ten seconds on a full disk too. On a disk with no free block at all, that slowly uses the reserve, in days by our estimate.

## Review

An independent review measured the log of an idle cell with full disks, two spans, their streams and a service of eight tasks. It grew by 110 bytes a second, which uses up the default reserve in about a week. New jobs used it up much faster: see [1202](1202-new-jobs-used-up-the-reserve.md).

The standby is promoted, so this bug is fixed. The slow use of the reserve was fixed later, as [review-1311](1311-an-idle-cell-uses-up-its-reserve.md).
