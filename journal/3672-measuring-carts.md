# Measuring carts

[Performance](4350-earlier-measurements.md#carts) has the figures against their targets. Each is one short run.

## Two changes

**A shared fetch is delivered once.** Every waiter used to deliver the same units, and read its share again. For 800 carts that want 500 units, the shards' commands fell from 12,937 to 7,031.

**A fetch from a dead cell is refused at once.** The client probes a home that is slow, and a refusal for lag ends the call. A short timeout for every grant would have been simpler, but would abandon units in transit whenever a standby is slow.

With one cell of nine dead, and both changes:

| | Before | After |
| --- | --- | --- |
| Median time of a cart that fails | 3,000 ms | 151 ms |
| Carts with an unknown outcome, of 20,000 | 49 | 2 |
| p99 with a fetch | 2,175 ms | 669 ms |
| Placed | 83.0% | 83.3% |
| The servers' CPU | 104 s | 90 s |

## The misses

| Miss | What is known |
| --- | --- |
| 42% local, and 83% placed with a cell dead | Only 42% of these carts have nothing but deep stock, and a short run leaves almost no tail item in a shard. The design simulated 1.2 million carts, and these runs have 20,000 at most. |
| A held cart's p99 is 26 ms | It is a read and then a write. |
| A fetch's p99 is 964 ms | The median is 163 ms. Recalls are the suspect: a top-up moves a tail item's units to a shard that may never want them. That was not traced. |
| A stall of 1.7 s | The cell died in the first moments of the sale, and its callers had only its addresses. In the drill a new client with all addresses took 0.4 s. That was not traced. |
| 1,122 µs a cart, against 822 for four writes | Both include all that 36 processes do when idle. The carts' also includes top-ups and the 1.5% that fetch. |
| The flash sale | Both versions were stopped after 70 s, with 8,000 callers in one process. The output does not show whether they were selling or reading back. |
