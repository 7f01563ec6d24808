# Room in a Bloom filter for a range that grows quickly

- Date: 2027-01-01. Status: current. It extends [641](../641-a-new-leader-and-a-returning-node.md).
- Commit: "store: leave room in a Bloom filter for a range that grows quickly". Its parent has the filter without spare room.
- Repeat: `NODE_CORES=8-16 CLIENT_CORES=17-31 journal/690-measure.sh 120000 7s`

## The problem
A leader must show that each random request ID is new, and a Bloom filter in memory usually does that without asking Pebble. In a profile of a hot item's
leader, 13% of the event loop's time still went on searching Pebble for IDs.

A filter was sized for the keys that its range had when it was built, and the store reviews its filters once a second. That suits a large range. But a small
range with a hot item gains over 100,000 IDs a second, so it filled each new filter at once. That is just how a flash sale begins.

## How others solve it
RocksDB and Pebble build a filter for each immutable file, so theirs never fill. A scalable Bloom filter (Almeida and others, 2007) adds a larger filter whenever the
last one is full, and a lookup asks them all. We keep one filter, because a lookup then reads one word.

## The options
The figures are *measured*, on cores that nothing else used, of a machine whose other cores were busy. One of three clients offered 40,000 decrements a second.

| Option | Errors that this client saw | Decrements that it completed a second |
| --- | --- | --- |
| No spare room, three runs | 77,569; 64,439; 107,453 | 35,694; 36,043; 34,872 |
| **Room for eight times the lookups that were wasted**, taking turns with those runs | 0; 46,059; 30,954 | 39,860; 38,474; 38,761 |
| No spare room, two earlier runs | 86,428; 109,486 | 36,063; 34,044 |
| The chosen option, two earlier runs | 101,764; 0 | 36,569; 39,911 |
| 8 MB more for every filter, two earlier runs (not committed) | 1,795; 0 | 39,874; 39,889 |

The store already counts the lookups that a missing or full filter wastes, and each new key wastes one. So that count says how fast the range grows, and no new state is needed.
The spare room takes at most an eighth of the memory that is free for filters. A fixed 8 MB did at least as well, but a node with many ranges cannot afford it.

## What is not known
The comparison was not repeated on a quiet machine. On separate machines it showed no gain, but the runs before and after it had different machines ([690](../690-the-batch-window-and-the-hot-item.md)).
No run lasted over 10 s. IDs are kept for 10 minutes, so a long sale at this rate would need a far larger filter, which we have not tried.
