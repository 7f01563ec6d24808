# The batch window and the hot item

- Date: 2027-01-01. Status: current. It answers the question that [660](660-stalls-and-the-hot-item-on-separate-machines.md) left open.
- Commits: "admission: try a batch window that is fixed at its largest size" is the loser, and the commit after it restores the winner.
- Repeat: these commands, at each of the two commits. For the measurements, one build chose its window by an environment variable, and logged its batches.

```sh
journal/690-measure.sh 150000
cellstone drill blocking-overload --cores 3 --capacity 55000 --duration 4s --light-record
go test ./internal/replication/admission
# Against three nodes on separate machines, from four others:
cellstone bench checkout --mode blocking --items 2000 --hot --rate 37500 --flash-stock 1200000 --duration 10s --run NAME --copy N --copies 4 --out FILE
```

## The problem
One item should take 150,000 decrements a second with as many reads. Entry 660 missed that, and one of its runs completed three times as much
with a fixed batch window. We hoped to delete the adaptive window, which shrinks a node's batches from 2,048 requests to 64 while they are late.

## How others solve it
etcd and TiKV bound a Raft batch by fixed sizes, and have no latency target under overload. CockroachDB keeps fixed batches too, and adapts the work
that it admits before them. Our window is that admission limit: a range has at most three batches undecided, so the rest waits in a queue, where it can be refused ([270](270-admission.md)).

## On a quiet machine
All figures are *measured*, three runs each, taking turns.

| | Adaptive | Fixed at 2,048 |
| --- | --- | --- |
| **Nodes on 12 cores, and 150,000 decrements/s offered** | | |
| Completed by one of three clients, of its 50,000 | 24,674; 37,673; 42,459 | 35,243; 42,571; 39,135 |
| Other keys' p99, ms | 100; 66; 76 | 153; 159; 85 |
| **The drill: nodes on 3 cores, and 165,000 offered** | | |
| Completed, as a share of 55,000 | 82%; 136%; 150% | 152%; 183%; 165% |
| Other keys: served | 92.5%; 96.5%; 94.5% | 93.6%; 93.1%; 92.2% |
| Other keys' p99, ms | 205; 156; 148 | 188; 213; 557 |
| Ordinary checkout at 22,000 writes/s, before each of the drill's two surges: p99, ms | 6.7 to 17.4 | 7.2 to 11.8 |

The package's own tests model a node that serves 20,000 requests a second. Six of them fail with the fixed window. A modest range beside a greedy one then has a p99 of
82 ms, where the test allows 40. The neighbors of a hot item have 1,070 of their 10,000 requests refused, where it allows 1%.
At the start of an overload, requests are served after 400 ms, where it allows 160.

## On separate machines
Three nodes had 6 cores each, and four blocking clients had 8 each. A fifth client sent 3,000 writes a second to other keys. The machines were virtual, with a round trip of 2 ms, and their speed varies.
The load also writes an order for every three decrements. Each figure is *measured* in one run of 8 or 10 s. In every run with a figure for the item, all orders were read back and the stock balanced.

The second set of machines had the changes of [691](bugs/691-room-in-a-bloom-filter.md) and [692](692-why-an-overloaded-client-collapsed.md). It was slower: with no hot item, the other keys' p99 was 20.5 ms, against 8.9 ms on the first.

| Decrements/s offered | Machines | Adaptive: completed | Other keys' p99, ms | Fixed: completed | Other keys' p99, ms |
| --- | --- | --- | --- | --- | --- |
| 150,000, and the leader is killed | First | 104,388 | 106 | 129,478 | 76 |
| The same | Second | 97,393; 101,436 | 91; 463 | 112,984 | 168 |
| 100,000, the leader is killed, and the item sells out | Second | 98,847 | 123 | Not run | |
| 450,000 | First | 92,577 | 80 | 120,857 | 87 |
| 360,000 | Second | 88,564; 118,232 | 72; 97 | 77,933; one audit ran out of time | 92; 91 |

| Target | With the adaptive window |
| --- | --- |
| 150,000 decrements/s through selling out and the leader's death | **Missed.** The item takes about 100,000, so the stock did not even sell out. At 100,000 offered, callers saw 60,988 errors, and the longest stall was 324 ms. |
| Offered three times what it can take, it completes 85% | Met, if 100,000 is taken as its capacity: 93%, 89% and 118% (*derived*). But the p99 of those calls was 2.3 to 5.5 s. |
| Other keys keep their p99 within twice its usual value | **Missed.** It was 3.5 to 9 times the usual value. None of their calls failed in those three runs. |

## The decision
**The adaptive window stays.** The fixed one completes a seventh to a quarter more at 150,000, and still misses the target. It costs other keys
some latency on one machine, and it gives up the bound on delay on a slow node. Deleting the mechanism would have meant weakening six tests.

A third option kept each range's batch at no less than 5 ms of its best recent rate. It passed those tests, and completed 112,199 of 450,000 in one run on the first machines.
One run does not justify another heuristic, so it was not kept or committed.

## What limits the item
We guessed that the window fell to 64 and stayed there. The logs show that it did not: it was under 512 in only 3 of 113 samples from nodes that were refusing over 20,000 requests a second.
The factor of three in entry 660 did not come back in any pair of runs.

The leader's event loop is one goroutine, and it evaluates every request of the item. In a profile on a busy machine, it used 80% of a core while it served about 200,000
requests a second. The target needs 300,000, besides the leader's share of the orders. A quarter of the loop's time went on checking that random request IDs were new, and no other
step stood out. Other keys wait because they share that loop, and nothing reserves a part of it for them.

Two things were *not built*. Request IDs could be checked on the connections' goroutines, as rows are already read ahead. And a batch could be larger than 2,048:
three such batches in 19 ms are 323,000 requests a second (*derived*), and in one run the leader served just under that for two seconds.
