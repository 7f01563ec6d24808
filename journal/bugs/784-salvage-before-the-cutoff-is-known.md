# Salvage listed writes that were kept

- Bug: cells-5
- Status: fixed
- What happened: While the new home had yet to report its cut-off, salvage listed every write of the epoch as dropped, and exited 0.
- Test: `TestStorySalvageWaitsForTheNewHomesCutoff` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review paused the new home during a failover that dropped nothing. Salvage listed 25 writes, and said that the backlog had overflowed.

## The cause

A retired copy's cut-off is zero until the new home has reported it. The old home's span manager read with that zero, and did not look at `CutKnown`.

## The fix

The span manager refuses to list anything while a retired copy lacks its cut-off, and the command exits 3 with `not_ready`. The check is in the span
manager, and not in the node that takes the command, because the span manager's own map supplies the cut-off for each page.

If the new home is gone for good, the old listing is the only way to read the retired copy. It is therefore still there, under `--allow-uncertain`,
with a true label, and it cannot be combined with `--forget`.

A relative: with the directory down, a node that knew of one failover gave that failover's writes as the whole list, though it could have missed a second.
That is now refused too, unless the list may be uncertain.

## The tests

The story kills the new home while the leases run out. Salvage must refuse, then list the kept write only as uncertain, and leave it out once the new
home is back. `TestASalvageWithoutTheDirectoryIsRefusedOrCalledUncertain` in `internal/server/adminserver` covers the relative.

## The cost

An exact salvage now needs the directory, and needs each new home to have been up once since its promotion.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found two more ways to list kept writes as dropped, and fixed both: [867](867-a-failover-of-over-1024-spans.md) and [868](868-a-salvage-after-a-cell-went-back.md).
