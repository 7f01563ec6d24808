# Status called an ordinary split lost disks

- Bug: promises-2
- Status: fixed
- What happened: For a moment after a split, status said that the new range was gone from two disks, and advised `node trust`.
- Test: `TestASplitThatOnlyOneNodeHasReportedIsNoLostDisk` in `internal/control/controller`
- Found by a random generator: no

## How it showed

With no fault, an independent review saw the alarm in 3 of 534 answers, over 84 splits.

## The cause

The first node to report a split does so before the new range has a leader. The last reports of its peers still show the parent, and status looked only for the new range's ID.

## The fix

A node that holds the range from which the new one splits has not lost it.

## The tests

The test reports a split from one node only. With real processes, there was then no alarm in 861 answers, over 132 splits.

## The cost

None.

## Review

An independent review reran the script with real processes, and it no longer showed the bug.
