# Carts under every fault

## The problem

The inventory protocol had been tested over a model of spans, and in a few stories. No random run had real ranges, streams and salvages under it.

## What `TestCartSeeds` found

**A shard stayed closed for good in 9 of about 40 seeds.** A cell that restarts while its standby is failed over is adopted unasked, and every adoption counted as a loss that needs a repair.

| Option | |
| --- | --- |
| Such an adoption is no loss | The shard sells at once. But if its disks are old, it sells units twice. |
| Leave it to `inventory check --repair` | That needs a person, and stops all sales, though nothing was lost. |
| **Reopen once the old standby is found not to be ahead** | The directory already proves that before it frees the copy. It now also records it. The shard stays closed until that cell is back. |

An independent check found a wrong answer that these seeds had missed. A read of an archived order did not say that its shard was closed, though the failover had dropped its cancel.

## Three failures were the test's own

- It waited for the fleet to settle before it accepted a loss. But a new cell may wait until a destroyed one is forgotten, which needs that acceptance.
- Seed 11 counted three units too few. A second read showed why: a write with no answer had arrived 11 s late, between its cart's read and the count. The test now cancels carts in doubt first, as the guide says.
- Its driver did not repeat a command that was refused for load, as the client does.

## Planted bugs

| Bug | Result |
| --- | --- |
| A shard reopens while its old cell is away | `TestCartSeeds` catches it at seed 5. |
| A count takes an unreachable shard for empty | **Not caught** in about 38 seeds, so it is not planted. The bound on `sold_out` is loose while many carts are in doubt. The model catches it. |
| Three wrong late cancels | The model catches all three, and finds no violation in 350,000 states of the right one. |
| One of those, which does not check the cart's row, in the real protocol | **Not caught** in 2,000 seeds of `inventorysim`, so it is not planted there. |
