# A restarted replica took its peers for nodes that were given up

- Bug: review-936
- Status: fixed
- What happened: A replica that restarted just after `node trust` took sound peers for empty disks, and kept waiting for them.
- Test: `TestARestartedReplicaBelievesPeersThatAppliedAChangeFromBeforeTheTrust` in `internal/replication/replica`
- Found by a random generator: no

## How it showed

An independent review of [910](910-a-node-that-returned-after-trust-erased-later-writes.md) found it by reading, and the test confirmed it.

## The cause

A change of members from before a trust can be committed after it. A replica may have that change and a later entry in its log, and restart before it applies either. Its peers then have a later generation
with a lower count than its log, which was taken for proof of another history.

## The fix

A peer's answer is ignored only if the last entry of its log has a lower count too.

## The tests

Without the fix, the replica still waits for both peers after they have answered.

## The cost

By reading, nodes that were given up are believed if they elect a leader among themselves in a term from after the trust. That takes a majority, as in [935](935-a-majority-that-was-given-up-serves-again.md).

## Review

An independent review checked this fix by reading only, and ran nothing. It found no new way to lose a write. A node that was given up can get an entry of the trust's term only from the trusted history, or from an election among its own kind, which is the cost stated above.

A sound peer that has applied the change, and has yet to receive any entry from after the trust, still counts as an empty disk. That only makes the replica wait.
