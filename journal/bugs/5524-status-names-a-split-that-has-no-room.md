# Status did not say why a split waited

- Found by: the author of the fix in [5347](5347-a-split-filled-low-disks.md), by reading
- Test: `TestARangeWithALargeBacklogSplitsOnlyWhereItsSpanHas`

**How it showed.** A span's split waited for room to copy a backlog, so the stream's lag grew, and status named no cause.

**Fix.** The planner passes the wait on, and status shows `no_room_to_split`, with the nodes and the size.

**What stays.** The wait itself, which ends when there is room or the backlog overflows. Dropping the backlog at once would end it, but would give up the standby and the
exact salvage for want of at most `--backlog-size` of disk. Halves that share their stored entries would need another layout of the store. Neither was tried.
