# The role `backup` could ruin a table, and have a node send a PUT anywhere

- Bugs: tasks-1, tasks-11, known-47
- Status: fixed
- Found by: an independent test of jobs and roles
- Tests: `TestAMarkRaisesAClockOnlyToADateThatTheFleetHasReached` and `TestANodeUploadsOnlyToStorageThatAnAdminChose` in
  `internal/server/adminserver`, and `TestTheCommandUploadsWhatTheNodesMayNot` in `internal/multicell/backup`

## How it showed

One `mark` whose `AtLeast` was the last possible date became the range's clock. Clients repeated that clock, and were refused as invalid,
even after a restart. One `backup-upload` made a node send a PUT to a server on loopback, and return its message. No event recorded either.

## The cause

The node checked the caller's role, and then believed the date and the address in the request.

## The fix

- **The date** (since [changed](8615-what-a-test-of-the-backup-fixes-found.md))**.** A node passes a mark on only if its cell time, or a clock that some range has reported through it, has reached that date. Otherwise it answers `missed`.
  An honest backup reads every clock just before it marks, and reads them again after `missed`, so no format changes.
- **The address.** For the role `backup`, a node uploads only to an origin in its `--backup-storage`. If it refuses, the command uploads that piece itself.

A bound on the date's lead lost: a range may really be years ahead, and a backup must then raise the others or wait as long. A signature
lost too, because each cell has its own key, and the highest clock is often another cell's. Logging each upload would have recorded the request and still sent it.

## The cost

Without the flag, a backup by that role passes through the command's machine, as a backup to a folder does. An earlier command with that role
is refused. A backup whose node changes between its two steps, in a fleet with a range that is ahead, begins half a second later.
