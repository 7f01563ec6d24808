# Carts, the standing order and shared tables, checked from outside

2027-01-08. Status: done. One wrong answer and one permanent outage were found and fixed. Two losses of availability are open.

## The question
Rounds, ranges, copies, backfills, maps and routes were rewritten, and carts, shared tables, the standing order and scans across tags were added.
An independent review recorded what clients sent and got back while real processes failed under load, and checked the record against the promises.
It wrote its new scenes from the user documents and the four invariants of carts, and read code only after seeing something wrong.

There were 44 runs and 6.9 million calls. No acknowledged write was lost beyond what a failover stated, and no unit was oversold, made or lost.
Each of the 11 new checks noticed a fault that was planted in a record.

## What it found
1. **A stale read of an archived order (fixed in bd379be4).** A failover dropped the acknowledged cancel of an archived order. A read then said `placed`, without `shard_closed`.
   The code took a sealed cart to be final, but an order can be canceled at any age.
2. **A shard that never reopened (fixed in 536d3b1f).** A cell restarted on its own disks while its standby was dead, and the standby was failed over.
   The directory adopted the restarted cell's spans, which closed its own shard for good.
3. **Open: that shard is still closed until the dead cell returns.** So after a power cut to a fleet of two, the cell that comes back places no cart.
   docs/operations/inventories.md describes the state, but docs/applications/carts.md says that other cells' carts go on. The scene was left as it was, and fails. A repair was not tried.
4. **Open: one past overload can stop the standing order.** A cell that refused load on a starved machine kept that rate as its measured capacity, which is remembered for a day or two.
   The order then left a frozen cell alone, with `no_room`, for all the 61 s that the scene waited. That is as documented, but an operator is unlikely to expect it.

## The new scenes
| Scene | Seed | Commit and verdict |
| --- | --- | --- |
| Carts through two lossy failovers | 360495043 | 2efebb29 passed |
| Carts with `--accept-loss` | 829398602; 689548297 | 1f356100 finding 1; b6f715d0 passed |
| Carts archived after 3 s | 395709618 | 1f356100 finding 1; 83c0bf86 passed |
| Carts through power cuts to both cells | 772885551 | 2efebb29 findings 2 and 3; 83c0bf86 **finding 3** |
| A restart while the shard's standby is dead | 884783070 | 1d538f9f finding 2; 83c0bf86 passed |
| One shard failed over twice | 731401, 731405 | 1d538f9f passed |
| The order acts on a kill, a cut and a freeze | 1014821729 | 1f356100 finding 4, and 21 s for the cut, while starved; 1d538f9f passed, in about 9, 8 and 10 s |
| The same | 284098150 | d09df92c passed |
| The order holds back | 430060689 | df7ae3c5 passed |
| Shared tables, with tokens, a salvage and a restore | 216333862 | 2efebb29 passed |
| Scans while 54 ranges became 220, with a failover and a drain | 399656561 | 2efebb29 passed |

Four first guesses in the new scenes were wrong, and were corrected. Nobody else has checked those corrections yet.

- Canceling an expired cart answers `expired`, not `canceled`.
- A cell that is cut off from the directory reports through another cell, so the order shows no `still_renewing`. The scene now demands only that nothing is fenced.
- Failing over the second of three cells needs `--others-stopped`. The story in which the shard is still closed at that point (731400) was not played again.
- Placing a cart with no lines is invalid once `--accept-loss` has given up its hold.

## The earlier scenes
None was changed. The machine's load was between 100 and 370 on 32 cores, so only 21 of the 38 were played.

| Commit | Verdict | Scenes and seeds |
| --- | --- | --- |
| 028a579e | Passed | calm 386451504, backlog 827841430, new-table 498323603, power 75709107, power-failover 925447114 |
| 028a579e | Every answer was right, but calls outlived their timeouts while the recorder itself was starved. Not played again. | old-disks 207217310, minority 427586752, directory 998708368, races 933878581, backups 144591209, cell-chaos 384242698 |
| 1d538f9f | Passed, after failing checks of time while starved at 028a579e | failover 750004030, rebuild 982258014 |
| b6f715d0 | The same | chaos 591321724 |
| 2efebb29 | Passed | went-back 263779352 |
| a940e675 | Passed | damage 266309538, clocks 166844997 |
| df7ae3c5 | Passed | command-dies 270683055, adopt 846224768, lag-limit 248502659 |
| d09df92c | Passed | restored-pair 995599103 |
| | Not played | blackout, cut-link, former-members, full-and-cut, full-disks, full-drain, hung-leader, loans, metadata, no-witness, pauses, replaced, replaced-hung, slow-disk, stampede, task-disks, tasks |

## What is left
Play every scene on the final code, on a quiet machine. No scene covers `inventory check --repair`, the restore of an inventory, or export and import under faults.
