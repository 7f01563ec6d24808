# A short stall starts a storm of refusals in the client (surge-4)

- Found by an independent stress test of `a70e083e`. Status: fixed.

**How it showed.** Blocking callers used about half of their cores, and tried each call up to ten times. After one stall of 250 ms, their client refused 341,000 to 495,000 calls as `client_cpu`, until the run ended. The cell refused none.

**The cause.** A stall ends with thousands of callers waking at once. The client took 50 ms of a long run queue for a lack of CPU, and allowed only 2,048 pending calls for each processor. The refused callers tried again, which kept the run queue long.

**The fix.** A long run queue refuses a call only if the pending ones would not clear in half of its time, at the pace of the client's answers ([8201](../8201-a-window-and-a-forecast.md)). The callers are unchanged.

**The test** is `TestALongRunQueueRefusesNoCallThatWillMeetItsDeadline`.

**The cost.** A process that really is short of CPU keeps more calls waiting. It completes twice as many, but took up to 2.3 s to recover, where it had taken 0.7.

**What was left.** The script passed on an earlier design of the window. On the merged code it failed: at 107,000 writes/s the callers used 4.2 of their five cores, and the client refused 290,000 calls, four fifths of them by its forecast for the range.
Two other scripts ran on other cores meanwhile. The cause has not been traced.
Alone on nine cores it then passed, but chose only 36,000 writes/s.

**The second cause.** The first answers after a stall are slow, because the callers that it has piled up slow their own process. The forecast took that for the range's pace, and the refused callers' retries kept it so.
Now a range whose answers were on time within the last 3 s refuses no call that its pace of then would answer in four fifths of the deadline. `TestAStallFailsNoCallOfASteadyLoadThoughItsFirstAnswersAreSlow` had 17,616 failures, and has none.

On ten quiet cores, with the callers unchanged, the script failed 834,350 calls at 105,000 writes/s and 4,625 at 107,000 before. It then failed none in two runs at 87,000, which it chose, and none in one at 107,000.
The cost is that a range which has really slowed down lets calls time out for up to 3 s, where it refused them at once. Callers that need nearly all of their cores with no stall are still refused.
