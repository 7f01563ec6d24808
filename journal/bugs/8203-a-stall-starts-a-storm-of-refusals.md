# A short stall starts a storm of refusals in the client (surge-4)

- Found by an independent stress test of `a70e083e`. Status: partly fixed, and marked.

**How it showed.** Blocking callers used about half of their cores, and tried each call up to ten times. After one stall of 250 ms, their client refused 341,000 to 495,000 calls as `client_cpu`, until the run ended. The cell refused none.

**The cause.** A stall ends with thousands of callers waking at once. The client took 50 ms of a long run queue for a lack of CPU, and allowed only 2,048 pending calls for each processor. The refused callers tried again, which kept the run queue long.

**The fix.** A long run queue refuses a call only if the pending ones would not clear in half of its time, at the pace of the client's answers ([8201](../8201-a-window-and-a-forecast.md)). The callers are unchanged.

**The test** is `TestALongRunQueueRefusesNoCallThatWillMeetItsDeadline`.

**The cost.** A process that really is short of CPU keeps more calls waiting. It completes twice as many, but took up to 2.3 s to recover, where it had taken 0.7.

**What is left.** The script passed on an earlier design of the window. On the merged code it failed: at 107,000 writes/s the callers used 4.2 of their five cores, and the client refused 290,000 calls, four fifths of them by its forecast for the range.
Two other scripts ran on other cores meanwhile. The cause has not been traced.
Alone on nine cores it then passed, but chose only 36,000 writes/s.
