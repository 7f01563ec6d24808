# Spare connections could take a node's last file descriptors

- Bug: review-2460
- Status: fixed
- What happened: A sender with 29 peers and a lossy link held 357 connections to them at once. Nothing but the number of peers bounded that.
- Test: `TestSpareConnectionsToAllPeersTogetherAreBounded` in `internal/replication/transport`
- Found by a random generator: no

## How it showed

An independent review of [1860](1860-a-lossy-link-stalls-the-majority-that-is-left.md) had the kernel drop 10% of the packets between one sender and 29 receivers. It did not run a node out of descriptors.

## The cause

Each conversation bounded its own connections and dials, to about 44, but nothing bounded their sum. A node's listener leaves only a quarter of the limit on open files for its own files and the connections that it dials,
and a node that cannot open its log stops. With a hard limit of 1,024 and many clients, packet loss could so have stopped every node of a large cell.
The 256 spare connections that a node accepted were also twice the seats that it reserves for peers under that limit.

## The fix

A node dials at most as many spare connections as a sixteenth of its limit on open files, and three for every 4 MiB of `--memory`. It accepts as many, and still at most 256.

## The test

Without the fix, it had 404 connections open where 93 are allowed.

## The cost

A link that finds no place left waits for TCP, as all did before 1860. The places go to the links that ask first. With the limit on open files in [deploy.md](../../docs/operations/deploy.md) and 2 GiB of memory, a cell of 30 nodes cannot reach the new bound.

## A later reading

An independent review read the count of places and ran its test, and found no fault. It also read the change to the script of review-1860, and found it stricter.
