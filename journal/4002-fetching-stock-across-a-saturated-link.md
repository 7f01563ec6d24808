# Fetching stock across a saturated link

## The problem

With orders at three times the rate of a link of 2 Mbit/s, a cart that had to fetch units was usually refused ([3631](3631-reopening-a-shard-by-itself.md#a-stream-for-the-stock)). Its grant took over the 2 s that the stock may lag.

The first guess was that the stock needs a connection of its own. But the wait is in the link's queue, which every connection shares, and which the streams kept at up to a second. A grant crosses the link at least four times: the wake-up, the pull, its answer and the acknowledgment.

## The changes

Each row adds to those above it. The figures are from `TestStoryCartsFetchUnitsWhileOrdersAreFarBehind`, which places three carts for each seed.

| Change | Seeds with a refused cart |
| --- | --- |
| None | 5 of 5 |
| The stock's pulls overlap on a slow link. An acknowledgment used to wait for the pull before it. | 3 of 5 |
| A late pull still fetches a trickle of stock. It used to learn only that there was some. | 3 of 8 |
| In a fleet with an inventory, the other streams keep half as much in flight once the link is slow. | 10 of 40 |
| The stock's stream uses no watches below 128 ranges. All those ten seeds had watches, which cost a round trip. | 0 of 60 |

To poll the stock four times as often at rest gained nothing: 3 of 7 seeds failed with that and the first two changes.

The stories of a saturated link also passed with the smaller window forced on, at one seed each. The one with 60 nodes, and those that are left to a soak, were not run.

## What is left

- None of this has run on a real queue.
- A backup across the same link still keeps 0.75 s in flight, and now takes a larger share than a stream does.
- A stream of stock with 128 ranges or more has the extra round trip.
