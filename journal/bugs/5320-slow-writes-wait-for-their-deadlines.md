# Writes that took over 2 s all failed, and got other callers refused

- Bugs: callers-9, leads-8, stress-2, leads-7
- Found by: independent tests of the clients, of earlier testers' leads, and of the fleet under stress
- Tests: `TestStoryWritesWaitForTheirStandbyInOneAttemptAndHoldUpNoOthers` and `TestStoryAWriteStopsWaitingForItsStandbyWhenTheLeaseEnds` (sim),
  `TestAWriteWaitsForASlowCommitForAsLongAsItsCallerDoes` (replica), `TestASteadyFlowSucceedsThoughEachWriteOutlastsSeveralAttempts` and
  `TestASlowProbeDoesNotHoldUpOtherCalls` (client)

**How it showed.** With a standby 2.4 s behind, 30 of 30 `wait_remote` writes through one client failed after 25 s each. With syncs of
2.2 s, so did 40 of 40 plain writes. With a dead standby, forty callers of large `wait_remote` writes got 19 of 44 plain calls refused.

**Causes.** A leader ended every attempt as interrupted after 2 s. The client took that for a failure of the range, and sent only one call
at a time, always the newest, which needed over 2 s too. And a waiting write kept its whole command in the node's one limit for requests.

**Fix, in the node.** An answer that must wait is *parked*: it is copied without the request's keys and values, into a share of memory of its
own. A parked answer waits until its caller's deadline, for a minute at most. It is still interrupted after 2 s if a retry would be told
something new: the replica no longer leads, the key has split off, the range has closed, or the lease has ended. So nothing waits longer
for a node or a cell that is gone. When the share is full, only further `wait_remote` writes are refused, and a range gets half of what
the others leave. Those refusals are not reported to admission control, which would slow down the very streams that the writes wait for.
The released clients need no change to gain from this.

**Fix, in the client.** An attempt that is interrupted after a second or more is sent again at once, and is no failure of the range. A
probe that has not been refused for 250 ms lets the other calls go. Without that, one dropped connection made every call wait for the lag twice.

**Options.**

| Option | Why not |
| --- | --- |
| A new code for "still waiting" | Released clients hang up on a new code, and would have stayed broken. Each value would still cross the network every 2 s. |
| Probe with the interrupted call | Calls would finish one lag apart, and a flow would still fail. |
| A longer fixed limit | It only moves the bug, and makes the memory worse. |
| Clear the operations of the request, with no copy | A request is an element of its frame's slice, so it would keep up to 511 others and their values. |

**Cost.** Three small allocations for each answer that waits for a standby or a brake, and none for other writes. A node may hold half as
much again as its limit for requests. The answer for a caller that has left stays for up to a minute. No format or message changes.
