# The targets for the store, the listeners and transfers

- Date: 2027-01-08. Status: current.
- Losers: huge pages and paced flushes are in `e2da25b5`, which `3363fb96` deletes.

Every figure here is from one run, and none is compared with the released version.

| Target | Result | |
| --- | --- | --- |
| Redis: 130 µs a write | 118 | Met |
| gRPC: 200 | 272 | **Missed by 36%.** [3842](3842-callers-are-woken-together.md) has the profile. |
| JSON: 200 | 218 | **Missed by 9%** |
| 10 GiB on nodes of 1 GiB: half the top rate, held | Not run at full size since [3841](3841-a-search-skips-tables.md). With 1.4 GB on nodes of 512 MiB and three busy cores, 20,000 writes/s had a p99 of 21.2 ms. | **Not shown** |
| Import: 200,000 rows/s | 132,000, before the last two changes of [3843](3843-an-import-gives-way.md) | **Missed by 34%** |
| Export and import slow checkout by at most 10% | Its rate is unchanged. Its median rises by 15% and 23%, and its p99 by 43% and 46%. | **Missed** |

## Three nodes, and two trials that lost
These had 12 quiet cores, and blocking callers for 20 s. Every answer was right, and no run held its rate. The second row also has changes to rounds and placement, so its gain is not the store's alone.

| Code | Offered | Writes per core-second | p99, ms | p99 of the median second | Errors |
| --- | --- | --- | --- | --- | --- |
| `0c540c4f` | 100,000 | 22,060 | 200 | 37 | 33,612 |
| About `472936c9` | 100,000 | 34,642 | 20.5 | 20 | 0 |
| With huge pages for the Go heap | 100,000 | 37,892 | 34.8 | 21 | 0 |
| About `472936c9` | 200,000 | 33,254 | 264 | 34 | 577,710 |
| With huge pages | 200,000 | 36,264 | 317 | 38 | 449,934 |
| With flushes and compactions slowed to 90 MB/s | 200,000 | 35,204 | 253 | 30 | 389,773 |

At 200,000, the first two or three seconds were the worst in each run. Huge pages saved 8% of the CPU both times. We dropped them because p99 was worse, and because the kernel could then take a node past `--memory`.
Slower flushes may help p99, but one run cannot show it, and they would have to speed up when the store falls behind.

## The bursts
We took execution traces of one of three nodes, on a machine whose disk others shared.

| | 30,000 writes/s on three cores, 45 s | 80,000 on four cores, with the load, 35 s |
| --- | --- | --- |
| p99, ms | 22 | 81 |
| Longest iteration of the loop | 21 ms, of which 20 waited for the collector | 27 ms, during a collection |
| Other long iterations | Under 8 ms | Up to 23 ms. Most waited for nothing in Go, so they ran or waited for a core. Three waited 5 to 7 ms for the store's lock. |
| Longest sync of the log | 9 ms | 28 ms |

No long iteration waited for Pebble. We did not find who held the lock. So on shared cores the bursts are collections, competition for cores, and slow syncs. **What sets p99 on quiet cores is still not traced.**

At 80,000, the store's own work was over two fifths of the nodes' CPU: spills 11%, flushes 6, compactions 4, applying 5, finding what to read ahead 6, and reading it 10. Most of that is cache misses.

## load-5 stays open
Its script ran three times to the end, on four cores of a busy machine. The first run had 1,287,152 errors at 21,166 writes/s, and led to a change ([3840](3840-undated-request-ids-leave-pebble.md#what-failed)).
The next two had none, at 19,755 and 16,987. A fourth was stopped before its verdict, to free the machine. The bug used to show in one run of three, so two clean runs do not close it.
