# The dry run of `node trust` hid lost disks

- Bug: operations-4
- Status: fixed
- What happened: `node trust --dry-run` said that nothing waited just before writes were given up, and a directory with five lost disks could not be recovered as documented.
- Test: `TestTrustShowsLostDisksBeforeItGivesThemUp` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

With two disks of three wiped, the dry run listed no replica, and the real command then lost an acknowledged write. With five of the directory's nine wiped, status said
that it "should soon have a leader", and the documented command did nothing.

## The cause

The dry run filtered the cell's status for one kind of problem. So it missed lost replicas, and those that had heard their peers and lacked entries. It also showed other nodes' waits, and only 16.
The fleet's status deleted the one message that names the way back for the directory.

## The fix

The dry run asks the node itself, which lists every wait that the command would end there, from its own replicas and map. A problem says whether it is about lost disks, and the fleet's status
passes such a message on. docs/concepts/cells.md says what to do.

## The tests

Also `TestWaitsOfANodeAreAllThatTrustWouldEnd` in `internal/control/controller`, and `TestStatusNamesTheWayBackForADirectoryThatHasLostMostOfItsDisks` in `internal/server/adminserver`.

## The cost

The dry run needs its node to answer, as the real command does. There is one new admin method, `waits`.

## Review

An independent review reran both scripts, and neither showed the bug. After a power cut with one dead voter, the dry run listed all seven waits of each waiting node that was asked.
