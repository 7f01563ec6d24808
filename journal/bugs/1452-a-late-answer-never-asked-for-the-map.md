# A restored directory never got the map across a slow link

- Bug: review-1452
- Status: fixed
- What happened: In the simulation, with a round trip of 2.4 s to every cell, a directory that was restored from a backup still knew nothing of a later failover after 30 s.
- Test: `TestStoryARestoredDirectoryLearnsOfAFailoverThoughItsAnswersAreLate` in `internal/lab/sim`
- Found by a random generator: no

An independent review of [1243](1243-status-across-a-saturated-link.md) found this. That fix caused it: the story passes with the earlier loop of reports.

**Cause.** An answer tells a span manager that the grantor lacks something, and the next request then carries the map. That note was kept in a variable of a `for` statement,
and Go gives each iteration its own copy. An answer that came after the next report had left wrote to a copy that nobody read again.

**Fix.** The variable is declared before the loop. The loop that asks a standby for leases had the same mistake, for answers later than 1 s, and has the same fix. `TestStoryAStandbyLearnsOfADrainThoughItsAnswersAreLate` fails without that half.

**Cost.** Across a slow link, a request now carries the whole map whenever a late answer shows that the digests differ, as it does across a fast one.

## Review

An independent review confirmed that each story fails without the fix, and ran both with 12 new seeds. It searched the product's code for other `for` statements whose variable is shared with a task or has its address taken, and found no second mistake.
It read the case of answers that pass each other: an older one can clear the note, but the next answer sets it again. A loop skips its pause only once for each note, so it cannot spin. It found no fault, and ran no real processes.

Reports that are this late did expose an older fault in the directory. See [1741](1741-a-late-report-freed-a-standby.md).
