# Carts at the peak: expiry, replay and priority

- Date: 2027-01-10. Status: current.
- Method: real processes and their load on four cores of a host that was several times oversubscribed. Counts mean more than times. Each figure is one run unless it says otherwise.

## Expiry

Each hold took a read and a write, 128 at a time. Now one command reads 28 holds, one expires them with their units summed, and the next page of 1,000 is scanned meanwhile.
After 35 s of 8,000 abandoned holds a second, a hold outlived its time by **13.8 s before, and 0.5 and 1.0 s in two runs now**.

## Replay

The keeper fetched all the dropped writes into memory, 128 KiB of orders for each round trip, and only then wrote them.

| Option | |
| --- | --- |
| Copy the old shard's changed rows in order of key | It reads the whole shard to find them, and shows no deletes. |
| Stage the writes in the new shard, and then sort them | It writes everything twice. |
| **Write each page as it comes, in the log's order** | Chosen. Memory is two pages, and the row `replaying` holds the place. |

The old rule wrote nothing until it had everything, so an old cell that died meanwhile left a loss that could be accepted. That still holds between pages that end with an entry, since the shard then has a longer prefix.
The feed now gets a cart's dropped changes in order, where it got only the last. That also removed the special case for seals.

| 25,000 dropped orders of 16 KiB, 20 ms apart | Reopened after | The fullest node, with `--memory=256MiB` |
| --- | --- | --- |
| Before, in an earlier test on a quieter host | 137 s | 535 MiB |
| Pages of 1 MB in JSON, fetched while the last is written | 37 s | 226 MiB |
| Pages of 2 MB in binary, and commands of 1 MB | 25 s; 19 s | 224 MiB; 228 MiB |

The times include the old cell's restart, and a compiler shared the cores during the run of 25 s. The aim was ten times as fast, and this is at best seven.

## Priority

A command that finishes a cart is flagged. It has seven of eight turns in its range's queue, and queues of its own in the client, whose throttle would otherwise refuse it with the new carts.
A `Place` from another process cannot know that the cart is held. To give every such read priority would let a flood of new carts in, so only an id that is over a second old gets it.

| Three runs each, offered 25,000 to 30,000 holds a second | Holds left standing | Orders a second |
| --- | --- | --- |
| Before | 28,065; 53,108; 59,354 | 22,900; 8,000; 11,200 |
| Now | 735; 9,526; 2,417 | 11,500; 15,000; 11,600 |

The rates vary with the host, and show neither a gain nor a loss.

## What remains

- A replay's commands follow one another, because each checks the last one's mark. It was not profiled, nor timed with small carts.
- Refusals outside a range's queue, for a node's memory or at a gateway, do not know the flag. We did not trace the orders that were still refused.
