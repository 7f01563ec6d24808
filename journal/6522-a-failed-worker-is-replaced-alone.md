# A failed worker is replaced alone

- Tests: `internal/multicell/stream/workerfailure_test.go`, and the half of the simulation's seeds that have partitions
- Benchmark: `BenchmarkFailingWorkers` in that file

## The problem

A worker fails whenever its first range changes leader. That restarted the receiver or made it take the span back, so every worker lost what it had received, and the span was divided again 3 s later. In a slow standby the stream never recovered ([4450](4450-a-stream-in-a-slow-standby.md)).

## The design

| The worker fails | What the receiver does |
| --- | --- |
| Between segments | It cuts nothing, and starts another worker for that partition, from the last segment on, in a new slot. |
| As it stores | It stores a head with no entries, and then does the same. The others' prepared segment is given up. |
| After the head | It applies that worker's rows itself, as a successor would, and then does the same. |

To give a segment up, nothing may have been taken yet. So workers prepare before the receiver cuts its own members, and their entries stay in their feeds until the commit.

The other way was to keep the cut, and wait until a new worker had received that far. It was not built, because the home may be dead, and a failover waits for the next head.

## Found by reading

- A worker must count a prepared time as reached when it compares itself with its home. Another worker that shares a range may already have confirmed that time, and the copy would seem to have gone back.
- On full disks every new worker starts, and fails as it stores. So the receiver takes the span back if a partition has come no further 6 s after its first replacement.
- A worker that lost its range could not be told to stop, since calls go to the leader. It went on pulling, and moved the home's cursor under its successor. It now stops by itself.

## Figures

These are from the model, with 15 ranges and an overloaded home. A worker fails as it commits, every 7 s. Each is how far the standby was behind after 35 s.

| Each command waits | MB/s | Before | With staging and replacement | And with the rate below |
| --- | --- | --- | --- | --- |
| 30 ms | 48 | 0.4 s | 0.3 s | 0.3 s |
| 100 ms | 16 | 0.6 s | 0.4 s | Not run |
| 100 ms | 48 | 30.7 s | 10.0 s | **0.6 s** |
| 200 ms | 16 | 31.0 s | 1.3 s | **1.3 s** |
| 200 ms | 48 | 33.8 s | 31.9 s | **31.9 s** |

At first the receiver applied a failed worker's rows one part at a time, which took 3 s. Its own segments were empty, so its rate was zero. It now goes by what the stream has received, as a successor does.
The second and fourth rows may owe their gain to staging, since such a span need not be divided.

## What remains

- The receiver itself still moves with its range's leader, and that restarts every worker.
- Workers do not stage ([6520](6520-the-next-segment-is-staged.md)), since they do not know the next watermark.
- The last row still never recovers, and its cause was not found. A worker has only 1 s to start, which is the first thing to check.
- Dividing a span again, among twice as many workers, still drops all that they have received.
- The festival has not been run again.
