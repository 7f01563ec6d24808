# Checking and repairing an inventory

## The problem

A restore refused any backup that had an inventory, and nothing could open a shard whose home had been adopted. A cut can also have a transfer's credit without its debit.

## Decisions

The other ways were argued, and not built.

| Question | Chosen | The other way |
| --- | --- | --- |
| Who stops sales for a repair? | The repair, with a mark in every shard. | The design left it to the operator. But holds expire and carts are archived by themselves, even in a table that is half loaded. |
| What is the truth? | The carts, with the archive's copy first | A shard's counters need no scan of the archive, but half a replay leaves them wrong. |
| What becomes of the running totals? | They only rise. | If they began again at zero, a caller that still held an old total would make units. |
| Which items go home? | Only those that do not balance | The design sent all, which writes every item and empties every share. |
| Shards of cells that the new fleet lacks | They stay, listed in `restored_cells`. | To move their carts would change ids that shops have stored. The price is that a restock gives those shards shares too. |
| How does a repair learn a loss epoch? | It tries each, from the span's epoch down. | Asking the directory needs an admin's token, and a second path for a lone cell. |

## What was found

- The first repair's closing write had no guard. In seed 9 of its test, that write arrived after the repair had died and a second had finished, and closed a shard again. It now tests the version of `open`.
- By reading the code: a backup could have a cart's delete without its archived copy, if two cells' clocks differed by more than the time between those. The archiver now waits 200 ms. No test shows this, and its cost to the archive's rate was not measured.

## What is left

`status` does not show a shard that an interrupted repair left closed. A check keeps every item and every unarchived cart in memory, and has run on tens of thousands at most.
