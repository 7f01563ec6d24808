# A lost cell at the peak

## The question, written before any machine was borrowed
At 150,000 durable carts a second, the live cells placed about half of their carts after another cell was failed over ([6760](6760-the-festival-at-full-rate.md)).
[6830](6830-checkout-after-a-failover.md) blames the lag of the one stream that is left. One machine of 32 cores was full at 39,000 carts a second, and did not show the fault.

So: does the fault remain since [6860](6860-leaders-go-by-all-their-work.md) and [6831](6831-leaders-that-kept-moving.md), does a keeper beside the standby cure it, and what gives way next on the way to 300,000?
It showed on six machines of 8 cores for each cell, with nine for the callers. We take the same, and more only for the higher rates.

## The method
Each machine was a virtual one with 8 cores. A server ran three nodes with `--memory=6GiB --keeper-log-size=2GiB` and TLS, and three in each region also ran a node of the directory. The regions were 80 ms apart.
`scripts/festival` made a new fleet for each run. The standing order was `--failover-after 5s --max-loss 30s`. Each caller's machine ran one copy of this, inside its region:

```sh
cellstone bench checkout --carts --deep-stock --holds 0.2 --run NAME --copy I --copies N --rate R --duration 46s
```

At 12 s the west's servers were cut off and lost their power, and they never came back. Its callers went on, so each live cell then took half as many new carts again.
**Every figure is from one run, and the machines were noisy.** On the small clusters, hosts withheld up to 58% of a machine's time, and about 15 to 20% on average. On the large one, two or three machines lost half, and the rest little.

## Six machines a cell, 12 shards each
| Code | Carts/s | East and north placed, of their held carts | Of all | In the worst 5 s | The west's held carts worked after |
| --- | --- | --- | --- | --- | --- |
| As it was, with two copies on each caller | 150,000 | 78%, 69% | 58%, 58% | 44%, 36% | Not measured |
| As it was | 100,000 | 81.6%, 91.8% | 70%, 83% | 25%, 53% | 11.4 s |
| With a keeper beside the standby | 100,000 | **98.5%, 98.7%** | 91%, 94% | 71%, 81% | 11.5 s |
| That, and changes 2 to 4 below, on another cluster | 100,000 | **99.7%, 99.6%** | 96%, 92% | 87%, 73% | 18.5 s |

The books of these runs were not read back. At 150,000 a fifth of the carts failed before the cut, so that rate was beyond these machines.

- **6830's guess was right.** Without the keeper, the stream's lag passed the deadline of 3 s, and 373,000 of the live cells' carts ended as `unknown`. With it, the lag reached 14 s, and 85,000 did.
  The callers then fell behind too, by up to 15 s, which made the run without it worse.
- **The 18.5 s came from a change of the directory's leader.** A slow sync made that node sick 2 s after the cut. Its successor could not know when the west had last renewed its leases, and so fenced it 9.6 s after it began. We left that as it is.

## What changed
| | Change | What showed the need | Its own effect |
| --- | --- | --- | --- |
| 1 | A keeper goes beside the standby once a failover has taken the only third cell. The switch is gone. | The table above | Held carts that failed: 13% to 1.4% |
| 2 | Every shard's replica has the same weight. | The test for a sharded table named the table of items, and not that of carts. So shards weighed by their widths, which are random. One narrow shard was moved 11 times. | A node had 1 to 7 replicas of shards, and now has 4. Replicas moved during the sale: 19 to none. |
| 3 | A range that was handed over for load stays for 30 s. A leader keeps the ranges that make up the last tenth of its load. A node that refuses clients is handed nothing. | Some ranges of keepers changed leader ten times in 40 s. Most hand-overs were of ranges with almost no load. | Hand-overs ordered during the sale: 469 to 129. Starts of keepers: 283 to 148. |
| 4 | A new cart avoids the shards in which its client has clearly more calls under way than in most. | A few leaders refused thousands of calls a second while the machines were half idle. | Not measured alone. With 2 and 3, held carts that failed: 1.4% to 0.4%. |
| 5 | A durable order needs no read first, if the same client has just made its id. | The nodes answered almost as many reads as writes. The read only spared a second wait to a cart that another process had held within a second. | One command in place of two, by the code. Not measured alone. |

Change 4 goes by the median, because a shard that fails at once has the fewest calls. It applies after the rule for shards that wait for units, or it would steer carts away from the last shard that has a flash item.

## Fifteen machines a cell, 30 shards each
These runs had all five changes, and lasted 40 s.

| Carts/s | Callers | East and north placed, of their held carts | Of all | In the worst 5 s | The west's callers placed | Its held carts worked after | The books |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **210,000** | 15 | **99.99%, 99.98%** | 96.2%, 95.8% | 93%, 90% | 93% | **11.8 s** | **All 7,981,642 orders were there, and every item balanced** |
| 300,000 | 18 | 97.8%, 98.5% | 72%, 82% | 59%, 64% | 82% | 12.3 s | Not read |

**So the targets hold at 210,000, and 300,000 misses by 0.9 points.** The west's machines were destroyed before the books were read, and `inventory check` passed too.
At 300,000, one caller's host withheld over half its time, and it ran a minute late. Its carts are in the figures. Six of the other eleven in the live cells placed over 99% of their held carts. That machine and two others were left out of the run at 210,000.
The nodes used about 90 cores in the two live cells at the end of both runs.

## What gives way now
- **Fetches.** With 90 shards, the benchmark's smaller items have only a few units in each. A fifth of the carts needed a fetch from the first second, against 2% with 36 shards.
  From the cut to the failover, 7% of new carts failed at 210,000, when no node was refusing calls. We take those for carts that needed units from the west. Held carts need none.
- **The time after the failover.** At 210,000 the live nodes went from 68 cores to 90, and refused 85,000 calls a second. The inherited spans, the new keepers and the backfills all begin then, and we did not tell them apart.
  The busiest loops were over 90% busy, on machines that were 50 to 77% busy. A leader's load counts only what it serves, and takes no account of a slow machine.
- **The stream** between the live cells lagged by up to 4 s until the sale ended. That adds to what a second failover would lose of plain writes.
- **Callers.** One that falls behind needs more CPU for each cart, and does not recover.

## Failures on the way
- One reading of the books never ended, because the west's callers made new clients that knew only dead nodes. The benchmark now gives them the other cells too.
- We first suspected that all keepers share one range. There is one for each copyset.
- Status called keys out of reach in the live cells after each failover. The ranges of new standbys have no majority for a moment, and that was taken for a home's. It now asks whose copy they are in.
