# A failover ends with its era

- Bug: fleetsim-1
- Status: fixed
- What happened: A restored directory finished a failover that had been called off, stated a false loss, and could give a span two homes.
- Test: `TestStoryARestoredDirectoryChecksTheLossOfAFailoverAgain` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

The directory's disks were copied during a failover, which was then called off. When the copies were put back, the directory promoted the standbys
with no command. It dropped 40 s of writes, and stated a possible loss of 8.7 s.

## The cause

A new era kept the failovers that were under way, with the figures that had been stored for them.

## The fix

`beginEra` drops them, whatever began the era. A promotion that is running remembers its era, and stores nothing in another. One that has overslept its wait
confirms the record first, in case its process was paused while the other disks were put back. A leader that begins an era also assumes that every home was renewed until then.

## The tests

The story above, `TestStoryARestoredDirectoryGivesNoSpanASecondHomeByItself`, a third of `TestRecoverySeeds`, and `TestAFailoverEndsWithItsEra` in `internal/multicell/directory`.

`TestFailOverSalvageAndFailBack` in `cmd/cellstone` expected a directory that was restarted whole to finish a failover, which is this bug. It now expects the spans to stay
fenced, and then a second command, which is killed in its turn, to see the failover through.

## The cost

If most of the directory restarts during the 9 s of a failover, the command must be run again. The spans stay fenced until then, or until every cell has reported.

## Review

An independent review repeated the first reproduction with real processes, and the bug was gone. The changed test was wrong, since a directory cannot tell a restart of all its nodes from a restore, and the new one still checks that a
failover outlives its command. A command that is waiting asks again by itself, but it could be left with no answer: see [review-904](904-a-dropped-failover-is-answered.md).
