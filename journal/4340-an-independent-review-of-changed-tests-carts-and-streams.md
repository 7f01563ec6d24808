# An independent review of changed tests, carts, the write path and streams

It covers the changes since 0c540c4f, mostly by reading.

## A shard that opens on the directory's word

[4001](4001-a-restarted-shard-with-no-standby.md) opens a restarted shard whose disks have its last reported write. A story restores disks from just before an order with `wait_remote`, and kills the standby.

- **Fixed: the shard stayed open after that standby had returned with the order.** The directory now marks the retired copy, and the keeper closes the shard until a repair. A row in the shard makes that happen once for each copy.
  A new loss epoch would need no row, but only a closed home can be adopted. `TestStoryAShardClosesOnceItsStandbyShowsThatItLostAnOrder` failed before the fix. No test covers a failover just after the closing, or what `status` prints.
- **Open, as review-4340: until then the shard sells those units again.** At 0c540c4f it stayed closed, so this is a bug, and is no longer listed as an assumption.

No rule can close that window and still open the shard by itself: the survivors see just what a power cut would leave. More frequent reports only narrow it.
To close it, the shard must stay `unconfirmed` until its standby returns or an operator says that no disk was put back. That is one more command after a double power cut, where the operator is already running a failover. We recommend that.

## Changed tests

| Change | Is it as strict? |
| --- | --- |
| `prepareLoneHome` trusts a leader that missed a move | Yes. P21 requires that trust, and it comes after the story's writes. |
| `TestStoryAFailoverIsCalledOffForAGapThatIsFoundMeanwhile` | Yes. It demands the same refusal. It and the story above pass at four seeds. |
| `TestStoryAShardThatRestartedWithoutItsStandbyReopensOnceThatIsBack` | **No.** Its old demand, that the shard stay closed, is what prevented review-4340. |
| The operator of `TestCartSeeds` | Yes. It repairs with a loss under the same condition, and any other repair must find no imbalance. |
| The checker of `inventorysim` | Yes. Only `TestRepairSeeds` can reach its exceptions for missing units. |
| The planted mistake about the horizon, the largest carts, a home that has gone back | Yes. Their checks are the same. |
| `TestWhatACartCosts` | A fetch may send one more command to the home, which is the read of [3961](3961-small-shares.md). The rest is stricter. |
| The two tests of scaling to zero | Yes. The update still comes while the count is zero. |
| `drill festival` | **No.** The six nodes were taken back, but in a small cell `lost-cell` now kills no storage node beforehand. A cell with two live domains takes no new standby. Jobs are then refused, which breaks no promise, so docs/limitations.md lists it. |
| The four corrections in [4300](4300-the-feed-and-tables-checked-from-outside.md) | Yes. But the scene of drops avoids the same limit, and a consumer whose cursor expired is not checked for a missing notice. |

`TestAPauseInAFlashSaleSendsNoUnitsIntoTransit` passes at its own seed, and fails at 4 of the first 12. Seeds 6 and 7 are slow. Seeds 4 and 10 refuse a cart as `unavailable`, with 19 and 176 units unsold, while the standbys are stopped.
None gave a false `sold_out`. `TestAFastSaleKeepsTheInvariantsThroughFaults` passes at 20 seeds.

## Where reading found no fault

- Fetching ahead and recalls deliver only totals that a standby has. An archive's round raises the horizon only to a real cart's date.
- A noted absence of a retry record ends with the next commit, and the filters have a spill's keys before its buffer is released. The client reuses a call only after its one attempt has been answered.
- Each part of a stream's delivery names the one before, so a range takes none out of order. A sample of the lag from a watch has the time of its own round's question.
- Merges are still off on real fleets.
