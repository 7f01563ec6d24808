# A cut-off outlived the disks that it described

**Bug:** restores-3. [The random recovery runs](../5400-random-steps-of-recovery.md) and an independent test of restores each found it.

A span was failed over, and got a new standby. Its new home was then restored to before the failover, and that standby was lost or restored too. The old home had the last copy of waited orders. Its salvage listed nothing, and `--forget` erased them.

The directory withdrew a cut-off only while the promoted home had no standby, since "a standby has all that was promoted". That holds only for as long as the standby does.

| Option | Why it won or lost |
| --- | --- |
| Withdraw the cut-off even if there is a standby | It covers only the last failover, and a small restore would bury a few dropped orders among all the rows. |
| Compare with the home in every salvage | A plain salvage would need the new home, and would send it every key. After a failback it would not be exact. |
| Compare whenever the span has had another loss | Two plain failovers would make the first one's list inexact. |
| **Compare once the span has gone on from data that is known to be older** | Chosen. The adoption, or a cut with a gap, sets `Doubted` on every earlier old home. |

Such a copy is compared just as a kept standby is. `--forget` does not free a copy that has become doubted or uncertain since it was listed.

`TestStoryAnOldHomeListsTheWriteThatItsRestoredSuccessorLacks` shows it. That story also found a fault of [the marks](../5300-a-restored-home-with-no-follower-to-ask.md): a home that only a mark had closed could not be adopted while its standby was up.
The command waited for the home to have waited for that standby, which it never does. We first suspected the stream's comparison.

**Cost.** A retired copy has one more flag. A doubted salvage needs the present home, or `--allow-uncertain`.
**Left.** The restore must be noticed. If no standby and no mark shows it, the cut-off stands.
