# A restore had orders without their customers' keys (oper-82)

**Found by** an independent test of the operator's tools. A moment from during a shard's replay was restored with 466 orders, whose customers' counters came to 66.

**Cause.** A replay left out every write that a later one in its page replaced, and cut its commands anywhere. That is safe while the shard is closed, but a backup can be taken then. The restore's repair mends units, and cannot mend a shop's own keys.

| Fix | Trouble |
| --- | --- |
| Refuse a moment whose row `replaying` is torn | A replay can stay torn for as long as the old cell is down. No backup of that time could then be restored. |
| Take the cut again | The same, and the command never sees the rows that nodes upload. |
| **Never part an order from its keys** | Chosen. |

A replay now writes every change of a customer's key, and ends no command between a cart and those. If a page ends there, it takes the rest from the next page first.
The mark says how its page was divided, so a replay that a70e083e began is resumed as it was.

**Cost.** Up to nine more writes for each replayed order of a customer who has a later one in that page. A page that is torn at a cart is not fetched in parallel. It needs protocol 15.

**Test.** `TestAReplayNeverHasAnOrderWithoutItsCustomersKeys`. Three in four seeds of the inventory's searches replay in this way.
