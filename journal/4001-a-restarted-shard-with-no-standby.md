# A shard that restarts while its standby is dead

> **Superseded** by [4341](4341-a-restarted-shard-never-opens-by-itself.md).

## The problem

Both cells of a fleet lose power, one returns, and the other is failed over. Plain tables then serve, but the fleet placed no cart ([3700](3700-carts-and-tables-checked-from-outside.md)).
The dead cell's shard lacks its last carts. The live cell's shard cannot tell a power cut from old disks ([3000](3000-what-has-lost-its-memory-waits.md)), and on those it would sell units again.

## The options

Only the last was built.

| | |
| --- | --- |
| Open it, as a plain table is opened | A cell that was restored from last night's snapshot would sell a day's units again. |
| Sell from a new, empty shard | Its units would come from homes that may be as old. |
| Let the shard write a counter each second, and store it in the directory | An idle fleet would write all the time, and a restored directory would have an old counter. |
| **The directory remembers the shard's last write** | It is the one party that did not restart. The figure travels in the report that each cell already sends. |

A cold range takes no write, so the clock of its backlog's newest entry is still that of its disks. At the adoption, the directory compares it with the highest that the range reported while it was warm.

| The disks | The shard |
| --- | --- |
| lack a reported write | needs a repair. |
| have it, and neither they nor the standby's last watermark are over 5 s beyond the last report | opens. |
| are further on, or this leader heard no report | is `unconfirmed`. It waits for the old standby, or for `reopen --accept-loss`. |

Until now the operator's only way was a repair, which also gave up the dead cell's carts.

## What it cannot do

- Disks from the last two seconds or so before the stop pass for current. So do those from the start of a time in which neither cell reached the directory. Both are cases of a restore that nobody within reach has outlived, and the assumptions list them.
- A new leader of the directory knows nothing. A cell that the directory shares its power with needs the operator.
- It costs one more command a second for each shard.

## A fault in `Span.Lossless`

An adoption counted as lossless once the old standby was found to have nothing more. But a shard sells on while its standby is dead. If its disks then went back to a time after that death, it lost acknowledged orders, and reopened with no word of it.
The directory now knows of those orders, and the shard needs a repair. That is a case of `TestStoryAShardOnOldDisksStaysClosedThoughItsStandbyIsFailedOver`.

Reading found no fault in chains of adoptions and failovers, in splits, in a home that went back to before a move or a promotion, or in a second follower that is ahead.
The first draft of the comparison had one. A range keeps no backlog until it has a follower, so disks from before that would have passed. A range now reports nothing unless it has answered its standby.

## Tests

The scene of the independent review passed unchanged, with real power cuts, at its seed 772885551.

`TestStoryAShardThatRestartedWithoutItsStandbyReopensOnceThatIsBack` demanded that the shard stay closed. Its scene now also replaces the directory's leader, and its checks are the same but for the state's name.
Its old scene is in `TestStoryAShardThatRestartedWithoutItsStandbySellsOnTheDirectorysWord`.
