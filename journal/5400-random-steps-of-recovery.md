# Random steps of recovery

Most losses have lain in recovery, and each was found by somebody who thought of its sequence. `TestHastyOperatorSeeds` draws the sequences at random.

## What it can assert

The older runs let one cell go back, and excuse what that cell alone had. With any number of restores, no rule about epochs or standbys says what is owed.
So the test reads the stores. At each change of disks, it excuses the writes that no copy in the map still has. Every other write must be served or listed in the end.

A delete leaves nothing to read. So each is in a transaction with a put, and is owed as long as that put is. A job is its row in the jobs' table, and is excused if a command names its span.

Our first check of a failover was wrong. It took the possible loss for an age, but that is the length of an interval which begins at the cut-off.

## What it found

| Code | Seeds | Failures |
| --- | --- | --- |
| 8ccf7e51 | About 270 | 12: five lost jobs, three lost writes, two lost deletes, an old answer and a storm of messages |
| d49a0199, without jobs | 352 | Two old answers, which [the marks](5300-a-restored-home-with-no-follower-to-ask.md) are for; [restores-3](bugs/5401-a-cut-off-outlived-the-disks-that-it-described.md) twice; and [hasty-1](bugs/5402-a-restored-old-home-listed-no-deletes.md) |
| With those fixes | 200 | A second form of hasty-1, and hasty-2 |
| 4013f4c7 | 2,000 | Eight: see [5806](5806-two-thousand-random-recoveries.md) |

## What is left

- hasty-2 was fixed later.
- The runs add no nodes to a cell, and have only cells of three nodes. Nobody vouches for a cell or gives one up.
- One seed takes about 15 s of a core.
- They make the calls of `cell salvage` themselves, because the admin server runs on real time.
