# A good standby is taken for a restored home if only its metadata range goes back

> **Superseded** by [3070](../3070-a-home-that-is-behind-stays-closed.md).

- Bug: review-2521
- Status: fixed. A cold range serves nothing, so a standby that partly went back stays the standby; see [3070](../3070-a-home-that-is-behind-stays-closed.md)
- What happened: An operator trusted a replica of a standby's metadata range, from a time when that cell was the span's home and had no standby. The cell's whole and current copy was set aside. The home was down, so the span could not be failed over, and stayed closed.
- Test: `TestStoryAStandbyWhoseMetadataRangeWentBackCanStillTakeOver` in `internal/lab/sim`, and for what is left, `TestStoryAStandbyThatPartlyWentBackToBeingAHomeCanStillTakeOver`
- Found by a random generator: no

## The cause

The fix of [2382](2382-a-restored-home-wrote-to-a-span-that-had-left.md) caused this. `Span.revealsRestore` judges by the cell's stored map alone, and not by the roles of the copy's ranges.
The directory then drops the standby, whether or not the home is there to backfill another.

It would not be enough to keep the standby while the home is down. With `revealsRestore` turned off, a failover to a cell that really had been restored lost an order that had waited for its standby, and no salvage listed it.

## The fix

Before a span manager stores a map that makes a stray of its span's present standby, it asks that copy's ranges for their roles (`Envoy.suspectHomes`).
If every range already follows the new record's stream and epoch, only the map has gone back, and the copy stays the standby. Such a range cannot have taken a write under the old record, which ranks below its role.

If any range has another role, or does not answer within 2 s, the copy is set aside as before. If the span has split, each part is judged by its own ranges.

## The story had to change

The first story said that the copy was whole, and it was not. Three of its five ranges were on the same nodes as the metadata range's majority, so the trust took them back to being a home with no standby.
That story still fails with the fix, as it must: such a copy can acknowledge writes that only a salvage can return.

The story now first moves the other ranges to nodes that hold no metadata replica. It keeps its checks, and also checks that the new home has an order from after the move. It fails without the fix.
`TestStoryAStandbyIsSetAsideIfOneOfItsRangesWentBackWithItsMetadataRange` takes one range back too, and checks that its write is listed.
`TestAFormerHomeIsAStrayUnlessAllItsRangesFollow` in `internal/multicell/spanmanager` covers silent ranges and a split.

## The cost

Such a span manager stores the new map one round trip to its ranges later, or 2 s later if one is silent. No other change of the map waits, and no format changes.
A copy with a range that went back, or that is silent just then, is still no standby until it has been backfilled again.

## Review

An independent review found that the replacement is not as strict as the first story. It has one more check, but an easier schedule, and the first schedule still leaves the span closed.
That breaks a promise: [cells.md](../../docs/concepts/cells.md#when-a-cell-restarts) says that a standby some of whose ranges went back can be failed over with `--accept-unknown-loss`.
Only the first story's comment was wrong. So that story is back, with its schedule and its checks unchanged, as `TestStoryAStandbyThatPartlyWentBackToBeingAHomeCanStillTakeOver`, and the bug is open again.
The review did not try to fix it. The one attempt, under "The cause", lost an order.

The review also took the copy's ranges back after the span manager had found that they follow. They acknowledged writes that no salvage listed.
That also happens if the metadata range never goes back, so this fix did not cause it. It is [2820](2820-a-standbys-range-goes-back-to-being-a-home.md).
