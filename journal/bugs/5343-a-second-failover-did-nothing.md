# A second failover of a cell did nothing

- Bug: fleet-7
- Status: fixed
- Found by: an independent test of the core between cells
- Test: `TestASecondFailoverWritesOffOnlyTheStandbysThatCannotReachTheirHomes`

## How it showed

A cell was failed over, returned, and was given standbys. Its link to a home was cut, and the home restarted. The home's error named
`cell failover` of that cell. The command exited 0, and the home stayed closed.

## The cause

A failover of a cell that was failed and live counted as a repeat, and wrote off no standby.

## The fix

It writes off each standby for which a closed home waits, or that has not renewed its home's lease for 3 s. The second condition covers a home whose
wait the directory has yet to hear of. The cell's record gets a new revision, and a home is adopted unasked only once it knows that revision.
Otherwise its knowledge of the first failover would pass for a sign of life since the second.

We did not write off every standby. The command is also repeated to read its figures, and would then throw away backfills and move healthy standbys.

## The cost

None in speed or format.
