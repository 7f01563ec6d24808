# Suspected losses in recovery

Independent readings of the records and of the design left some suspects. Two showed as stories, and have their own entries: [5505](bugs/5505-one-range-went-back-during-a-failover.md) and
[5506](bugs/5506-a-new-standby-showed-an-expired-key.md). These are the others.

| Suspect | Result |
| --- | --- |
| After a false vouch, a span that is given back to its later home drops its standby first ([2421](bugs/2421-a-span-that-is-given-back-to-a-freed-copy.md)). | Shown, and fixed: the copy is kept as the span's [fallback](bugs/5500-a-kept-standby-could-not-be-promoted.md). It stays until a `cell salvage --forget`, which compares it with the home. A first version kept it like a replaced standby, whose salvage then listed every row. `TestStoryATableKeepsItsWritesThoughAnOperatorOverrulesItsMoveFromAFreedCopy` checks that it is kept. |
| A forgotten standby that returns before its dead home is given up frees its copy. | True by reading, and not changed. `cell forget --accept-loss` is the order to give that copy up. To keep it would leave a salvage after every such return. |
| A stopping node tries to save its checkpoints for ever. | [5083](bugs/5083-a-node-that-must-stop-saves-all-that-it-holds.md) had shown and fixed it. |
| A failover withdraws an earlier `--others-stopped`. | True by reading, and [intended](3175-two-cells-store-an-adoption.md). The adoption only waits, and status names the command that opens it. |
| A majority that a trust gave up returns, and acknowledges writes. | Not run again. No rule can prevent it in a lone cell ([935](bugs/935-a-majority-that-was-given-up-serves-again.md)), and a fleet has the leases. |
| A task runs twice after both copies of its shard are restored beside a silent cell, or after a machine thaws. Keys expire early if most clocks of a cell jump. | Not run. They are among the [assumptions](../docs/promises/assumptions.md). |
| A task was once `succeeded` with no report, and one `no_lease` was never explained. | Not tried. Neither has a seed or a lead. |
| A Redis client that sends a counter again after a lost connection counts twice. | Not run. The protocol has no request ids. |
