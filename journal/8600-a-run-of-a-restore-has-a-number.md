# A run of a restore has a number

## The problem

A restore's command may be paused at any point, and run again meanwhile. Only its loads were fenced. An independent test of the operator's tools showed
an overtaken run closing a live inventory (29 of 54 pairs of runs that started together), giving up its orders, creating a dropped table, and filling that table's successor.

## Options

| Option | Why not |
| --- | --- |
| Check the claim before each step | The pause can come between the check and the step. |
| Fence each step by the restore's end alone | Both runs hold the claim. One closes the shards just after the other has opened them, and the other then ends the restore and exits 0. |
| Let the run that ends it look at the shards afterwards, and repair them | That run then acts with no claim, and may be paused in turn. |
| Keep in each shard that its restore is complete | It needs a new row in every shard, and does nothing for tables. |
| **Each run takes a higher number, and overtakes all earlier ones** | Chosen. One run has the claim, and only it can end the restore. |

A number is the last one seen, plus a random part, so a run can repeat its request and two runs never share one. The directory, or a lone cell's controller, compares it when it creates a table.

Ranges and shards do not know the number. They give out a fence, which the run uses only if it still has the claim afterwards. Whoever takes the claim voids the earlier fences, by raising the bound on deletes that
a leader already keeps. That fails `IfAbsentSince` too, so a shard needs no new row or condition. The step `forget` does it, since each run sends that to every range before it loads, and an old node accepts it.

The report suggested a table's id in the fence. The command knows which copy gave a fence out, so it keeps that itself, and the fix works with old nodes.

## Wrong guess

I first meant to change no format, so that one path would serve mixed fleets too. The second row is why that fails.

## What it costs

- A repeat now stops a run that is still healthy. Before, both went on.
- `forget` and `disown` take two more calls for each range, and the closing of a shard two more.
- A restore beside live shared tables fails their pending watches of missing keys once, as a change of leader does.
- Until protocol 15 is active, runs have no numbers. A late creation is then checked only by the command, and two runs can still leave shards closed. The run that may have done so exits 4, and says what to do.
- If `backup abandon` cannot reach a range for 15 s, it says so, and a paused run may yet load there.

## The search

`TestSeedsOfRestoresThatArePausedKilledAndRepeated` stops or kills real commands at a random request or answer. On the code before the fix, 4 of its 8 seeds with an inventory failed in a lone cell, two of them as ops-3.
