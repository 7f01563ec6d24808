# A busy cell that grows scatters its ranges (stress-17)

**Found by** an independent stress test. Three overloaded nodes were joined by three more, and ended with 12 to 17 ranges in 4 or 5 copysets. A fresh cell of six has 6 in 2, and stored a fifth more orders.

**Cause.** Each domain evened itself out alone, and each new node took whichever range could move. So ranges passed through, or stayed in, copysets of their own. Each was split there to give its three voters a share, and ranges never merge.
[6860](../6860-leaders-go-by-all-their-work.md) has two attempts that failed.

**Fix.** In a busy cell whose copysets are disjoint, the nodes that hold nothing of a table are dealt into whole copysets (`placement/regroup.go`). The fullest copyset gives the emptiest a whole range, or first cuts off the piece that it has too much.
The range still moves one voter at a time, and nothing of the table is split for load meanwhile. One order with three new voters would have been simpler, but a new controller cannot resume it, and the leader would send three copies at once.

| In the controller's model | Ranges, copysets before | Now | Fresh |
| --- | --- | --- | --- |
| 3 nodes to 6, at once | 15, 7 | 6, 2 | 6, 2 |
| 3 to 6, 20 s apart | Not run | 6, 2 | 6, 2 |
| 3 to 9 | Not run | 9, 3 | 9, 3 |
| 6 to 9 | Not run | 12, 3 | 9, 3 |
| 9 to 30 | Not run | 32, 10 | 30, 10 |

**Test.** `TestABusyCellThatGrowsEndsInTheLayoutOfAFreshOne` and `TestABusyCellUsesNewNodesThatMakeNoWholeCopyset`. The capacity of real nodes was not measured again.

**Cost, and what remains.** New nodes that make no whole copyset wait 30 s for others before a busy cell uses them. After that, or if the controller changes or a repair intervenes, balancing goes on as before, and may scatter the ranges.
