# A failover dropped more than it stated

**Found by** independent tests of the recovery commands (recovery-1) and of earlier leads (leads-12).

**How it showed.** In recovery-1 a standby was restored to before its backfill. The failover stated a cut-off 93 s after the last order, and
51 of 70 orders were gone. In leads-12 the standby went down while the failover waited, and returned on old disks. The command stated a loss
of 8 s and exited 0, and had dropped a waited write that was 30 s old.

**Causes.** A standby that was not ready was credited with every earlier epoch. That holds after a move, but a backfilled copy has those
epochs only from its backfill. And nothing compared the copy that was promoted with the report from before the wait.

**Fix.** A standby that reports no finished backfill has a gap (`showsGap`), so there is no cut-off, and the loss is unknown. The failover
stores each standby's reported watermark with the promotion (`RetiredCopy.Stated`). Before any range becomes the home, its span manager
compares that with where the copy left its stream. If the copy has less, or has a gap, its ranges begin the epoch closed, like those of
a home that went back after its promotion. `cell failover` then exits 4, the old home's salvage lists its whole epoch, and `cell adopt` opens the span.

A second poll after the wait was rejected. The standby can go back after that one too, and an election there would call a sound failover off.

**Tests.** The stories in `statedloss_test.go`.

**Cost.** An optional field in the map and in the directory's record, and one more call within the cell for each promoted span.

**Not fixed,** and only read. The check goes by the stream's head. It misses a single range that goes back without the head, if no audit reaches
that range before the promotion. To close that, the stream's `End` should keep the receipts, and each range should compare its `Applied` with
its own. A standby that was not yet ready, just after a move, has no watermark to be held to.
