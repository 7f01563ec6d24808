# A replaced machine that rebooted drove out its replacement

- Bug: identity-1, identity-12
- Status: fixed
- What happened: A replaced machine that was switched on again took its name back, or shared one Boot with its replacement and ran beside it.
- Test: `TestAReplacedMachineThatIsSwitchedOnDoesNotDriveOutItsReplacement` in `internal/control/membership`
- Found by a random generator: no

## How it showed

In an independent review the replacement exited when the old machine booted. If the node had ever started with its clock ahead, both ran, and a partition lost six writes.
The review also showed that a fix which only refuses lower Boots shuts out a node whose clock has been put right.

## The cause

Boots ordered processes by their wall clocks, and nothing ordered disks. After a clock that was ahead, both machines took the map's Boot plus one.

## The fix

The high bits of a Boot number the node's data folders, so an earlier folder never outranks a later one. As it starts, a node takes the highest Boot of its own that its
folder, its map or its peers know. It goes above that by a random step, so that two copies of one disk do not tie. It also checks that nobody answers as this node at the
address of that latest process, which keeps a disk from driving out its running copy.

A restored disk lacks its node's last Boot. If that Boot was ahead of the clock and no peer answers at the start, the first peer to return rejects the process and names the Boot.
The process saves it and exits with 1, and the next start succeeds. Raising the Boot in place would be unsafe: the process cannot tell this case from being replaced.

The review proposed to refuse an earlier folder for good. That would strand the data of a node that was once started with its disk not mounted. So an earlier folder may
return, as an old disk with a new number, at the address where the later one ran, once a call to that address has reached the process itself. Two machines that hold one
IP address at the same time can therefore take the node from each other in turn. Each rejoins before it votes.

## The tests

The other tests in `internal/control/membership/replacement_test.go` cover a wrong clock, two copies of a disk, a restored disk, and a disk that returns. The review's three
scripts pass.

## The cost

A start writes one more file, and asks the peers. It waits 50 ms for a silent peer, or 500 ms if some are silent and no running member answers. A replaced machine must have its
folder emptied before it is used again.

## Review

An independent review broke the exception for an earlier disk, with a host name that the old machine resolves to itself. [876](876-a-replaced-machine-called-itself.md) has the fix. The single
exit of a restored disk whose clock had been ahead was left as it is: it loses nothing, and the documented unit restarts the node.
