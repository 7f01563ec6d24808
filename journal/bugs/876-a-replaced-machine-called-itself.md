# A replaced machine called its own host name, and took the node back

- Bug: review-876
- Status: fixed
- What happened: A replaced machine whose host name had passed to its replacement drove the replacement out when it was switched on.
- Test: `TestAReplacedMachineThatResolvesItsNameToItselfStaysOut` in `internal/control/membership`
- Found by a random generator: no

## How it showed

An independent review ran node b under a host name, and moved that name to a replacement. The old machine kept it in its own `/etc/hosts`. With c down, the old machine
was switched on. The replacement exited, no peer could reach the old machine, and none of eight keys could be read.

## The cause

An earlier disk may follow a later one at the same address, so that a node can have its disk back ([701](701-replaced-machine-reboots.md)). The process checked that the address
was its own by calling it. A machine usually reaches itself under its own name or IP address, whatever the rest of the network does, so the check proved nothing.

## The fix

The process asks its peers to call the address. It goes on if one reaches it, exits with 2 if one reaches another process of the node, and otherwise waits. A running process
that is superseded at its own address asks too, so two copies of one disk do not take the node from each other at every restart.

One case has no fix. If peers really reach the old machine at the replacement's address, and not the replacement, they see exactly what they would see if the replacement's disk
had been restored from a snapshot, which must be allowed to rejoin. Machine IDs do not settle it, since clones share them and containers change them. The old machine then rejoins as an
old disk, which loses nothing within the limit of f such disks. `docs/promises/README.md` states this assumption.

## The tests

The test above, and `TestACopyOfADiskThatPeersDoNotReachEndsForGood`. With real processes, with and without TLS, the old machine exits with 2 and every key is served. A node
that was started once on an empty folder still gets its disk back.

## The cost

An earlier disk that knows of a later one does not start until a peer is up. Ordinary restarts make no new call.

## Review

A second independent review read the fix and found no fault. The changes to the test harness only add faults, and loosen no check. The package's tests pass with the race detector.
The run with real processes was not repeated.
