# Bulk and hasty calls in the client's line (core-82, core-84)

- Found by an independent test of the client's window, and by a large run ([8201](../8201-a-window-and-a-forecast.md)). Status: fixed.

| How it showed | The cause | The fix | The test |
| --- | --- | --- | --- |
| A bulk load of 8,000 calls failed up to 70% of those of its commonest tag (core-82). | Tags took equal turns, so a closed loop piled up in one. | Every second place of the bulk line goes to its oldest call. | `TestABulkLoadIsNotFailedForItsCommonestTag`: 2,672 failed, and now none. |
| Bulk calls for a range that stayed full failed after 9.6 s of their 10. | The forecast used the peak of a pace that counted a hot tag's neighbors, and allowed the whole deadline. | It uses the mean, the hot tag's own if there is one, and four fifths of the deadline. | `TestBulkCallsForARangeThatStaysFullAreRefusedAtOnce`: 10,004 failed late and none at once, and now about 700 and 10,700. |
| Calls with 250 ms had those with 1 s refused, while writes took 420 ms (core-84). | Every timeout shrank the window. | One does not if others are being answered in time, more slowly than it could wait. | `TestCallsTooHastyForASlowRangeFailNoPatientOnes`: 13,203 failed, and now none. |

Both finds' scripts pass. The large run has not been repeated.

**The cost.** A hot tag's bulk neighbors get only half of the places by turns. A bulk load whose calls wait over 8 s of their 10 is refused in part. A queue that a node cannot see is not shortened for hasty calls while patient ones get through it.
