# A broken rule would have ended every leader of the directory

A review of the code found that a draft which broke a rule of the map panicked, and that the next leader would plan the same step. Leases would then lapse in the whole fleet. No way to reach it is known.

**Fix.** The draft has not been stored, so it is dropped. The command is refused as `broken_rule`, status reports that for a minute, and the leader goes on renewing leases and planning.
A plan that keeps breaking the rule still holds up the rest of that plan. The simulation and the directory's own model fail on it as before.

**Test.** `TestADraftThatBreaksARuleIsDroppedAndReported`. **Cost.** None.
