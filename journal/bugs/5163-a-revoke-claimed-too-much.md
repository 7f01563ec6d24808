# A revocation claimed too much

- Bug: compute-11, compute-10
- Status: fixed
- Found by: an independent test of jobs and tokens
- Test: `TestARevocationByNameEndsATokenThatItsNodeHadNotHeardOf`, `TestARevocationAtANodeThatKnowsNoCellDoesNotClaimSuccess`, `TestARevocationOfAMistypedJobOrNodeFails`

## How it showed

A revocation by name, at a node that had missed the newest token of that name, exited with 0 and left it valid. One at a directory node with no quorum exited with 0, and neither told nor named any cell. So did `--job` with a wrong name.

## The cause

The node took what it knew for all that there was: its keyring, its empty list of cells, and the name as typed.

## The fix

- A revocation now asks as it tells, and repeats if the answers show another token of the name.
- A revocation by name is stored with its time. A merge then ends every older token of the name, so one behind a cut ends when the cut does. A token that is made later is never dated before it.
- A node that knows no cells exits with 4. One that has no map of its own cell names that cell as unreached.
- `--job` and `--node` look for the name while they revoke, and exit with 1 or 4 if they do not find it.

## The cost

The keyring gains the optional `name_revoked`. Some revocations during an outage exit with 4 though they did all that was meant.

## Other options, and what is left

Asking peers first, and failing if only ended records match, is not enough: a node that was cut off before the old token was revoked finds a valid record, and still misses the new one.

The stored name spares admins' tokens, since one could be the last. So that case exits with 4 while a node is unreached. It compares the times of two nodes, and misses an unseen token if the revoking node's
time is behind by more than that token's age.
