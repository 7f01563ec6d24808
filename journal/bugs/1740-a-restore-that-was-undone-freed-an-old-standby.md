# A restore that was undone freed a standby with the only copy of a write

- Bug: review-1740
- Status: fixed
- What happened: In the simulation, a home was restored, its silent standby was replaced, the restore was undone, and the home was failed over. A write that had waited for the old standby was then at no home and in no salvage.
- Test: `TestStoryAReplacedStandbyIsKeptThoughARestoreOfItsHomeIsUndone` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The review of [1601](1601-a-replaced-standby-listed-writes-that-were-kept.md) left one such case by reasoning. The story shows it, and two more. They differ in when the newer disks return:
after the failover, just after the replacement, or just before it. All three lost the write.

## The cause

A standby that was replaced unchecked is freed if it has no more than its home had sent it ([946](946-a-new-directory-leader-and-a-silent-standby.md)). That proves something only if the home's disks are from the history
that the standby's successor has copied. Nothing checked that. The newer disks had sent the write, while the successor had been backfilled from the older ones. The write lay before the heir's cut, so the old home did not list it either.

## The fix

The home gives two figures, and each now counts only if it comes from the successor's history.

- The final one. The remnant records which copy succeeded it, and how far that had come. Every range of the home must have sent that same copy at least as much. This replaces the narrower rule of 1601's review.
- The provisional one. A standby that is not copying is replaced only if its successor has pulled since the home's nodes were last all restarted. A pull compares the two.

The story's first case fails without the first rule, and its third case without the second.

Both rules are as strong as a stream's own comparison, which goes by timestamps. Neither could tell two histories apart that had answered the same follower with the same timestamps. That needs clocks that go back with the disks, a lost answer, and two restores. See [1901](1901-a-standby-missed-a-restore-that-was-undone.md).

## The cost

A remnant has a new field, `successor`, and so has the answer to a role's assignment. Readers skip fields that they do not know, so no format's number changes. A provisional remnant from an earlier version has no successor, and keeps its provisional figure.
If a figure is not believed, the old standby may be kept for a salvage although the home has all its writes. That list says `uncertain`.
After a home's cell has restarted, the replacement of a stalled or silent standby waits until the successor has caught up with that restart.

## Review

An independent review ran the case with clocks that go back, and it lost a write: see [1901](1901-a-standby-missed-a-restore-that-was-undone.md). It found that the refactored stories take the same steps and make the same checks as before.

All three cases of the story fail without the fix. By reading, the new wait ends for an idle home, after restarts and on a saturated link. It did not end after a trust with wrong clocks:
see [1902](1902-a-silent-standby-was-never-replaced-after-a-trust.md).
