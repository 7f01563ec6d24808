# A dry run passed a restore that was then refused

- Bug: operations-8
- Status: fixed
- What happened: `backup restore --dry-run` said that a table of five replicas could be restored into a cell of three nodes.
- Test: `TestADryRunRefusesARestoreThatLacksNodes` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

An independent review ran the dry run, which exited 0, and then the restore, which exited 3 with `too_few_domains`.

## The cause

The plan compared a table's regions with the fleet, and never its replicas.

## The fix

The plan asks whoever would create the tables, through the new admin method `check-tables`. The directory, or the controller of a cell that stands
alone, runs its real code for creating them, and discards the result. Counting the nodes in the command line would have been a second copy of the rules
for placement, and the two could drift apart.

## The tests

The test tries a table of five replicas on a small cell and on a small fleet. The dry run and the restore must be refused with the same code, and
neither may create a table.

## The cost

One more call before a restore.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
