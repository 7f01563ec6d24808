# A caller's own request id has an expiry (leads-1, fleet-3, records-2)

> **Superseded in part.** [6020](6020-only-watched-time-frees-an-id.md) changed how the 12 hours are counted.

## How they showed

Independent tests of real fleets found the first two, and a review of our own records the third.

- **leads-1.** A home had forgotten an id, and its quiet standby had not. After a drain, the id's next use was acknowledged and not applied.
- **fleet-3.** The standby held the records of two uses of one id. After a drain, a retry of the second use got the answer of the first.
- **records-2.** A queue that redelivered an order after 15 minutes took its stock twice.

## Cause

A record had no date. It lived until its slot was dropped, and each range turned its slots by itself, and only when it made an entry.
That is harmless for a dated id, which is never used twice. For a caller's own id, the moment of forgetting is part of the answer.

## Fix

The record of an own id has an expiry, 13 twelfths of `--own-id-window` ahead, and only that decides whether it counts. A standby gets the expiry with the record.
Of several records for an id, the one that expires last holds. A backfill leaves out those that have expired.

Slots now only free space. A second ring of three turns with the longer window, and takes records of up to 256 bytes. Most answers fit, so most writes still store one record.
A larger answer is also stored whole in the first ring. Its short form has hashes for its values, or failing that only says whether the write changed anything.
A repeat whose answer cannot be restored gets the error `already_applied`. On the wire that is `request_id_too_old` marked as a duplicate, which released clients can read.

## Options

| Option | Why not |
| --- | --- |
| Ship the home's turns to the standby | The two split at different places, so one standby range may follow several homes' slots. A quiet home would still keep a daily id for days. |
| Age records only by time that a leader has watched | Every election and outage would add to an id's life, and a daily write would be swallowed. |
| Age them by the range's time, as rows are | A step of the cell's clocks would forget every id at once, and so would a move to a cell whose clocks are ahead. The story `clock-steps` forbids the first. |
| Answer a late repeat with success and no values | A released program would take the empty value for the real one. |

So records expire by the range's time less the steps of over a minute that a leader has seen, and expiries are converted between cells whose clocks differ by over a minute.
A step that happens while a range has no leader cannot be told from an outage, and does age its ids.

## Tests

`TestAnOwnIDIsRememberedFor12HoursAndIsFreeTheNextDay`, `TestAStandbyForgetsAnOwnIDWhenItsHomeDoes`, `TestAStandbyAnswersForTheLatestUseOfAnOwnID` and `TestALargeAnswerLeavesOnlyAShortRecord`.
The first drafts of the two about standbys passed on the old code, because their home was as quiet as their standby.

## Cost

The formats of entries, records and the store's keys grew (folder format 8). Records from before have no expiry, and last for the retry window as they did.

`cellstone bench checkout --clients 64 --depth 32` ran on three nodes that shared 32 cores, three times for each commit, with every answer correct. For own ids, the load put a prefix before each id, and ran for 40 s with `--retry-window=10s`.

| Median, and range | 8ccf7e51 | 779a9e0a |
| --- | --- | --- |
| Writes/s, own ids | 128,120 (120,129 to 136,999) | 129,199 (127,870 to 129,633) |
| A node's store after that | 518 MiB | 626 MiB |
| A node's peak memory | 1.54 GB | 1.55 GB |
| Writes/s, dated ids | 144,733 (107,529 to 147,051) | 141,892 (139,652 to 143,482) |
| Their p99.9 | 20 ms (18 to 25) | 35 ms (21 to 43) |

The later commit has other fixes too, and the cause of the last row was not traced. Half a million ids of adds took 42 bytes each in a compacted store. So 1,000 such writes a second take 2 to 3 GB on each replica.
Each id also counts as a key in the store's Bloom filters, whose memory is bounded. No run lasted for a whole window.
