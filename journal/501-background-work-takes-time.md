# Background work takes time in the simulation

2027-01-01. Current. Landed in `5c1747c`. To repeat the evidence, at `31f25c7` for the same seeds:

```sh
go test -overlay "$(go run ./internal/lab/mutants/overlay swept-live-key)" ./internal/lab/sim -run 'TestSeeds$' -seeds 1000 -failures 1000
```

## The problem
[A sweep deleted live keys](bugs/500-a-sweep-that-deleted-live-keys.md), and 10,000 seeds had not shown it. They could not have. Each piece of background work
waited for a while and then ran in one instant, so no request ever met a buffer that was being flushed. The loads also never removed a ttl,
and a leader swept only once in 10 s, in runs with 12 s of faults.

## How others do it
- [FoundationDB](https://apple.github.io/foundationdb/testing.html) writes everything as actors, so each wait for a disk is a point at which the simulator can run something else.
- [TigerBeetle](https://github.com/tigerbeetle/tigerbeetle/blob/main/docs/internals/vopr.md) does all storage, compaction included, through callbacks that its simulator delays.
- RocksDB marks [sync points](https://github.com/facebook/rocksdb/blob/main/test_util/sync_point.h) in threaded code, and each test orders some of them by hand.

Our store is blocking code on goroutines, as Pebble is. So we mark points as RocksDB does, and let the seed order them as FoundationDB does.

## Options
| Option | | |
| --- | --- | --- |
| Marked points, and a coroutine for each piece of work | **Chosen.** Measured | The store keeps its shape. A real node pays a few empty calls for each flush, and none for a write. |
| Rewrite each operation as a state machine | Not built | No hooks, but seven operations and their callers in the host would be rewritten for a test's sake. |
| Real goroutines, held in the file system | Not built | The flush of a buffer touches no file, and that is where the bug was. Pebble's own goroutines would also make runs unrepeatable. |
| `testing/synctest` | Not built | It controls time, but not the order in which goroutines run, so a seed would not replay. |

The store's write lock is held across points, so the simulation supplies that lock too. A coroutine that wants it waits. The host's own
goroutine cannot wait, so it runs the holder until the lock is free, which takes no simulated time.

The number of points must not depend on the row cache or a Bloom filter, because their hash seeds differ between processes. That is why the
simulation does not call `Tend`, and picks filter builds and compactions at random. The test that a seed always gives the same run still passes.

## What it finds
| With the mutant that deletes live keys | Seeds | Caught by | First |
| --- | --- | --- | --- |
| Cell: a history is not linearizable | 1,000 | 2 | Seed 62 |
| Cell, with only the overlay's mistake: the sweep logs a wrong entry | 300 | 2 | Seed 62 |
| Fleet: a key vanished early | 100 | 1 | Seed 18 |

So the simulation now finds the bug, but only once in some hundreds of seeds. That is enough for a soak, and too rare for a mutant in CI.
[The randomized test of the store](502-the-store-against-a-map.md) finds it in about two seconds, and has that job.

Without a mutant, at `31f25c7`, 3,000 cell seeds, 300 fleet seeds, 150 job seeds and 50 fleet job seeds passed, each from seed 500001.
Two real faults showed in other runs: [a lag that was understated](bugs/503-a-lost-copy-that-hid-its-lag.md), and
[a crash after a trim of the log](bugs/504-a-trim-in-the-middle-of-an-apply.md).

The 36 everyday cell seeds went from 34 s of processor time to about 50 s. Each figure is from one run on a busy machine, and the second includes some compiling.

## Wrong guesses
- **That slow steps were no fault.** At first they went on for the whole run, and three fleet seeds failed to settle. In the one that we traced, a node with 512-byte
  buffers spent all its time in them. They now end when the other faults do.
- **That ordinary steps were harmless.** Four steps doubled the time of a flush. In one fleet job seed, a node with 512-byte buffers and a 20 ms disk had 210 entries a second
  and could do 73 flushes, so its stream stayed 4 s behind after every fault had ended. A real node's buffers are megabytes. Outside the fault phase a step is now a quarter as
  long. That changes a test's timing after a failure, so it is a commit of its own. The fault phase and all limits are unchanged.
  **That change has been undone.** [A review](593-a-review-of-expiry-sizes-and-the-extra-load.md) found that the seed had shown a fault of the product.
- **That a key has no ttl once a write has removed it.** If the key had already expired by its home's clock, the removal does nothing, and a standby whose clock
  is behind still shows the row with its ttl. The fleet's checker allows that only when clocks are wrong.

## Assertions
The store asserts that a replica's updates come in order and write within its bounds, that replicas do not overlap, and that a flush releases the buffer that it took.
The evaluator asserts that it writes within its bounds, that entries are sealed in order, and that no pending change outlives its entry. A replica asserts that it applies
entries without gaps, and that the store takes them in order.

We tried and removed an assertion that each entry advances its range's clock. It tests what is in the log, so a failure would crash every replica, and again at each restart.
