# Status advised a change of disks that erased writes

**Found by** an independent test of restores (history-5).

**How it showed.** A cell was restored to before a failover had promoted it. Status said "put its newer disks back". The cell's own span had
reopened meanwhile, and following the advice erased the ten writes that it had acknowledged.

**Cause.** The advice was about one span, while disks hold them all. The cell's own span had been adopted unasked, because its standby was
failed over, although the promoted span showed that the disks were old. So it also answered from old data.

**Fix.** No span is adopted unasked beside one that has lost its promotion (`besideLostPromotion`). It reports `went_back`, and the same
`cell adopt` opens them all. Status no longer advises a change of disks, and the runbook says when one is safe.

Withdrawing the advice only after a write was rejected: a client can write between the status and the change.

**Test.** `TestStoryACellThatWentBackToBeforeItsPromotionOpensNoSpanUnasked`.

**Cost.** Those spans stay closed until the operator chooses. After a plain power cut, a span whose standby was failed over first waits for the
cell's promoted spans to report, for at most 3 s. If one takes longer, the span opens as before.

**Not fixed.** A span with no standby still reopens on old disks (records-4; see [5204](../5204-marks-in-the-directory.md)).
