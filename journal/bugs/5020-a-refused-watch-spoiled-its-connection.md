# A refused WATCH spoiled its Redis connection (clients-23)

An independent test of the clients had one `WATCH` refused in a stall. Every later transaction on that pooled connection then failed with `CROSSSLOT`.

The connection took the watch's tag before it ran the watch, and kept it after the failure. Libraries send `UNWATCH` only after a success. A failed watch now leaves only the mark that aborts the next `EXEC`, which a pipeline needs.

The test is `TestARefusedWatchBindsItsConnectionToNoTag`. The fix has no cost.
