# A backfill looped over shared values

- Bug: books-1, caused by [5412](5412-a-standby-dropped-a-shared-value-early.md)
- Found by: an independent test of that fix
- Test: `TestAStandbyTakesAShipmentWhoseRecordsShareManyValues`

After 25,000 failed conditions on values of 2 KB, a backfill never took one of its pages, and its whole stream stopped.

A follower stores again each value that a shipment's records refer to, over several batches if need be. Its only memory of how far it had come was a set that it emptied at 4,096 values, so each attempt began again.

The set is now emptied only between shipments. The search for a value among the shipment's own records was quadratic, and now uses a set too.

**Cost.** The set can grow by as many values as one shipment refers to.
