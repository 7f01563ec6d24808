# A new reader follows the tour

An independent review used a fresh clone of 133c789d on two cores, with only the README and the manual.

The demo passed in 63 s, including its build with a shared cache. The commands under "From other languages" worked.

**The tour failed as it was written.** It killed a rack and then created an inventory, but a cell with one of its three domains dead places no new range.

| Command | Result |
| --- | --- |
| `inventory create default` | Exit 4 after 60 s, `not_started`: "east-1 is making its part of table default:items" |
| `stock add mug --by 600` | Exit 4 after 11 s, `unknown` |
| `cart place`, with east-1 dead | Exit 3 after 10 s, `unavailable` |
| `cell failover east-1 --max-loss 30s` | Exit 3, `no_standby`, for a span of `default:archive` |

The tour now creates the inventory before it kills the rack, and docs/operations/inventories.md states the limit. The review did not run the new order.
No test runs the README's tour. Two faults remain in the product: the error does not name the dead domain, and an inventory that is half made makes a failover of that cell need `--partial`.

Reading the manual and the commands' help found three more obstacles, which are corrected:

- To replace the directory or a lost admin token, the manual said to run `cellstone init` again. Its default folder is not the one that `fleet prepare` writes, so the bare command would make another authority.
- The recovery page's index lacked `shard_closed`, which follows a failover in a fleet with an inventory.
- Three links about a restarted directory led to the section before the one that explains it.

`fleet prepare` wrote the files for 19 nodes. These were not tried: `fleet up` with TLS, `scripts/test`, the guide to modelling a shop, and the procedures of the recovery page.

The tour was then run once in its new order, and every command succeeded. No test runs it.
