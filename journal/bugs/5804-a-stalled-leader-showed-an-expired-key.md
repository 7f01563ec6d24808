# A stalled leader showed a key that had expired

**Bug:** ledger-1, found by an independent test that checked its record of calls against the promises.

**How it showed.** On a cell whose nodes ran for 40 ms in every 450, 9 of 3,730 home reads showed a key that had expired over 100 ms before they were sent, by up to 407 ms. It was first seen on busy cores, with no fault.

**Cause.** A turn of the event loop read the clocks, handled its events, and only then counted the requests that were waiting. So it took requests that had come during a stall, and judged them by the time from before it.

**Fix.** The turn counts its requests before it reads the clocks. Those that come later wait for the next turn. Reading the clocks again would have given one turn two times, which the host does not expect.

**Test.** `TestNoRequestIsJudgedByATimeFromBeforeItArrived`, which failed before. The simulation has a loop of its own, so it could not have found this.

**Cost.** It is on the path of every request. [Journal 5009](../5009-what-the-first-fixes-cost-a-write.md) has the measurement.
