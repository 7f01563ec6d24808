# A directory that was trusted begins a new era

- Bug: operations-2
- Status: fixed
- What happened: After `node trust`, the directory forgot a failover and renewed the old home, so two cells sold the last item.
- Test: `TestStoryATrustedDirectoryGivesNoOldHomeItsLeaseBack` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

Five of the directory's nine nodes failed a cell over and then lost their disks. `node trust` brought the directory back from the other four.

## The cause

A leader began no era if the stored state listed its own process. This leader had been cut off, and was elected by the vote of an empty disk.

## The fix

`directory/era.go` now has three reasons to begin an era, and checks them with every confirmation of the record, not only at an election.

- A voter was told to trust its disk. Such a process puts a random mark at the start of every frame that it sends, so no leader can count its vote without the mark.
- Some voter runs a process that the state does not list, and the listed processes that still send heartbeats are no majority. This also covers a majority
  that was restored from old disks, with no `trust`. The trial patch went by open connections, which a dead machine can keep for minutes.
- A cell has a record of the present era that the directory lacks.

## The tests

The story, a third of `TestRecoverySeeds`, and `TestWhenADirectoryBeginsAnEra` and `TestNewsFromItsOwnEraMakesADirectoryBeginAnother` in `internal/multicell/directory`.

## The cost

After `node trust` on a waiting node of the directory, spans whose standby is down are not renewed until it reports or is vouched for. Each renewal
takes one more pass through the leader's event loop. Peers have a new kind of message, and the directory's row has format 4.

## Review

An independent review repeated the first reproduction with real processes, and the bug was gone. It read the rule for needless eras, and found none from an election or from the restart of a minority. One can begin if a listed voter
seems silent just as another restarts, with only a bare majority up. That is safe.
