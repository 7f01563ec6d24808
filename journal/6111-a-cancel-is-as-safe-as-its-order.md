# A cancel is as safe as its order, and a replay writes each cart once

- Date: 2027-01-10. Status: current.
- Repeat: `go test ./internal/lab/inventorysim -run 'AsSafeAs|AReplayGives'`

An independent test found three faults, which kept inventories closed. The third, a shard that reopened from restored disks, went with the merge: a salvage now knows that its cell went back.

## A refunded order came back
An order was placed with `wait_remote`, and canceled while its cell was cut off. After a failover and `--accept-loss` it was `placed` again.

| Option | |
| --- | --- |
| `Cancel` takes `wait_remote` | Added too, but not enough: the default would stay unsafe, and whoever refunds seldom knows how the order was placed. |
| Every cancel of an order waits | No format changes. But checkout cancels after an unknown outcome, and that would fail for as long as a standby is dead, even in a shop that never waits. |
| A row beside each order that waited | The archive would need twice the deletes. |
| **A flag in the order's row** | Chosen. The cancel of such an order waits, and so does a repeat of it. |

An archived order has waited for its standby too, so its cancel waits. A repeat with `wait_remote` of an order that was first placed without it cannot set the flag, since the feed would show `placed` twice.
It seals the order, which the feed leaves out, and which has the same effect on a cancel.

The price is that those cancels are `unknown` or `unavailable` while the standby is out of reach.

## A replay repeated orders in the feed
Each attempt to reopen a shard wrote all the dropped rows again. The first story written for this passed even without the fix, because an attempt whose last step merely timed out has stored `settled`, and is not repeated.
It takes a last step that is *refused*, or a batch whose answer is lost. Which of those the test had met is not known.

The row `replaying` now has the last key written, and each batch moves it on under a condition. That also stops two callers from both writing a batch, and lets a long replay go on where it stopped.
To read each row first and skip the equal ones would have doubled the commands, and left that race.

Reading the code showed the opposite fault too. If an order and its seal were both dropped, only the seal was replayed, and the feed never had the order. Such a seal now gives way.

## What remains
- An order that did not wait, and has not been archived, is usually on the standby all the same. Its cancel can be dropped by a failover whose loss is accepted. A caller who minds gives the cancel `wait_remote`, which Redis commands cannot.
- A read can show a cancel that its standby does not yet have.
