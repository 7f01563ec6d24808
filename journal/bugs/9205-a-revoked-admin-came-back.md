# A revoked admin's token came back (known-50)

**Found by** an independent reading of the manual, and then shown on real processes: the last two admins revoked each other on the two sides of a cut, and one token worked again once it healed.

**Cause.** That was [the design](5540-a-dead-machine-no-longer-blocks-a-revocation.md). Three things are wanted: a revocation needs no silent node, it is never undone, and an admin is always left.
Neither side of a cut can tell it from the other's death, so by the first each revokes, and by the second both revocations stand. One of the three must go.

| What goes | What it means |
| --- | --- |
| The first | One dead machine keeps a leaked token valid, which was [a bug](5171-a-dead-machine-blocks-a-revocation.md). With a majority in its place, a fleet of two cells could revoke no admin after losing one. |
| The second | The token that comes back is the one suspended last, and may be the thief's. |
| **The third** | Chosen. It fails closed, and the authority's folder makes a new admin, as it does when all tokens are lost. |

Among nodes that answer, the ballots still keep the last admin. A rotation, which creates a token first, is safe on any side of a cut.

My first version skipped the ballots whenever any node was silent, so one dead node let two admins revoke each other. An independent test of the fix found that (fix-22). A silent node is now simply left out.

**Cost.** After such a pair of revocations, no admin's command works until one signer has been restarted with the authority's folder. A revocation by id beside a dead node now exits 0, and not 4.
Tokens that a70e083e suspended keep its rule, so an upgrade shuts nobody out.

**Tests.** `TestNeitherOfTwoAdminsWhoRevokeEachOtherAcrossACutComesBack` and `TestOfTwoRevocationsBesideADeadNodeOnlyTheHigherBallotGoesAhead`.
