# The change feed, altered and dropped tables, and services, checked from outside

2027-01-08. Status: done. One permanent outage was found and fixed. One promise was weakened, and DNS has an open fault.

An independent review recorded what clients sent and got back while real processes failed under load, and checked the record against the promises.
It wrote 11 new scenes from the user documents, with the default layout of ranges, and read code only after it had seen something wrong.
No acknowledged write was lost beyond what a failover or an adoption stated, and no feed had a silent gap. Each of the 80 checks noticed a fault that was planted in a record.

## What it found
1. **Clients never found a table that was dropped and created again (fixed in 58f534da).** In a cell that stood alone, with one node paused, all four clients got `no_quorum` for the remaining 47 s. The same seed passes at e0c2434d, but a seed does not fix the timing.
2. **A dropped table acknowledged a write (fixed in 58f534da).** The write began 3 ms after `table drop` had returned.
3. **A standby that is cut off serves a dropped table's rows beside the new table of that name.** docs/applications/tables.md promised otherwise. It now states this exception (de14b0be), because a standby has no lease.
   That is a weaker promise, and no fix. The scene keeps its check, and fails. In the run that recorded their lag, all five such remote reads stated one that reached back before the new table.
4. **Open: DNS can be seconds out of date while every cell answers.** If a lookup takes over 300 ms, a node gives the answer to the previous query, which may be 30 s old.
   With a round trip of 600 ms, it left out a task that had run for 6 s, and listed one that had ended 3 s before. docs/jobs/discovery.md says "usually at most half a second". The scene fails.

## The 48 earlier scenes
None was changed. At 9b1bafee they made 7.2 million calls through 310 faults, 30 failovers and 5 restores. The machine's load was from 60 to 280 on 32 cores.

| Verdict | Scenes and seeds |
| --- | --- |
| 36 passed | adopt 217421941, backlog 36570639, backups 269429700, blackout 316320678, calm 460684335, carts-archive 449882120, carts-cold 655485423, carts-loss 628955955, carts-power 483261573, carts-twice 185542448, carts 572392625, command-dies 395364704, damage 592144810, directory 857855976, failover 945354091, former-members 423943320, full-and-cut 867980440, full-disks 672576563, full-drain 730680235, hung-leader 144694153, lag-limit 194415925, loans 888957576, metadata 329667238, new-table 674697125, no-witness 680576227, old-disks 597274537, order-holds 732354303, pauses 879397580, power-failover 622554686, races 28623348, rebuild 794555899, replaced-hung 1037721608, slow-disk 280133400, task-disks 553539977, tasks 99050721, went-back 254280293 |
| 12 had only right answers, but calls outlived their timeouts by 2 to 5 s while the machine was starved | cell-chaos 624313196, chaos 395864806, clocks 360816806, cut-link 535510334, minority 916604353, order 256699800, power 860323255, replaced 1062801980, restored-pair 548327799, scans 870093546, shared-tables 831231697, stampede 759703713 |

The recorder's own waits for a core explain all but 1 s of each delay, and all but 2.2 s in shared-tables. That scene and replaced then passed at e0c2434d.
cell-chaos was played again, and was starved again. The other nine have no second verdict.

## The new scenes
There were 17 whole runs, with 1.4 million calls. Consumers got over 10 million changes, of which notices covered over 76,000.

| Scene | Seed | Commit and verdict |
| --- | --- | --- |
| A feed through kills, two lossy failovers and a drain | 1064827573 | 9b1bafee passed |
| The same, in a shared table | 38678002 | 1ab31a02 right but starved; e0c2434d passed |
| A feed through power cuts; an adoption; an inventory's failover | 722066369; 556411978; 353130219 | 9b1bafee passed |
| A feed through splits and an interrupted drain | 485237729 | 9b1bafee did not settle in 150 s beside two other fleets on four cores, and was stopped unchecked; e0c2434d passed |
| A feed that keeps 20 s; the same, turned off and on | 35876; 56591 | 1ab31a02 passed |
| `--wait-remote`, homes and regions are altered around failovers | 482730627 | 9b1bafee passed |
| Replicas are altered and a table is dropped, under power cuts | 113726538 | 9b1bafee findings 1 and 2; e0c2434d passed |
| Drops with stale clients and a returning cell | 633432111; 709493388 | 9b1bafee and 1ab31a02 **finding 3** |
| A restore beside live data, with own spans; shared spans | 439451999; 815909749 | 9b1bafee passed; 1ab31a02 passed |
| Secrets, a scaled count, rollbacks and DNS | 564714250 | 9b1bafee **finding 4**; the rest held |

Four first guesses in these scenes were wrong. Nobody else has checked the corrections yet. After the first three, the same records were checked again, and the table gives those verdicts.

- A transaction gives one change for a key, so a put and a delete in one transaction give only the delete.
- An adoption may undo a write that waited for the standby, as the earlier checks allow. A notice must still cover it.
- A consumer that was told `cursor_too_old` need not end with a whole copy.
- A cell with one of its three domains dead cannot place a new table, and `table create` exits 4, as documented. The scene of drops now has four domains, and the same demands.

## The corrections in [3700](3700-carts-and-tables-checked-from-outside.md)
The files of the first 38 scenes are unchanged. Their checks gained exceptions only for adoptions, restored cells and the standing order.

| Correction | Is it as strict? |
| --- | --- |
| Canceling an expired cart answers `expired` | Yes for units and orders, since the hold must have run out. It also still accepts `canceled`, and docs/applications/carts.md names neither answer. |
| The order need not show `still_renewing` | Yes for safety: any failover or stall still fails the scene. But the check of that reason was removed with no replacement, so no scene covers it. |
| The second failover has `--others-stopped` | Yes. The documents require it, and the cells are dead. The story that had not been played again (731400) passes at 1ab31a02. |
| Placing a cart with no lines may be invalid | Yes. It is excused only after `--accept-loss` may have given up that cart's hold. |

## What is left
Play all 59 scenes on the final code, on a quiet machine. The whole run preceded later changes to placement, the log and the streams.
No scene covers a feed on a full disk, backups in a bucket, images, rolling upgrades, or the space that a drop frees.
