# Marking the tests of open bugs as expected to fail

- Bug: none; this is how every open bug is tested
- Status: fixed
- What happened: open bugs had no tests in the project, because Go has no way to say that a test is expected to fail.
- Test: `TestAMarkJudgesItsTest` and `TestTheReadmeListsExactlyTheMarkedBugs` in `internal/lab/knownbug`
- Found by a random generator: no

## The decision

A marked test runs in a second copy of its test program, and the first copy matches the output against the stated symptom.
[CONTRIBUTING.md](../CONTRIBUTING.md#known-bugs) says how to use the mark. Two other designs were considered, and not built.

- A stand-in for `testing.T` that records failures needs no second process. But the project's helpers take `*testing.T`, and a
  stand-in cannot catch a panic on another goroutine, so most tests would have had to be rewritten.
- A list of expected failures, compared with the output of `go test -json`, would make a plain `go test` fail.

A script runs inside such a test, in its own network, mount and PID namespaces, so the kernel cleans up after it. Most scripts keep
their files in memory, so that many fleets do not wait for one disk.

## What was seen

Every marked test was seen to fail with its stated symptom at least once. Every simulation story, and nearly every script, is
marked `ByChance`. Such a test cannot fail the suite, so its mark does not come off by itself: read the list that `scripts/test` prints at its end.

- The script for `put` in suspects-14 passed once on cores that were overloaded, and showed its bug in the next run.
- The drill `stampede` did not miss its target in one run at the capacity that it measured for itself, on four shared cores. The script
  for load-stampede therefore gives it a capacity that those cores lack, and shows only that the drill passes with a neighbor at 80%.
- The script for operations-commands covers one misleading step, which is the answer of `node drain`. The review also said that
  `bench checkout` has no `--table`, but it has.

## The cost

The scripts that `scripts/test` runs took about 25 minutes in all, four at a time on four busy cores.
Twenty more scripts, and the slowest Go tests, run only in `scripts/soak`.
