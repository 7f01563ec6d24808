# A standing word beside a hung disk, a dark rack and a dead standby

- Bugs: store-2, store-3, records-12
- Found by: an independent test of storage, and for records-12 an earlier one of the faults that the records admit
- Tests: `standingword_test.go` in `internal/lab/sim`, `TestEveryRuleIsNeeded` in `internal/lab/restoremodel`, and `TestModel` in `internal/replication/rejoin`

[The word](6341-a-standing-word.md) promises service within 30 s. It failed in three cases.

## A hung disk (store-2)

A node vouched only beside a *silent* peer. One whose disk hangs sends heartbeats, but its testimony waits for a sync. Any wait for a peer now counts.
That needs no new model, since a vouch never depended on why the node was waiting.

## A dark rack (store-3)

A node needed over half of its peers' clocks, and counted silent ones against the word.

| Option | Verdict |
| --- | --- |
| A majority of each waiting range's voters | Rejected. Two machines of a large cell that were restored with their clocks could then revive a word that had ended. That is a new assumption. |
| **Half of the clocks, and most of those that are heard** | Chosen. We assume that *most* clocks show the end of a word, so fewer than half can be wrong. |
| **If too few peers answer, ask the whole cell** | Chosen too. Any node already answers an urgent question about its clock, so no format changes. |

A cell of which under half the machines return still needs `node vouch`, even if each range has a majority. Those machines see just what they would if they alone had been restored.

## A dead standby (records-12)

A cold home waits for its standby and its keeper, which alone can show that its disks are not old. A word says nothing of the past, so it is not enough that one stands now.

| Option | Verdict |
| --- | --- |
| The directory adopts the home | Rejected again. It costs a backfill, and the copy that a failover needs. |
| Go by the word in the node's file | Wrong. A cell that was restored as a whole has caught up with itself, and saves a later word. |
| List the warm ranges in that file | Wrong. A follower that has been cut off can believe that its range is warm. |
| Make a covered range warm at once | Rejected. A false word would then overrule the marks, and a standby that is up. |
| **A warm home notes the word in its own log** | Chosen. |

The leader first commits an empty entry, which shows that it had a warm quorum after the word was given. The note is void after a `node trust`, and in a new epoch.
A cold home that has it still waits for the directory and its marks. It then gives its standby 10 s, checks the clocks as a vouch does, and opens in the same epoch, with the same standby.

The model holds in 235,671 states with a restore and a power cut. Without the note, or with the note of an earlier word, it loses a write within nine steps.
Ten larger searches, with two faults and two decisions, held in 1.6 to 18.7 million states each. The rest of those were stopped for time.
Four faults were planted in the code, and each fails a story. No story shows the need for the empty entry, or for the trust's epoch.

Our first stories of a home that must stay closed never started it again, and so passed. We noticed only because two related ones failed.

## The cost

- Each home range writes two entries for each word, and carries up to 15 more bytes in each entry's header from then until its next epoch. That needs protocol 15.
- **A false word costs more than it did.** A home on old disks whose standby is down now serves, unless a mark shows the loss. It closes with `went_back` when the standby returns.

## What remains

Without a word, records-12 is as it was, and [no rule can open that home](bugs/5301-a-restart-while-the-standby-is-down.md). A cold directory still waits for every cell, word or not.
