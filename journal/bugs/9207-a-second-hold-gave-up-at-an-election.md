# A second hold gave up at an election (client-84)

**Found by** an independent test of the clients. [The fix of api-7](8703-doubt-was-turned-into-a-certain-answer.md) caused it. With two gateways in turn, dozens of holds ended as `unknown` at each pause of a leader, although nobody else had changed their carts.

**Cause.** A hold wrote on a guess of the cart's row. If that got no answer, and the guess was wrong, the real row looked like a change since.

| Fix | Trouble |
| --- | --- |
| Give the write a request id | Every hold would store a retry record, and [a driver must not retry](../3150-a-whole-cart-in-one-cell.md) in any case. |
| Compare the row's version with the time of sending | That is two clocks, and one shopper's holds can be a millisecond apart. |
| Count a cart's holds in its row | Earlier clients cannot read a new field, and a guess can be several holds old. |
| **Guess only that a new cart is absent** | Chosen. |

A hold now reads first, unless its id is under a second old and this process has not held it. A gateway always reads first, since its callers go from one to another.

**Cost.** One read in the shard's own cell for each such hold. A Go program's first hold of a new id, and every order, cost what they did. Two Go programs that hold one cart in its first second can still get `unknown`, which is true.

**Test.** `TestAHoldOutlastsAnElectionThoughAnotherProcessHeldItsCartLast`.
