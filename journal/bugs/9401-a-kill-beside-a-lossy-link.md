# A kill beside a lossy link stops a busy range (surge-2, fix-32)

- Found by an independent stress test of `a70e083e`. Status: fixed, once the upgrade is finalized. On busy machines the lossy node can still lead, which is marked as lossy-9400.

**How it showed.** One follower of three lost 10% of its packets at 15,000 writes a second. After the leader was killed, nothing was served for over 50 s.

**The cause.** A conversation used one connection at a time, which carries a few hundred kilobytes a second at that loss.

**The fix** spreads parts of frames over many connections. [9400](../9400-a-lossy-link-under-load.md) has the figures and the cost. Its first version filled a narrow link with copies, which an independent test of the fix found (fix-32).

**A second cause.** With only one peer left, the lossy node could not tell whose link was at fault. It counted as well after 5 s, and could be given leaders. It now stays sick while that link stalls.
The fix itself also hid most stalls from the detector, until it reported them (`TestLossesThatTheKernelSoonRepairsAreStillReported`).

**The tests** are `TestALossyLinkKeepsUpWithABusyRange`, `TestANarrowLinkRecoversOnceItsLossHasEnded` and `TestALossyNodeStaysSickWhenItHasOnlyOnePeerLeft`.
`TestAFailureUnderLoadStallsNoLongerThanPromised` plays each of P17's faults on real processes, in the soak test. It replaces the first script, which allowed 1 s.
