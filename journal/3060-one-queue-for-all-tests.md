# One queue for all tests

`.ci/run` took 40 to 50 minutes on 32 cores. The aim was 16, with no test dropped or weakened. **It now takes 24, so the aim is missed by half.**
[Two whole runs](#two-whole-runs) measured that. The other figures come from a machine that other work kept at a load of 100 to 560.

## The problem

The linters, the packages and the drills ran one after another, and each phase left cores idle. `internal/lab/sim` alone took 30 minutes
on the busy machine, of which 9 were its planted bugs, one at a time. The drills shared 9 slots, whatever their size. A timeout of an hour for
each package made the run fail on two cores.

## Options

| Option | Why it was or was not taken |
| --- | --- |
| Tune `-p` and `-parallel` | They count tests, and a test uses from 0.05 to over 4 cores. Under the race detector, `bubble.Test` also limits a whole process to one processor. |
| A few processes for each package | Fewer starts, but no cost for each test, and so nothing to pack by. A start costs only about 0.1 CPU seconds. |
| **A process for each test, in one queue** | Taken. Each test has its own timeout and its own measured cost. |
| List the subtests to split in a file | A new drill would be missed, or would land in a catch-all job. |
| **Subtests ask for a job** (`testjob.Separate`) | Taken. The parent's run finds them, so no list can go stale. `testjob.Alone` marks the three tests of speed in the same way. |

Tests with real clocks may reserve 60% of the cores. Packages without real clocks run at idle priority beside them. Linux can share
processors among sessions before it looks at priorities, and each node has a session. So all idle jobs stay in one session, and each other job gets its own.

These kinds of waste were removed. Their gains were not measured one by one.

- A planted bug's sweep started 32 seeds to find three failures, and now gets threads by its cost. With two, `early-ack` takes 24 CPU seconds.
  This makes the test no weaker: fewer extra failures can supply its symptom.
- The program is linked once with the race detector and once without, and no program gets debug information.
- `internal/lab/sim` was built with the race detector only so that its `TestMain` could build it again without.
- `go test` repeated a part of vet, which `scripts/lint` runs in full.

## What the tests cost

One full run, from a fresh clone and an empty build cache, was stopped after 25 minutes, because the other work left its simulations one core.
It had run most drills. The other figures come from runs of single packages, and for most simulations from the elapsed times of the old script.

| Tests | CPU seconds |
| --- | --- |
| Drills | 14,400, after an estimate replaced the figures of those that starved or hung |
| `internal/lab/sim` | 8,800, *estimated* |
| `cmd/cellstone` | 2,900 |
| Other packages without real clocks | 2,800 |
| The rest | 1,800 |

That is 16 minutes of 32 full cores. The three tests of speed add 160 s, and the build about a minute (154 s on the busy machine). Played on these costs, the queue
takes 20.3, 18.7 and 18.7 minutes after the build if tests with real clocks get 65%, 75% and 85% of the cores. So the limit is the work, and not the packing. Load inflates these costs, and a quiet run may be shorter.

A profile of one fleet seed showed no waste outside the code under test. Two savings remain, and both would change what is tested: running simulations during the tests
of speed, and giving the drills' nodes fewer threads.

## Two whole runs

| Share for tests with real clocks | Machine | Minutes | Starved |
| --- | --- | --- | --- |
| 75% | Shared with other work | 30.5 | `zombie-task` failed, and `cell-chaos` took 498 s |
| 60% | Quiet, but for three minutes of small tests | 24.1 | Nothing |

The second run used 35,200 CPU seconds, which is 18.3 minutes of 32 full cores: 18,600 in drills, 5,700 in other tests with real clocks, and 10,900 in simulations.
So no packing reaches 16 minutes. The tests of speed take another 2.8 minutes, in which most cores idle, and the build 37 s with a warm cache.
A drill's nodes use more CPU the more they are given, so cheaper rounds in the product are what would shorten the run most.

About two minutes are lost to packing. The four longest simulations hold the idle jobs' whole share while they get almost no time, so no other simulation starts for a quarter of an hour.
Between minutes 10 and 17, samples showed 10 to 27% of the cores idle.

## Wrong guesses

- We gave each unknown fleet 2.5 cores. Large fleets with the race detector need far more: `zombie-task` used 4.6 cores and 35 GB, and still starved, as did `cell-chaos` and `reshape`.
  A starved fleet keeps its fixed rate until its patience ends, so those three used 7,900 CPU seconds. They now reserve 4.5 to 7 cores. No other failure in that run looked like starvation,
  except perhaps one wait in `cmd/cellstone`.
- `go test -json` gives a test's time without its parallel subtests. Ten tests of the scheduler seemed free, and took 30 to 70 CPU seconds each.
- CPU time divided by elapsed time understates what a starved job needs. So record the costs only on a quiet machine.

## The same tests ran

The old script ran with `-json` at 4cc6361b, and was ended during the drills. It had started 2,030 tests, or 3,475 with their subtests.

- The runner listed 2,192 tests at a later commit, 157f1df. All of the 2,030 are among them, except 31 whose functions other changes had deleted or renamed.
- 1,336 of the 2,030 also ran under the runner, in one run or another. They have 2,427 tests and subtests, and every one has the same name there. The others were listed, and had not yet had their turn.
- Every test runs with the same tags as before, and with the race detector if it had it.

## Results that were reused

A test that builds the server does not import it, so `go test` answered `ok (cached)` after the server was broken. `-count=1` would help only those who remember it.
Package `gocmd` now opens every folder of the source, which makes each file an input of the test. With a panic added to `node.Run`, `TestRecordingARunningFleet`
went from `ok (cached)` to a failure under a plain `go test`. `TestNoResultIsReusedAfterTheServerHasChanged` repeats that on a small module.

## Small machines

On two cores, the queue should take five to six hours. That was not run. Four tests with real processes, one of them P17's, passed there.
`scripts/test changed` took 183 s on four cores for a change to `liveness`, which affects 19 packages. It ran 929 jobs, and left out 65.
