# Two cells store a fence, and a new cell

A cold cell may ask all the others in place of the directory, so a decision must be on the disks of two cells before it takes effect. A failover's fence was
stored only by the standby, and a new cell's entry by nobody else. The model ([3093](3093-a-model-of-restarts-and-restores.md)) breaks the first with one restore, of the standby.

## What counts as a witness

| Option | Result |
| --- | --- |
| Each of two cells answers once. This was the first trial. | Broken in the model in 15 steps. One witness is restored and confirmed by cells that lack the fence, and only then does the other store it. |
| Ask again whether it has the fence. | Not enough by reading, since it may have lost the fence and been told again. |
| Compare the report's `uptime_ns`. | That is about the nodes of the streams, and not the metadata range. |
| **Ask twice, and require the same run of its span manager.** | Chosen. An election between the rounds costs one more round. |
| Count a cell that was vouched for, or forgotten. The trial did. | Both are broken in the model, with one restore. |

A retired cell is left out of the fleet's size instead. With two cells left, a cold one always waits for the directory, so no witness is needed.

The same check runs before the fence, beside the first survey. Otherwise a dry run would promise a failover that is then called off, and a refusal
would have fenced the home for 6 s. With 80 ms round trips, a failover takes 10.0 s where it took 9.7 s.

## Admission

A new cell is entered as `joining`, and is given no copy until two admitted cells hold that entry. Cells are admitted one at a time, so only a fleet's first two
have fewer witnesses. Cold parties wait for a joining cell too, since a restored map may show it as joining long after it has become a home.

**This costs a fleet of two.** If one cell is down, a third gets no span until that one returns or is forgotten, which gives up its salvage.
We considered letting a vouch stand in. It cannot: if the lost cell returns, and the other is restored with the directory, nobody knows of the third,
which may be the home. Status has the problem `joining`, which names the command.

A failover in such a fleet needs `--others-stopped` if the new cell has already been started, because that makes three cells and one witness.
Seed 8 of `TestFleetSeeds` found this, and the simulated operator now does what the refusal says.
