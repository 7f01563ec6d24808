# Peers on full disks forgot a replacement

- Bug: review-875
- Status: fixed
- What happened: Two nodes answered a replacement without having saved it, restarted, and then counted the replaced process as a voter again.
- Test: `TestAProcessCannotRejoinThroughAPeerThatHasNotSavedIt` in `internal/replication/transport`
- Found by a random generator: no

## How it showed

[700](700-replaced-process-votes.md) left this window open by reasoning. An independent review reproduced it with real processes. Node b was cut off, the disks of a and c
were filled, and b was replaced. Then a and c were killed, and restarted with only the old b in reach. They rejoined on its word, elected a leader, and began to hand the metadata
range to it. The old b exited soon afterwards, and that run lost no write. While it was counted, two processes could vote as one node.

## The cause

The list of processes was saved in the background, by writing a new file. A power cut could come first, and on a full disk the save never succeeded.

## The fix

A node answers a process's rejoin questions only once its disk has that process. The transport waits up to 50 ms for the save. After that it delivers everything but the
questions, which are repeated, so a node whose disk hangs still hears its peers.

That rule alone would keep any node from restarting beside a full disk. So the list is kept in two padded files, which are overwritten in place, in turn. A load merges them.

It would be cheaper to wait only for a process with a new disk or address. That was rejected: a peer may have missed a process that ran elsewhere between two that look alike.

## The tests

The test above, and in `internal/control/membership`, `TestAProcessThatIsSaidToBeSavedSurvivesAPowerCutOnAFullDisk` and `TestAProcessIsNotSaidToBeSavedWhileSyncsFail`.
In the run with real processes, a and c now refuse the old b from the start, and serve again once they reach the new one. The simulation follows the same rule.

## The cost

A peer syncs one small file before it answers a node that has restarted. A peer whose disk hangs, or whose syncs fail, no longer vouches for one. The same goes for a
full disk with a copy-on-write file system. `processes.json` is replaced by `processes-0.json` and `processes-1.json`. Speed was not measured.

## Review

A second independent review ran three real nodes. With every disk full, a node that restarted rejoined and served after one of its peers was killed, also after all three had
restarted on the full disks. The same held with 200 ms added to each sync of both peers. With 500 ms it rejoined too, and a read took 12 s after a peer was killed.
With 1 s no leader was elected after the restart. The same happened without this rule, and before any of these fixes, so that outage is taken to be the open bug replication-4.

One thing broke: the list could outgrow its files on a full disk. [930](930-the-list-of-processes-outgrew-a-full-disk.md) fixes that. A full disk with a copy-on-write file system was not tried.

The changes to the simulation were checked by reading. Its check for double votes is stricter, because it now covers a replaced machine and is unchanged for all others.
It saves a process at once and without fail, so only the tests of `transport` and `membership` cover a save that is slow or fails.
