# A late report freed the standby of a silent home

- Bug: review-1900
- Status: fixed
- What happened: In the simulation, a standby's late report arrived while the directory had no word from its restored home. The standby was dropped without being kept, and a write that had waited for it was lost.
- Test: `TestStoryAStandbyIsKeptThoughALateReportComesWhileItsHomeIsSilent` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review of [1741](1741-a-late-report-freed-a-standby.md) told that fix's story again, with the home cut off from the directory for 3 s. Five of six seeds lost the write.

## The cause

That fix waits if the home says that the standby has not compared itself. A home that said nothing was taken to have no objection. A new leader of the directory, or a new span manager at the home, leaves the same gap.

## The fix

A standby whose stream is not being backfilled again is replaced only while its home is live and has reported on the span's present record. That already held for a silent standby.

A standby that seemed to be copying, but did not know its lag, also escaped the second rule of [1740](1740-a-restore-that-was-undone-freed-an-old-standby.md). That rule now covers it. This part was found by reading, and has no test of its own.

## The cost

A working standby is not replaced while its home is silent. The backfill of its successor was already given up after 15 s of that.

## Review

A second independent review read the change for a wait that does not end, and found none. It wrote no new story.
