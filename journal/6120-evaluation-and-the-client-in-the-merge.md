# 6120. Evaluation and the client in the merge

The merge brought the backfill, scans across tags, the feed and shared tables to an evaluator that had meanwhile gained marks,
own ids with expiries, and scans that show one moment. Most faults were in code that merged with no conflict, because the new code had copied an old function.

| Fault | Fix | Test that fails without it |
| --- | --- | --- |
| A page of a backfill had expired records, and its records kept the home's dates | Pages go through the same filter and conversion as entries | `TestAStandbyAnswersForTheLatestUseOfAnOwnID`, `TestABackfilledStandbyForgetsAnOwnIDWhenItsHomeDoes` |
| A late page overwrote the record of an id's next use | See below | `TestALatePageLeavesTheRecordOfAnOwnIDsNextUse` |
| A home below its mark served pages | `mayBeCopied`, for entries and pages | `TestAHomeBelowItsMarkGivesNoEntriesAndNoPages` |
| Two fields were called `LastWrite` | The backlog's is `LastEntry` | `TestAHomeStatesBothItsLastWriteAndItsLastEntry` |
| The feed's own rows raised the mark | One test in `writeRow` keeps them from marks, graves and dead stretches | `TestTheFeedsOwnRowsRaiseNoMark` |
| Entries and pages lost the last change of jobs | `Meta.forFollower`, for both | `TestEntriesAndPagesOfJobsCarryTheirLastChange` |
| A scan past dead keys showed two moments | Dead stretches, for scans of one tag | `TestAScanOfASharedTablePastExpiredKeysShowsOneMoment` |
| A late repeat on a `--wait-remote` table did not wait | `WaitsForStandby`, in `Refuse` too | `TestEveryAnswerToAWriteWaitsIfItsTableDoes` |
| A cart gave up a cell behind a narrow link | Any byte is a sign of life | `TestACartWaitsForACellWhoseBytesKeepArriving` |

## A page that races the stream

A page is read while a record still counts. The record expires, the id is used again, the stream delivers the new record, and then the page arrives.

| Option | |
| --- | --- |
| The follower drops expired records | It judges by its own clock, which may be a minute behind the home's. The race stays open for that minute. |
| The follower reads its record before it takes each one | Exact, but a read of the disk for every own id in the backfill. |
| **The follower remembers which ids its stream has brought,** as it already does for keys | Exact, and no read. Each id takes 64 bytes for about a second, so the bound of that set rose from 16 to 32 MiB. |

## Span flags

Three stored bits had two meanings. Those of 8defe093 stay, and all the flags are now one `iota` list, so no number can be used twice.
`TestEachSpanFlagHasItsOwnNumber` pins the numbers.

## What remains

- Three fault scripts cannot run as they are. leads-1 and fleet-3 need two ranges in a home, and pass with `--ranges-per-node=4`. callers-4 builds
  `examples/checkout`, which now sells carts. It passes with the example of 8defe093 and the new client.
- Opening or trimming the feed counts as a leader's first write. That can only make a salvage list more.
- A cart still passes over a cell whose probe takes over 300 ms, whatever bytes arrive. It then uses another cell, and is refused only if there is none.
