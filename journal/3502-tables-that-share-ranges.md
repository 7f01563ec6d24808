# Tables that share ranges

## The problem

A table had 162 spans in 27 cells, so the 25th was refused. The target is 1,000. With real processes, 27 cells of three nodes on 32 cores could not create a second table within the command's minute.

## Options

Only the last was built. The others' counts are derived, for 1,000 tables in 27 cells.

| Option | Spans | Ranges in a cell | |
| --- | --- | --- | --- |
| Keep spans for each table, and make everything incremental | 162,000 | 12,000 | Each node would hold 6,000 leases, and a failover would change 12,000 records at once. |
| Begin a table with one span | 1,000 | 74 | A small table would be wholly in one cell, and the directory would need sizes and loads to spread it. |
| Share spans, with ranges for each table | 162 | 12,000 | This was the plan. A stream would have 1,000 members. A new table would have to join each span in the middle of an epoch, where a range with no role now means a restored disk, and a copy that is not placed holds up its stream (journal 1020). |
| Share spans and ranges, with a prefix on each key | 162 | 12, and more with data | Chosen. Below the client's session nothing knows of it, so epochs, loss epochs, failovers and the rules for restored disks are unchanged. |

The price is isolation, so the first 16 tables still get their own spans, and `--spans` chooses. Existing tables stay as they are, and their keys need no migration.
A group is for one policy, because the regions, the replicas, the standby and the lag limit all belong to a span or a range.

## Released clients

**A client routes by the hash of its key's tag,** so the stored key must have the same position. A prefix keeps a tag in braces, and any other key can be put in braces, unless it has a `}`. Six in 100 random keys of 16 bytes do.
To have the hash skip a reserved prefix would hide any stored key that begins with it. To store positions would change every log entry. But XXH64 can be undone, so `keyspace.TagAt` computes another tag with the same position.

**A client names a table by a 32-bit ID from its routes.** A hash of the table and the copy would let a stale route reach another table. So an alias holds the table's number exactly, and only 12 bits of the copy.
If two copies in one cell have the same bits, a client must find that its routes do not work before it forgets them, as it does after a restore.

A program built with the client of `4cc6361b` made 7,100 additions to two shared tables during a drain and a failback, and every sum was right. That was a single run, and is not in CI.

## What the checks found

The drills `cell-chaos`, `split-brain` and `lag-limit` passed with `--shared-table`. `cell-drain` failed as `not_linearizable`: two values that exactly filled a page of a scan came in two pages, because the prefixes counted toward its size.
The test that compares shared tables with plain ones had used only small values. `TestAPageOfASharedTableHoldsAsMuchAsAnyOther` covers it now.
With the fix and the same seed, `cell-drain` found no wrong answer, but failed as `no_progress`. Its last scene was still moving and backfilling spans after two minutes, with 21 nodes on three cores that other work shared.
It was not run again, so it has yet to pass with a shared table.

`TestALaterFormatIsNotCalledDamage` now uses format 3, because backups with groups have format 2.

## What is left

- The simulation's clients do not go through a session, so they use no shared table. Only real processes and the tests of packages do.
- If an operator vouches for the only live cell that knows of a shared table, and its name is then given to a table that is stored elsewhere, one table's keys stay on disk and no command lists them. A salvage should.
- In the same case, one new table in 524,287 gets the forgotten one's number. Until the directory hears that cell and renumbers both, a client with the old routes could reach the new table, if its token allows that.
- No table can be dropped yet. For a shared one, that needs a mark in its record, and a sweep of its prefix before the name is used again.
