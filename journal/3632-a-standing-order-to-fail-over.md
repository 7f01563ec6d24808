# A standing order to fail over

> **Superseded in part.** [6770](6770-the-standing-order-at-the-peak.md) changed when the order holds back.

## The problem

A dead cell's keys took no writes until a person acted. Loss must stay an operator's choice, so the operator makes that choice in advance, with a limit and an expiry.

## Decisions

| Question | Chosen | The other way |
| --- | --- | --- |
| Where is the order stored? | In the directory's ledger. The last check, the record of who and how much, and the fence are one write, so no fence can follow `--off`. | A record of its own needs two writes, and a leader can die between them. |
| When does a silence begin? | When the next report is due, a second after the last. | From the last report, a pause of 4 s looks like a silence of up to 5 s. The second costs little, since the lease lasts 8.8 s anyway. |
| Who must have heard nothing? | The directory, and every cell that renews the home's leases. | A cell whose metadata range is down reports to nobody, and serves on leases from its standbys. |
| What prevents flapping? | An order fences a cell once, and is bound to the first region in which it acts. | A cooldown still allows a slow cycle, and needs a setting. The price is that the order must be given again after a failback, or after a failover that was called off. |
| What does a new era do? | It suspends the order. | Old disks may hold an order that was withdrawn, or lack what it has done. |
| What is "no room"? | The forecast in `status` says `no` for requests or for disks. | `unproven` is usual, because capacity is estimated low. Queued tasks are no reason: they do not run without the failover either. |
| When is the forecast fetched? | Every 4 s while an order stands. | A status takes 2 s or more while a cell is silent, which would come out of the 12 s. |
| A table with `--no-standby`? | Its spans are left behind. | One such table would keep all the others down. |

## Tests

The simulation has a story for each thing that the order must not do. Fourteen planted bugs each remove one check of the order, of [the shorter wait](3633-a-failover-does-not-wait-twice.md), or of [the reopening](3631-reopening-a-shard-by-itself.md). CI plants them all in one build, and `CELLSTONE_SOAK=1` one by one.
No random seed gives an order yet, and the simulation has no load, so there a story says which cell is overloaded.
