# Filter files could use the space for writes, and pass their limit

- Bug: review-2441
- Status: fixed
- What happened: A store wrote Bloom filters to a disk that was too low for clients' writes, and after splits it had more such files open than its limit.
- Test: `TestAFilterFileLeavesTheSpaceThatClientsNeed` and `TestSplitsDoNotTakeFilterFilesPastTheirLimit` in `internal/storage/store`
- Found by a random generator: no

An independent review of [filters on the disk](1087-some-replicas-got-no-filter.md) found both by reading the code. Each test fails without its fix.

## The causes

Filter files had to leave only a quarter of `--min-free-space`. A node refuses writes below the whole of it, and deletes below half. The files take about 380 MB or more at the default `--memory`,
and are kept for as long as their replicas. So they could take a node that was short of space to where not even a delete would free any.

A replica that had a file could always write another, because that replaces the first. But the two sides of a split share a file, so each split could add one.

## The fix

Filter files must leave one and a quarter times `--min-free-space`, beyond what compactions may need. At the limit on files, only a replica that has a file to itself may write another.

## The cost

A node with very many keys and little free space has no filter files, and is slower. At the limit on files, the two sides of a split keep their shared filter, which gets fuller.

## Review

A second independent review only read this fix, and found no fault in it. Once the limit on files is reached, `Tend` looks through all the replicas for each one that has a file. That cost was not measured.
