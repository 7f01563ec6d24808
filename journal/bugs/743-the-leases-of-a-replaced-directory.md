# The leases of a replaced directory count for nothing

- Bug: identity-2
- Status: fixed
- What happened: A directory that had been replaced went on renewing leases, so a cell that was failed over served again beside its new home.
- Test: `TestACellTakesNoLeaseFromADirectoryOfAnEarlierEra` in `internal/multicell/spanmanager`
- Found by a random generator: no

## How it showed

The directory was cut off, and a new one was founded. A cell was failed over, reached the old directory, and served. In a second form, the cell stayed beside
the old directory throughout.

## The cause

A cell rejected the map of an earlier era, but took the leases that came with it. And a failover assumed that no other directory could renew the home.

## The fix

- A span manager, and a node that asks for itself, drop the leases of a directory whose era is earlier than their map's.
- A node's map may be older than the replacement. So a directory that has succeeded another revises every span once. The ranges then need a later revision than the old directory can give.
- A directory knows that it is a successor if the cells show it a later era, or a cell that it never registered. It stores that, and fails over a cell
  that has not reported in its era only after `cell vouch`, or once the operator has founded another cell under that name.

## What no fix can reach

A copy of a directory's disks may be started while the original still runs, beside a home that only the original can reach. If no era has begun since the copy
was taken, the copy sees exactly what it would see after a restart of the whole directory and the death of that home. It could only demand `cell vouch` in both cases, which moves the
decision to another command and fences nothing. docs/concepts/cells.md lists this among the things that an operator must not do.

## The tests

The one above, `TestANodeTakesNoLeaseFromADirectoryOfAnEarlierEra` in `internal/server/actorhost`, and `TestANewDirectoryFailsOverNoCellThatItHasNeverHeard` and
`TestTheLeasesOfAReplacedDirectoryCoverNoRange` in `internal/multicell/directory`.

## The cost

With a new directory, a dead cell needs `cell vouch` before its failover and not after it.

## Review

An independent review repeated the first reproduction with real processes, and the bug was gone in both forms. It found two ways around the demand for `cell vouch`, one of which was the exception for a namesake. Both
are closed: see [review-900](900-a-successor-waits-for-the-ranges.md). docs/promises/README.md now lists the limit above among its assumptions.
