# A review of the rules for restores

An independent review read the finished code of [3000](3000-what-has-lost-its-memory-waits.md), tried its suspicions in the simulation, and ran a fleet of real processes as an operator would.
It covered tables, and neither jobs nor `node trust`. It found one lost write, one outage, and three pieces of advice that were wrong.

## A promoted home went back to before its failover

A write reaches the standby, the home dies, and the standby is promoted. The directory records the cut-off. The new home is then restored to before that write, while it has no standby yet.
In a fleet of two that lasts for as long as the old home is down. The restored cell had nobody to compare with, so it answered that the key did not exist. The old home's salvage began at the cut-off, and did not list it.
So one restore lost a write that two cells had, which breaks the design's fourth invariant. The model does not check that one, and `TestRestoreSeeds` never restores a cell that was promoted.

| Option | Result |
| --- | --- |
| Count it under "a span with no standby" | The write had two copies, and the second is still on a disk. |
| Have the receiver state its cut-off again, and compare | Its rows are deleted once the stream ends. It would also miss a single range that went back. |
| Keep the old home as a follower | The new home would then wait for a dead cell after every power cut. |
| Serve, and only widen the salvage | That is a wrong answer, and an operator who put back the wrong disks could not undo it. |
| **A range that begins the promoted epoch after its cut-off was recorded has gone back** | Chosen. |

A cut-off is reported only after every range has its new role, so no power cut can cause that order. The range sets the stored flag that a follower already had for a move, and rule 3 applies: it stays closed until `cell adopt`.
The directory withdraws the cut-off at once, and not at the adoption, or `cell salvage --forget` could free the old copy after a short list. A home that has a standby again goes by its comparison, as before.

Two gaps remain. Nothing notices once the old copy is forgotten. And by reading, a report of the cut-off that is delayed until the restored home has taken its role again would be believed.

## A backfill that could not begin kept a cold home closed

A copy had nothing to compare with until its ranges existed. If its cell's disks were full, a power cut closed the home until the directory gave the backfill up: 6.2 to 6.5 s in the simulation, where that patience is 6 s and not the real 15 s.
Such a copy now tells each range that it has nothing. To give the backfill up sooner would be simpler, but after a power cut the directory cannot at first tell it from one that is nearly done.

## Advice that did not end the wait

| After a power cut of everything | The error said | What happened |
| --- | --- | --- |
| One cell is lost | `cell failover` | The spans that it stood by for stayed closed, and went on naming that command. They also need `cell vouch`, which only the directory's part of status said. |
| Two cells are lost | `cell failover` of each | Each was refused because of the other. |
| No cell is lost, with real processes | `cell failover` of the very cell that gave the error | The directory had not yet counted its report. |

A story now runs only the commands that the waits name. The map does not show a vouch, so the error names that command until the cell is heard, even if it has been run.

## An adoption is stored by one cell

The home needs no lease afterwards. If the other cells miss the adoption, the directory is restored, and an operator fails over the live home, the span has two homes. That was among the operator's mistakes that
[recovery.md](../docs/operations/recovery.md#the-directory-has-forgotten-a-decision) lists, but the page did not say that an adoption counts. It does now, and a story checks that the home's keys are listed.
The story's first draft also expected a delete, which is not listed: a home with no follower keeps no record of one, and the page promises only last values.
To wait for a second cell would close it in fleets of three or more. But a home is adopted unasked just when another cell is lost, so that needs its own `--others-stopped`. It was built later: see [3175](3175-two-cells-store-an-adoption.md).

## A story that passed by chance

`TestStoryAStandbyThatPartlyWentBackToBeingAHomeCanStillTakeOver` failed after these fixes, because they shifted its random numbers. It wipes four of the metadata range's five nodes, and three of those held
all of one range of the streams' table. No trust brings such a range back, and the runbook says to fail the cell over. The story still required the fleet to settle, which it does only if no later stream's random ID falls in that range.
It now first moves one replica of such a range to a node that keeps its disk. The copy's ranges, the wipes, the trust, the seed and the checks are unchanged.

## What held

- **Power cuts in the simulation,** on 54 seeds: two racks, a cell, a region or everything, during a drain, a failover, a failback, a new table or a new cell, in fleets of two to four. With room on the disks, every span
  answered within 1.4 s. With full disks, the outage above showed, and a new table's spans in the full cell did not open.
- **No false cold.** In 375 restarts of one node during splits, replica moves and pauses, no range had to reopen.
- **Real processes,** three cells: a restore and a failover; a restore under checkout load and an adoption; a kill of everything during a drain; and the promoted home above, with the fix.
  Each of the marked keys that had waited for a standby was served or listed.

A restored home whose standby had already been failed over did answer from its old disks, because it is adopted unasked. That is by design ([3070](3070-a-home-that-is-behind-stays-closed.md)), and the key was listed.

## What was only read

- **A warm leader of five voters that wakes after the other four were restored.** It looked like false warmth, since only a leader that answers as a witness is deposed. But a silent voter makes the inquiry raise the term anyway.
- Warmth across snapshots and learners, the two rounds of a fence's witnesses, the admission of joining and retired cells, and the proof that frees a replaced standby. Nothing was found.

Power cuts during a backup, and in a fleet of one cell with a directory, were not tried.
