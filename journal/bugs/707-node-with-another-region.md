# One node's --region became its cell's

- Bug: identity-9
- Status: fixed
- What happened: A cell registered with the region of whichever node led it, so a table was placed outside its regions.
- Test: `TestANodeWhoseFlagsContradictItsCellIsRefused` in `internal/control/membership`
- Found by a random generator: no

## How it showed

In an independent review, a table with `--regions east` got a home in west-1, where one node had the default region.

## The cause

Nothing compared a node's flag with its cell's region.

## The fix

The region is checked with the other settings that are fixed at founding, as in [702](702-flags-that-contradict-the-cell.md). The directory's nodes are exempt, because they
are spread over regions.

## The tests

The test above. The review's script passes.

## The cost

Every node of a cell outside the default region needs `--region`.

## Review

An independent review ran the first script again on the merged code, and it passes. It tried no further variant.
