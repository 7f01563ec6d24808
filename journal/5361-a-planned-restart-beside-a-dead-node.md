# A planned restart beside a dead node closed its ranges

- Bug: records-8
- Status: fixed for a planned stop. After a crash it takes one command: see [5362](5362-a-power-cut-that-one-voter-does-not-survive.md).
- Found by: an independent test of the faults that our own records admit
- Tests: `TestStoryNodesAreRestartedInTurnBesideADeadOne` and `TestStoryACopyFromAPlannedStopAndALaggardMustWait` in `internal/lab/sim`, `TestModel` in `internal/replication/rejoin`, and `TestACellOfThreeGoesOnWithADeadNode`

## How it showed

One node of three was dead, and another was stopped and started. 12 of 12 keys stayed closed, though a majority was up with all its data.

## The cause

A restarted replica needed both of its peers to show that its disk was not an old copy. [008](008-a-restart-is-not-trusted.md) said that no protocol could avoid that. It holds only for a crash.

## The fix

A node that stops in a planned way goes silent, syncs its log, and writes a *seal*. That has each replica's term and last entry, and names the processes of the peers that are up: the witnesses.
A disk that matches the seal has every promise of that process. It can be old only if a later process made more.

A replica uses its seal if the witnesses make a majority with it. No later process can then have rejoined without asking one of them. So each witness must answer, must still be
the process that the seal names, and must have been asked by no other process of the node since. The replica then needs only a majority, and stays warm if it and they are.

## What the model says

| Rule | Result |
| --- | --- |
| The rule above | No lost entry on three nodes, for a range or the metadata range. A search of four nodes, which has moves, found none in minutes of CPU, but did not finish. |
| A running node keeps such a record, so that it covers a crash | An entry is lost in four steps. A copy that was taken during the run has the record too. |
| Any witnesses that make a majority will do | Lost in five. The node rejoins through one witness, and a copy of the same seal through the other. |
| Witnesses do not say who has asked | Lost in five. |

The report proposed to keep each replica's state in shared memory that is tied to the boot. That would cover a process's crash, but not a reboot, which is the usual reason for a planned stop, nor a new container.
It adds work to every sync. And it needs the witnesses all the same, because the folder may have been copied to another machine and run there. It was not built.

## What no rule can tell

Suppose that B stops, C's machine is then replaced while it runs on behind a cut, and B is later restored to that stop and reaches only the old C. The two see just what they would see after a slow restart.
Any rule that serves in the one case serves in the other. They are two stale replicas of three, which is beyond what we assume, but the old rule happened to survive it. The assumptions now name the case.

## The cost

A planned stop takes three more syncs, and gives up on them after 2 s. The folder has a new file, and questions and their answers have new fields. Writes cost the same.
A replica that uses its seal first waits 500 ms for the dead node. If a witness dies or restarts during the stop, the replica waits as it did before.
