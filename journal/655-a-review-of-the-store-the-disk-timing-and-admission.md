# A review of the store, the timing of the disk, admission and the client

2027-01-01. Status: current. No product code changed.

```sh
go test -race ./internal/storage/store -run 'TestAFlushThatMeets|TestAPrefetchLeaves|TestAScanForAFilter|TestAFilterHasRoom' -count 15
go test ./internal/lab/sim -run TestStoryASickNodeDividesItsLeadershipsEvenly -seeds 100
```

This is an independent review of the changes in entries 670 to 692, from `fe1fb55` to `b65aa1c`, and of "admission: a short deadline is no refusal for load,
even if a starved node notices it late". We found no way to lose data or give a wrong answer, and no deadlock, leak or crash on closing. No existing test was weakened.
We found two regressions that can cost time in unusual conditions. Temporary tests showed both, and we left both.

## 1. An event loop that is often very late hides a hung disk

[682](bugs/682-a-disk-that-only-looked-hung.md) times the waits for the disk afresh whenever the event loop is 500 ms late, and it does so any number of times for one write.
A disk whose writes hang and whose reads are very slow could keep the loop that late. We gave the scripted node of `multiraft/disk_test.go` a sync that never ends,
and 60 rounds of 400 ms of short iterations followed by one iteration of 1 s.

| *Measured* in scripted time | Rounds in which the node reported a hung disk | Verdict after 84 s |
| --- | --- | --- |
| Waits are never timed afresh | 58 of 60 | `disk` |
| **They are timed afresh after each long delay** | 0 of 60 | None |

Such a node still loses its leaderships, because it falls silent once its loop is 200 ms late, and the rule for an entry that a majority has had for 100 ms is unchanged.
But it does not tell the controller that its disk hangs, and its probe does not say so.

| Option | | |
| --- | --- | --- |
| Excuse each write only once | *Not built* | A restarted node has iterations of up to 700 ms while its store is behind ([671](671-what-held-up-a-connection.md)), so it could be called sick again. |
| Excuse at most a few seconds of one write's wait | *Not built* | It needs no new state, and is the one that we would try. A longer pause would again look like a hung disk. |
| **Leave it, and list it among the limits** | | We have seen the pause on real nodes, and this case only in a script. Either fix needs the drills to be run again. |

## 2. Overload is not counted if every deadline is short

A request that expires in a queue no longer counts as a refusal if its deadline was 20 ms or less. Nothing is shed for its delay before 20 ms either. So a node whose
callers all have such deadlines counts no refusal, however overloaded it is. We offered the model node of `admission_test.go` 50 times its capacity for 2 s.

| Deadline (*measured* in scripted time) | Requests that failed | Refusals counted | `Overloaded` and `Pressed` | `Crowded` |
| --- | --- | --- | --- | --- |
| 25 ms | 1,958,576 | 1,958,576 | Yes | Yes |
| 15 ms | 1,943,760 | 0 | No | Yes |

The queues stay bounded and the callers get their errors. But `cellstone_overloaded_requests_total` stays at zero, and what depends on refusals, such as the slowing
of repairs, does not happen. Counting short deadlines whenever many requests wait would let one caller's burst slow a healthy node's repairs, which is the fault that
the change removed. We did not build that.

## Read, and found sound

| Suspicion | Why not |
| --- | --- |
| A Bloom filter misses a key between two iterators of its scan | The scan resumes at a copy of the first key that it has not visited. A key that is written later is added by its flush, under the lock that the build took before it scanned. |
| The spare room overruns the memory for filters | It is a share of what is left after the filter's own words. |
| A retired iterator gives an old row, or is open at `Close` | It is never lent again. Every commit, `Tend` and `Close` takes the retired ones with the rest. |
| A flush that waits returns before its data is durable, or waits for ever | It still ends with Pebble's own flush, which would have waited for the same flush. It holds no lock while it sleeps. |
| Discarding iterators without a write lets a prefetch cache an old row | It only raises the count of commits, which makes more prefetches discard their rows. |
| A depth of 1,000 blob files keeps garbage or changes the format | Garbage has a limit of its own. The depth only decides when a compaction copies values. |
| A range queue's timer is lost | A timer that cannot be stopped has fired, and both paths through `onTimer` end in `advance`. Only a retired queue stops its timer otherwise. |
| A preferred successor is unfit, or is set on a follower | It is chosen only from the replicas that could lead, and is set only on a leader. |
| The exit helper's watcher reaps it early, or blocks `Stop` | It waits with `WNOWAIT`, and `Stop` kills the helper before it waits for the watcher. |

The store's model tests have too few keys to need a second iterator within a section, and they give the store no `Sleep`. So we ran all of the store's tests once with
2 keys for each iterator, and with the flush's wait turned on wherever there was no interleaver. We also added and deleted rows under the race detector while other
goroutines built filters, flushed and prefetched, and checked the filter for every live key after each of 1,500 writes. All passed.

## The new tests

None of them depends on a short real delay. The sickness, disk, admission and timer tests run in scripted time, and the others wait for a condition for 30 s or more.
`TestAFlushThatMeetsAnotherAllocatesNoThirdMemtable` passes even if a busy machine outlasts the store's pause of 20 ms, because Pebble then frees the third memtable.
We ran the new tests of the store, `multiraft`, admission, the client and the exit helper 15 to 200 times each, under the race detector, with six processes on two busy
cores. The new story passed for 100 seeds. We only read the new tests of `sickness` and `TestANodeLogsThatItsExitHelperWasKilled`.
