# A drain lowered what a table was promised

- Bugs: fleetrec-12, fleetrec-2
- Status: fixed
- Found by: an independent test of fleets of several cells
- Tests: `TestAnInventoryIsDurableThoughARegionIsOutOfService`, `TestNoDrainLeavesASpanInOneRegion` and `TestTheCopyOfAForgottenMoveDoesNotReplaceAStandbyInAnotherRegion` in `internal/multicell/directory`. Every test there now also checks each new map with `checkRegions`.

## How they showed

An inventory that was created while one of three regions was drained was not durable, and a later failover dropped an acknowledged order.
With two cells drained, a span's home and standby ended up in one region, whose loss took writes that had waited.

## The cause

Both rules took a drained cell for no cell at all. The default for `durable` counted active regions. The choice of a standby dropped drained cells first, and only then preferred another region.

Looking for the same mistake found four more:

- A restore during a drain took the drained region out of a table's `regions`, for good.
- A drain of the only other region moved every standby, and every keeper, to a neighbor of its home. That needs one drain, and not two.
- A copy that was made in a neighbor for a move replaced the distant standby, if a restored directory had forgotten the move.
- A durable inventory, or a table whose writes wait, was refused while every other cell was drained, though a drained cell can stand by.

## The fix

`Map.Regions` names the regions of all cells that are not forgotten, and every lasting policy goes by it.
`protectorsOf` ranks the cells once: another region first, and only then not drained. A move keeps the leftover in another region, and a copy in a neighbor never replaces a working standby elsewhere.

## The cost

A drain of the last cell outside a region leaves its standbys there, as it always did in a fleet of two cells. While that cell is stopped, writes that wait stall, until it is back or is failed over.
An inventory that is created while one of three regions is down is durable, so its orders wait for the one standby that is left.
