# Two homes after an adoption

**Found by** an independent test of the faults that the project's records admit (records-5). [3175](../3175-two-cells-store-an-adoption.md) had left it as a limit.

**How it showed.** In a fleet of two, a restored home was adopted while its standby was down. The directory was then restored, and the home was cut off
and failed over. Both cells sold the last unit, both in epoch 2.

**Cause.** An adopted home has no follower, so it needed no lease, and nothing could stop it. The restored directory still knew of its old standby.

**Fix.** An adoption marks its epoch as `unshared`. The home's ranges then need a lease, and with no follower only the directory grants one. A directory
that has forgotten the adoption grants none for that epoch, and its failover waits out the last. The mark is cleared when two cells have stored the adoption,
when the span has a standby, or when every other cell has been forgotten.

A lease for every span that has ever had a standby was rejected. Each promoted span would then stop with the directory.

**Tests.** `TestStoryTheWritesOfAForgottenAdoptionAreSetAside` required the second home to acknowledge a write. It now requires a refusal, in a fleet of two as well.
`TestStoryAnAdoptedHomeDoesWithoutTheDirectoryOnceNoCellCanReplaceItUnawares` checks that the need ends.

**Cost.** While the mark lasts, the span stops 8 s after its cell loses the directory. That includes a home that is adopted unasked in a fleet of two.
The map has one more optional field, and a range's role one more flag. An adoption from before the upgrade has no mark.
