# A dead machine no longer blocks a revocation

- Bug: machines-4
- Found by: an independent test of the fix for compute-7. [5171](5171-a-dead-machine-blocks-a-revocation.md) has the first attempt.
- Tests, in `internal/auth/credentials`: `TestTheNewestAdminIsRevokedBesideADeadNode`, `TestOneOfTwoAdminsWhoRevokeEachOtherAcrossACutStaysUntilThereIsAnother`

With one node dead, `token revoke` refused the newest admin token, which went on working.

## The cause

The silent node might be cut off, and might have revoked the older token, counting on this one. No node can know, so the command refused.

## The fix

The decision is put off until it can be made. The token is *suspended*: every node treats it as revoked while its keyring has another admin's token that was good for an hour from then.
If a merge shows that there is none, the token that was suspended last is valid again, until another admin's token is made. The command exits with 4, which already meant
"in force, but might not last". A repeat makes the revocation final under the rules of [5164](5164-two-revokes-left-no-admin.md).

Those rules allow no cycle of final revocations, so every cycle has a suspended token, and an admin is left. The revocation of an admin now carries all the records of admins.
Otherwise a node that had missed a new token could take a suspended one for the last.

## Cost

If two admins revoke each other across a cut, one token comes back. It used to stay valid throughout. The keyring has the optional field `suspended`.

## Options that were not built

- **A majority of nodes** for every revocation of an admin. A minority could then not revoke even an older token, which it can now.
- **Having the command make a spare admin token.** A revocation would print a secret that nobody had asked for.
- **Recording whom each revocation counted on,** and undoing cycles. That brings a token back even if a third admin is left.
