# A deposed scheduler could confirm a request with an earlier write

- Bug: review-1240
- Status: fixed
- What happened: In a test, a scheduler that had lost its job shard still confirmed a request that changed nothing in its own stale state.
- Test: `TestADeposedSchedulerConfirmsNothingWithAnEarlierSeal` in `internal/jobs/scheduler`
- Found by a random generator: no

An independent review of [1041](1041-writes-that-wait-for-a-standby-that-is-behind.md) found this by reading. It was not seen on real processes.

**Cause.** A request that changes nothing waits for the write of the job's last request, by repeating its request ID. The store answers
the repeat from its dedup record, and so does not check the job shard's owner again. Suppose that a request to scale to 5 times out, a
successor scales the service to 3, and another request for 5 reaches the old scheduler before it has noticed. That request would
succeed, and the service would stay at 3.

**Fix.** After an answer from a dedup record, the scheduler reads the owner's row.

**Cost.** One read for each such retry.

## Review

An independent review read the change, and found no fault.
