# The console guessed for a whole cell

- Bugs: page-1, page-2, page-3, page-4, page-5
- Status: fixed
- Found by: an independent test of the console in a browser
- Tests: `TestASpanIsJudgedByItsOwnCopiesAndNotByItsCellsDuties` in `internal/server/adminserver`; `TestAKeeperInItsStandbysCellIsNotCountedAsASecond` and `TestTheAdviceOnASecondLostRegionIsACommandWithRoomToSpare` in `internal/server/console`

## How they showed

The page said that orders had stopped beside a cell that had returned from a failover, and in any cell that was creating a table. It gave its all-clear to spans whose standby and keeper shared a cell.
It promised that a standing order would act in a region that the order no longer covered, and offered a `--max-loss` that was refused half the time.

## The cause

The page decided whether a whole cell served, from its duty and its count of stopped ranges, and applied that to every span.

## The fix

A status with spans says of each whether its home, its standby and its keeper serve (`serves`). It goes by that copy's own ranges, and by the same closures as the verdict. The page only counts.
The advice now heeds the order's region, and leaves at least a quarter of a second above the stated loss.

An independent test of this fix cut a home off from both other cells, and every part still served (fix-33). A stalled stream now counts as a broken one does, and a keeper says when its home has not answered for 5 s (`TestStoryAKeeperSaysWhenItCannotReachItsHome`).
The directory does not replace a keeper for that, since the fault may be the home's.

A cell that is waiting after a restart still counts as closed in all its homes, since its waits do not name their spans.
