# The work that is set aside

> **Superseded** by [6100](6100-one-product-again.md), which brought that work back.

Three submissions after 8ccf7e51 never landed: 0c540c4f, 133c789d and 00f13c67. They add carts, a change feed, rolling upgrades, images and a faster write path. Their commits were lost, and only the last tree was recovered.

That tree is commit 3d686ac4, with its journal from 3220 to 4520. Commit 413acc76 returns to the tree of 8ccf7e51, so reverting it brings the work back. The festival's last write-up, 9fef6ba4, was on a branch whose commits were lost too.

## Before it returns

- `TestALoadedFleetIsUpgradedNodeByNode` failed in CI. After every node had restarted, a failover was refused with `lag_unknown` for five minutes. `ExampleClient_NewRequestID` failed in the same run.
- review-4451: a standby that is placed beside a dead domain has two voters, so one lost disk stops it, and a drain can make it the home.
- Folder format 8 and node protocol 13 now mean what the fixes since have made them. That work needs numbers of its own.

## Its fixes for bugs of 8ccf7e51

| Fix | Here |
| --- | --- |
| A lost write, an expired key that came back, and an older copy revived (its 3220) | Fixed, each with a test |
| The race in Pebble's size estimates (its 4520) | Ported |
| A snapshot that was kept too long (its 4410), and three causes of stream lag (its 4450) | Not ported. The first is in its copying of a range in pieces, which this code lacks. The others are about the speed of its rebuilt streams. |
| No standby while a domain is dead | Not ported, because it caused review-4451. The bug is records-7. |

We searched its journal for other fixes by keyword, and did not read its 69,000 new lines.
