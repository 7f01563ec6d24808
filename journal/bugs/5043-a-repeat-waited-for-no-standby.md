# A repeat waited for no standby (callers-1, fleet-4)

**Found by** two independent tests, of the clients and of the core between cells. A write was repeated with `wait_remote` in a span that had no standby, and was answered ok.

**Cause.** A repeat is answered from its record, before the check for a standby. It was then held for the range's last entry for followers. With no follower in the epoch that is zero, which also meant that the answer waits for nothing.

**Fix.** Such an answer always waits for `Evaluator.Copied`, which needs a standby. Without one it ends as unknown. A refusal would be false, because the write has been applied.

**Test.** `TestStoryARepeatThatWaitsForAStandbyIsNotConfirmedWithoutOne`.

**Cost.** In a table with `--no-standby`, such a repeat takes its caller's whole timeout.
