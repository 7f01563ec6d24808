# A backup failed on a link that the documents called enough

- Bug: suspects-13
- Status: fixed
- What happened: A backup of eight values of 1 MiB over 2 Mbit/s gave up after 134 s.
- Test: `TestATransferOutlastsItsTimeoutWhileBytesAreMoving` in `internal/platform/rangeclient`
- Found by a random generator: no

**Cause.** A step had 5 s on the node and 15 s in the command, while four pages shared the link. Each retry queued behind the page that it replaced.

**Fix.** A step outlasts its 5 s while bytes are moving on its connection, in either direction, so restores are covered too. The command
waits for up to 2 minutes, and meanwhile asks its node a local question every 5 s, so a dead node is still noticed within 15 s.
`TestAPageThatTakesAMinuteIsAskedForOnce` shows that part.

Through `tc tbf` at 2 Mbit/s, 6 MiB took 29 s to back up and 29 s to restore (`TestABackupAndARestoreCrossANarrowLink`, which needs root and `CELLSTONE_SOAK`).

**Cost.** A node that answers, but never finishes a call, holds a backup for 2 minutes instead of being replaced after 15 s.

## Review

An independent review saw the test of `rangeclient` fail when bytes that are leaving do not count as progress, and that of `backup` with the old limit of 15 s.
