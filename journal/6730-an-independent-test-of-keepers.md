# An independent test of keepers

- Date: 2027-01-10. Status: current.
- Repeat: `checker/run /tmp/checks SCENE:SEED`, one scene at a time on five cores. A seed repeats the faults, but not the timing.

## The problem
Keepers had met four scenes of the outside checker. None had a second fault, a full log, old disks or a power cut, and none checked P30's second.

| Promise | Check | Scenes |
| --- | --- | --- |
| A write that waited survives one cell, and a whole failover drops none (P8, P30) | `dropped-safe`, `redis` | keeper-second-fault, -hasty, -replaced, -switch, -clocks, -power |
| It takes under a second while a standby or keeper is lost (P30) | `wait-served` | keeper-prompt |
| 99% of checkouts succeed in the worst 5 s, without a cell or a link | `cart-serves` | keeper-prompt |
| Under a standing order, carts and such writes work within 13 s | `wait-served`, `recovers` | keeper-order |
| No order or cancel is lost, and shards open by themselves (P26, P29) | `cart-*`, `recovers` | Those above on half the seeds, and keeper-cold-home |
| A full log or an old disk never passes for complete | `dropped-safe`, `reports` | keeper-full, -restored |
| A salvage lists what was dropped, and nothing kept (P8) | `salvage*` | All |
| Bad input gets a clear error, and changes nothing | 25 commands by hand | |

## What it found
30 runs ended, from 46fc7872 to just before the gate opened, and three were stopped. They took 105 minutes, with 2.3 million calls, 354 commands that made faults, and 70 failovers.
**None lost an order, or a write that had waited, except one that was adopted on old disks. Its salvage listed them.** None oversold.

| Finding | Scene | State |
| --- | --- | --- |
| **Checkout stalled for 17 s.** A keeper's disks had been full, so its cell was shunned for a minute. The fleet called itself settled, and then the standby was cut off. | keeper-prompt:1009 | Open, and listed. The shun should not hold while the standby is silent. |
| With no restore, a salvage was `uncertain`, and called six archived carts `maybe_deleted`. | keeper-hasty:2000 | Fixed by others. Four later runs of that scene did not show it. |
| When a keeper goes back in mid failover, status and the command say that the new home did. The record still says `whole`. | keeper-restored:1001 | dac5fac5 is meant to fix it, and has not been played. |
| After a power cut, shards that had lost nothing needed a repair. | keeper-power:1000 | Known at 46fc7872, and fixed in faf39dfd. |
| A backfill of 13 MB took 75 s on crowded cores. | keeper-full:1000 | Not explained. |

Alone on its cores, with 80 ms between regions and a cell lost, a write that waited took 130 to 145 ms at the median, and 658 ms at most. Every deep cart was placed, also with one link cut.
The first runs of keeper-prompt:1004 and keeper-order:1008 missed the second: by 69 ms, and with timeouts. Each shared five cores with two other fleets for part of its run, and passed alone. The recorder had hardly waited, so **its measure of starvation misses crowded nodes.**

## Where the checker was wrong
| Alarm | Cause | Change |
| --- | --- | --- |
| `feed-phantom` | It knew no vouchers, and a scene made a cart off the record. | It knows each voucher that may have been written. The scene stores no cart. |
| `salvage-extra` | One salvage followed several failovers. | It goes by the first one's cut-off. |
| `dropped-hole` | `--partial` had left that span behind. | Such a span is no part of the cut. |
| `unreadable`, and then `redis` | A standby went back in mid failover, which needs `cell adopt`. | The scene follows the advice. Only then may writes that waited go, and a salvage must list them. |

Nobody else has checked these changes. A scene with only the full disks and the cut did not show the stall, since that cell got new logs at once. So keeper-prompt is left as it failed.

## Tests that had been eased
- The drill's `keeper-dies` let a closed shard pass, and repaired it. Since faf39dfd it demands that all open, as P29 does.
- `receipts_test.go` excused any basket with a ttl, and one that had been used again. It now excuses only a key that had expired, or had become a listed order, when its span was given up. That also covers a hold, which it had wrongly demanded.

## The older scenes, on new seeds
chaos, move-backlog and restore-adopt-hasty passed at 46fc7872. cell-chaos was unsure beside another scene, and passed alone on another seed at 3f03e746.
carts-failover, durable-failover, restore-standby and races passed. carts-power was unsure on `timeout`, and was not played again.

## What remains
- The shun now ends once the standby is silent, which leaves a stall of some seconds. So keeper-prompt can break if its full disks are followed by another fault.
- Play every scene again with the gate open. Some 60 have not run since [6400](6400-the-outside-checker-joins-the-project.md).
- No scene has nine cells, a keeper that never returns, a large log, or an inventory that is adopted. One run by hand showed that a shard's home on old disks stays closed.
