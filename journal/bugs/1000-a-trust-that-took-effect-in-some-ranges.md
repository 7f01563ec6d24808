# A trust that had taken effect in only some ranges left the others without replicas

- Bug: review-1000
- Status: fixed
- What happened: Nodes that were given up returned before the trusted metadata range had elected a leader, and the cell ended with no working copy of that range.
- Test: `TestAMoveThatWasGivenUpDropsNoReplicaThatHasYetToElectALeader` in `internal/replication/replica`
- Found by a random generator: no

## How it showed

The first test of [935](935-a-majority-that-was-given-up-serves-again.md) killed the trusted nodes as soon as they had acknowledged a write. In two of ten runs, that was within about 50 ms of the trust, and some ranges
had yet to elect a leader. The nodes that were given up then returned, and those ranges dropped their replicas on a trusted node. The returned nodes were rightly stopped for a range that had taken writes, and in one run the cell did not recover.
The replicas with the acknowledged write were kept. That test now waits until the trusted metadata range has answered.

## The cause

A trust takes effect range by range, with the first entry of the new epoch. Until then, a later generation still drops the replica. But a node is stopped as a whole.

## The fix

A replica whose term is from after a trust, and whose log is not, no longer believes at once that an earlier epoch has dropped it. While it rejoins, it takes a peer with such a generation for an empty disk, as it
would after its first entry. So trusted replicas that restart still elect a leader.

It cannot refuse for ever. An operator also trusts, without knowing it, replicas that had already been moved away, and those would block every move to their nodes. Nodes that were given up are stopped within seconds,
while the others keep running. So the replica leaves once it has been told so for a minute, with no gap of over 10 s.

Believing only the controller's map would not do. The nodes that return may have a controller of their own, and the trusted controller records nothing for a range that is in doubt.

## The tests

The marked test passes unchanged. See also `TestATrustThatARestartCutShortGoesOnWhenANodeThatWasGivenUpAnswers` and `TestATrustedReplicaWithNoLeaderIsDroppedOnlyIfItsPeersKeepSayingSo`. All three fail without the fix.

The first case was run again with real processes, in a build that kept the trusted metadata range from electing a leader before the kill. Without the fix, both trusted nodes dropped a replica, and that range never answered.
With it, none was dropped and the cell recovered. In a second run, that build took no write after the trust, so the scene was not set.

## The cost

A replica that had been moved away, and was then trusted, stays for a minute longer. If no node that knows of the move answers it, it stays until a snapshot has been offered to it for a minute.

## Review

An independent review read the fix, and found no way to lose an acknowledged write by it. The three tests fail when it is taken out. The replica that stays for longer led to [1270](1270-a-leftover-replica-hid-a-working-route.md).
