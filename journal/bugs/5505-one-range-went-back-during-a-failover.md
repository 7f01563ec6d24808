# One range went back during a failover

**Found by** reading, in [5202](5202-a-failover-dropped-more-than-it-stated.md), and then shown by a story. It has not been shown on real processes.

**How it showed.** A range of a standby lost its majority while a failover waited, and an operator then trusted its old replica. The new home answered without a write from before the stated cut-off.

**Cause.** The promotion checked only the stream's head. The receiver's audits would have found the range, but it was down until the copy had left the stream.

**Fix.** The receiver keeps its receipts until the cut is recorded. The span manager passes them on with the new role, and a range that has applied less begins the epoch closed.
One more audit before the promotion would have left a gap between the check and the act.

**Test.** `TestStoryAPromotedRangeThatHasGoneBackAloneStaysClosed`.

**Cost.** One more call within the cell for each promoted span.

**Left.** A standby that was not yet ready, just after a move, still has no watermark to be held to.
