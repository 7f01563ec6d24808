# Writes waited for a copy that had nothing (recorded-3)

**Found by** an independent check of the clients' record. A drain began a backfill across a cut link. Every `wait_remote` write to the span then hung for 15 s, again and again, though its standby had it.

**Cause.** A write waited for the incoming copy from the moment that the map named it.

**Fix.** It waits only once the range has answered that copy, which the range stores before the answer leaves. A copy is complete only when it has passed the first answer of every range, so it then has every write that did not wait for it.

The same reasoning does not free a home from that copy's lease (fleet-6). The span manager gathers leases for whole spans, and does not know what each range has answered. That bug stays.
So does the wait for a backfill that has begun, and whose link then fails or is narrow.

**Tests.** `TestStoryAWriteDoesNotWaitForACopyThatCannotReachItsHome`, `TestAWriteWaitsForAnIncomingCopyFromItsFirstAnswer`.

**Cost.** None.
