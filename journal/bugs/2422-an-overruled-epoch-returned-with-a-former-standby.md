# An overruled epoch returned with a former standby

- Bug: review-2422
- Status: fixed
- What happened: In a test of one range, a restored directory took a span back an epoch, and a second one took it forward again. The range took that epoch's stale standby to be ahead. A span of jobs moves to such a standby.
- Test: `TestAFormerFollowerIsRememberedWhenItsEpochReturns` in `internal/storage/eval`
- Found by a random generator: no

## The cause

The fix of [2200](2200-a-restored-directory-brought-back-other-former-followers.md) did not consult the list of former followers for a later epoch, because a move leaves a standby that is equal to its home.

## The fix

The list is consulted for a later epoch too, if the follower is from an earlier era than the range's last role. A backfilled follower is dated by the revision that added it, and any other by the move's.
After an ordinary move or failover, neither is earlier than that role. The test fails without this. No story plays the two restores.

## The cost

None is known.

## A later reading

An independent review read the fix, ran nothing, and found no fault.
