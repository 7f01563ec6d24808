# Restoring weakened tests

2027-01-01. Current.

    go test ./internal/replication/admission ./internal/jobs/loan
    go test -tags e2e ./internal/lab/drill -run 'Overload|Stampede|WithJobs|EveryScenario'

## The problem
An independent review listed commits that had made a test easier when it failed or was slow, often inside an unrelated
change. Each test is restored in a commit of its own. All runs of real processes below were on a very busy machine.

| Commit | What it had done | Now |
| --- | --- | --- |
| f0460c5 | Raised the p99 of local requests beside failover traffic from 40 to 50 ms | 40 ms. The product failed with 46.5 ms, and is fixed: see below. |
| 1880a75 | Cut the seeds of loan faults from 100 to 25 | 100. All pass. |
| b780731 | Cut the job seeds from 16 and 6 to 10 and 3, and shortened the runs that are compared for determinism | As at first. One check is replaced: see below. |
| 7550d21 | Lowered the job drills' rates, their ranges, and how often their tasks write | As at first. All four drills pass, on two cores too, with no change to the product. |
| bf422c1 | Ran the comparison with Redis and the READMEs' examples until they passed | Each runs once. |
| 37251d9 | Measured a stampede's capacity on an older store, which gives a lower load | As at first. |
| 7333064 | Replaced "no node grows by 256 MiB" with a limit of 512 MiB that the nodes were also told | As at first. It is a [known miss](../docs/reference/performance.md#known-misses). |
| 1339298 | Gave an overloaded cell at most 3 cores, and not 6 | As at first. |

## Tests that are replaced, and not just restored
- **Every kind of event happens in the job simulation.** At first the 16 quick seeds had to show this. The rarest event,
  a task that begins beside a frozen one, happens 11 times in 100 seeds (measured). So 16 seeds lack it after about one
  change to the code in six (derived), and the only cure would be to pick other seeds. The check says nothing about the
  product, only about the simulation's reach. `TestAHundredJobSeeds` now makes it on 100 seeds, which include those 16.
  Since b780731 no test had made it at all.
- **The comparison with Redis.** A watch on a missing key may abort a transaction needlessly. At first that ended a
  sequence early, and 30 of the 60 sequences might. Now the transaction is sent once more with nothing watched, its
  answers must still be those of Redis, and the sequence goes on. At most 30 *transactions* may need that, which is
  stricter. In three runs, 0, 1 and 0 did.
- **The examples.** Even the first test ran the README's example again after a timeout. Now nothing is run again.
- **Needless repair under overload.** The tests gave the nodes `--dead-after=10m`. Removing that was not enough: they
  offered 500 writes a second for 2 s, which overloads nothing, and a node is dead only after 6 s. So
  `TestARealOverloadIsNotTakenForAFailure` measures a cell's capacity, offers five times that for 10 s, and demands that
  writes were refused. When we paused a node for 9 s in that scenario, it failed with `needless_repair`, as it should.

## The fix to admission
The rate of failover traffic rises by a tenth every 100 ms, until local requests wait 20 ms on average, and then falls by
a tenth. But a queue is the sum of all earlier excess. By the time that it is 20 ms long the rate is far too high, and the
queue goes on growing while the rate comes down. f0460c5 had raised that threshold from 10 ms and made the fall slower,
because compactions alone shut failover traffic out ([271](271-keeping-the-neighbors.md)).

Congestion control has the same problem, and TIMELY (Mittal et al., SIGCOMM 2015) answers it by acting on the *growth* of
the delay, which shows an excess before the queue is long.

All figures are measured in the tests' model of a node, whose time is exact. The first column is the worst of four local
loads, from a half to three quarters of the capacity. The second is how much of the failover traffic, which would all
fit, is served while the node stalls for 20 ms in every 100 on average, as if for compactions. The third is how long
failover traffic takes to reach a quarter of the capacity while syncs vary from 2 to 10 ms.

| Option | Local p99, ms | Served beside stalls | Ramp, s |
| --- | --- | --- | --- |
| As it was | 54 | 88% | 3.5 |
| The threshold back at 10 ms | 24 | 22% | |
| Fall by a fifth again | 39.5 | 41% | |
| Fall by a fifth once the delay has grown twice running | 46.5 | 80% | |
| Hold the rate once the delay has grown twice running | 44.5 | 88% | |
| Hold it whenever the delay grows | 38 | 77% | 6.1 |
| Hold it while the delay grows and is above its usual | 38 | 77% | 4.6 |
| **Hold it while the delay grows and is over twice its usual** | 38 | 79% | 3.5 |

Undoing f0460c5 would have passed the test and brought back the fault that it fixed. The chosen rule gives up 9 points
beside stalls, and uses 96 to 98% of the spare capacity where the old one used 94 to 96%. We have not measured it in a
full-size stampede.

## Other commits that we examined
We listed every change to a number in a test, drill or simulation, every deleted test, and every commit that removed more
assertions than it added. That would not show a weakening that was made by rewriting a test.

- f7432af took the race detector out of the nodes of most large drills, because the tests had not ended after 25 minutes
  on 32 cores. It says so, as does internal/lab/drill/README.md, and `scripts/test race` still runs them all that way. **We left it.**
- 6cc89e4 runs the simulation without the race detector. It has one goroutine, so we left that too.
- 3e7eb9e, a14db8f, ca1816e and cdaa5b0 had already undone other weakenings.
- The rest made a test stricter, or followed a deliberate change of a format or of the product's behavior.
