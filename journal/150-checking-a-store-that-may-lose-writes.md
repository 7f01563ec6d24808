# Checking a store that may lose writes

## The problem
The checker for one cell ([060](060-a-record-that-can-be-checked.md)) looks for one order that explains every answer. After a
failover there is none: acknowledged writes are gone, and that is allowed. What has to be shown is *which* are gone, and that
each lies beyond everything that the fleet ever said was copied. The checker was written apart from the system.

## Options
| | Why not |
| --- | --- |
| Let the model roll back at each new epoch | The search must guess the cut, and an overwritten key hides it. It would say "no order", and not "this write". |
| Ask the store for its cut, and delete the later writes from the record | It takes the store's word for the very thing in question. |
| Compare the checkout load's lost orders with the salvage | It has no remote reads by position, and a lost decrement has no name. |
| **Lists made of transactions: add 1 to a length, and write a key of one's own** | Chosen. |

None of the others was built. Every answer then says how long its list was, and the last scan names the survivors, so nothing is
searched for. The price is that conditions, deletes and scans are not judged in
the tags that a failover may have set back. They still are everywhere else, and across drains.

Every lag is turned into one kind of claim: *by this time, that standby had all that was acknowledged before then*. Remote reads,
acknowledgments and status all make them. Each later remote read is held to the strongest, and so is the heir. The true lag of a
read is the age of the oldest acknowledged append that it lacks. That is a lower bound, as close as the appends are dense.

## What we got wrong
- **We expected the hard part to be fencing.** No run ever showed two homes, a lost waiting write or an understated lag. The one
  system bug was found by a check that was added almost for completeness ([152](bugs/152-a-watermark-inside-an-entry.md)).
- **A scene demanded more than is promised.** `directory-down/old-disk` took the directory away a moment after a failover, and
  wanted every key served. A third of the lists (16 of 48) had their standby in the dead cell, so they had lost both grantors,
  and rightly stopped. The scene now waits for new standbys first, and makes the same demand. The promise says this aloud now.
- **Two failovers were taken for one.** In a chaos run the first lost its reply, and a second of the same cell came 15 s later.
  The checker saw a loss of 17.7 s where 10.4 s was allowed, and a hole in the prefix. The directory's log showed two promotions.
  Judged apart, they lost 1.2 s and 6.6 s. Epochs now end in the same promotion only if neither home answered after the other's heir.
- **For the first hour, most streams had one range.** A cell of three nodes gives a sixth of a table one range, and any cut of one
  range is a prefix. We learned it from a planted bug that was caught once, and then missed. The drills now ask for twice as many.
  A capped link was also a poor way to part them, since it held all the ranges up alike. `backlog/stalled-range` cuts one node at a
  time instead, and on one machine the order of different clients' writes is checked too. That missed as well, in two runs of nine:
  in the one that we looked into, one node led both ranges of a stream. It now picks a node that leads only part of one.
- **The first chaos dropped almost nothing.** It chose the cell to strike and the cell to fail over independently, and nothing was
  dropped in three runs of five. It now aims three commands in four at the cell that it has just struck.

## The checks can fail
Over thirty hand-made records each fail just the checks that they should. With real processes, at 500 recorded requests a second:

| Planted bug | Scene | Findings |
| --- | --- | --- |
| A lag of zero on a dead link | `backlog/dead-link` | 573 `lag_understated` |
| No fence | `split-brain/region` | 83 `not_fenced`, 26 `write_lost`, 22 `not_linearizable`, 4 `loss_understated` |
| A watermark for each range | `backlog/stalled-range` | 148 to 466 `not_a_prefix`, in five runs |

## A span that was left behind
`cell-chaos`, seed 353330237, failed with `not_a_prefix`: a failover of west had dropped one write and kept a later one. The record
showed that the later one was in a span with no standby, which the reply listed as left behind. West went on serving it, and it
moved to the same heir 15 s later, with no loss. The checker had taken that move for part of the failover.

A failover now explains nothing in a span that it left behind. The same record passes, and a loss there, which used to be
excused, fails. Our first version took the reply's word for it, and an independent review showed that a false reply could then hide
a torn cut. A later status must now show the span still at its old home.
