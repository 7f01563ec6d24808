# An independent test of expiries, and of second failures

- Date: 2027-01-10. Status: it records a test of [7070](7070-a-schedule-of-expiries.md) and [7000](7000-a-lost-cell-at-the-peak.md) on real processes, and amends P30.

Only their authors had tested the schedule of expiries, keepers beside their standbys, and orders placed with no read first.
**This test found no lost write and no wrong answer.** It found one promise that said too much. The host was overloaded, so the times are only rough.

## The promises

| Promise | Check | Result |
| --- | --- | --- |
| No key goes before its ttl, and a ttl that is lengthened or removed holds. | `renewals` changes a ttl from 300 ms before it is due to 200 ms after. | Kept. 78,215 renewals came in time, and 69,344 were told that they came too late. |
| P28: the feed has each write and expiry once, in order. | A consumer's changes are compared with each owner's answers. | Kept, for 272,248 expiries. |
| An expiry is usually in the feed within a second. | The consumer times each. | 98.1% were, with the faults included, and all within 15 s. |
| P25: a cart takes its units once, whoever repeats a call. | `rivals` places a cart as soon as its id is made, while a second client holds, places or cancels it. | Kept, for 150,932 orders. |
| P24, P27, P29: the stock balances, and no durable order is lost. | `rivals` reads every cart again and counts the stock. The checker's shoppers run too. | Kept. |
| P8, P30: no failover drops a write that waited. | `keeper-beside` fails one cell of three over, narrows the link between the others, and loses one of those. | Kept, in 1,121,000 recorded calls and 22 failovers. Nine of those were of a second cell. |
| P30: a write that waits takes a second, though the standby or the keeper is down. | The cell that had both was paused. | **Not so.** The order was refused, and was placed once the cell was back. |

The last is by design, and the page on keepers said so, but P30 did not. It now does.

## What was played

- **Expiries:** three runs in one cell, with splits, kills, restarts, cuts, slow and full disks, and changes of the feed's retention. One run in three cells had the faults of `chaos`, a drain and a failover.
- **Second failures:** six runs. The first cell stayed away, had returned, or was in mid failback. Three second failovers were refused as `lag_unknown`, because the standby had just restarted, and one as `no_witness`. No order was lost after those either.
- **Bad input, by hand:** ttls from negative to beyond 100 years, bad lines and ids, and commands on the lost cell. Each got a clear error and changed nothing.
- **Planted bugs:** a sweep that deletes a key whose ttl was removed gave 968 violations in `renewals`. An order that overwrites an existing cart gave 1,828 in `rivals`.

Only the last run of second failures, and the last two in one cell, had the final code.
We did not try wrong clocks, TLS, a schedule at its limit on memory, or whether new carts really avoid a slow shard. That choice was only read.

## What went wrong in the test

- **We began with six fleets on six cores.** Two runs missed the 150 s in which a fleet must settle, with hundreds of elections, and ended as `UNSURE`. Both settled 100 s later, and no check of answers failed. They were not played again. Two other runs were stopped unchecked, to make room.
- **The first `renewals` took the version that `Expire` returns for the new one.** It is the old one, as documented. That gave 11,651 false violations. The same seed passes with the load corrected.
- **The first `keeper-beside` demanded that each keeper be in its standby's cell within 60 s,** and two runs broke that. Every span of the table had a keeper in the other live cell, but some new standbys were still being filled. No document promises a time for that, so the scene now demands only the keeper. Nobody else has checked that change.
- **Our first planted bug in the sweep did nothing.** It took a hint to have no time, and hints had just been given one.

## Three changed tests, read a second time

| Change | Verdict |
| --- | --- |
| `dc9d75a6`: the story of workers that share a range | Stricter. With its bug put back, the new story fails on seed 8, which is among its usual eight. The old one passed seeds 1 to 7, including its own, and did not set its scene on seed 8. One seed in eight is still weak. |
| `845126ae`: `whole` after a restore, in the simulation | Stricter. It only narrows an excuse. |
| `f52fc1f1`: the checker's test of `whole` | Stricter. The cause must now come first, and a withdrawal must last. |
| `f52fc1f1`: the excuse for giving up a log | A new excuse, which P30 allows. It needs a mark that only the new scene `keeper-not-whole` makes, so no older scene is weaker. The checks of slots and salvages trust that mark without looking for the adoption, which that scene demands next. |
