# A crash in the race detector

2027-01-01. Current, with Go 1.26.8.

    go test -race ./internal/lab/bubble

## The problem
In a fresh clone, the tests of package membership died with a segmentation fault inside the race detector. We ran four
copies of them in a loop for a minute, and two died with `ThreadSanitizer: CHECK failed`.

The cause is in the Go runtime, and matches the description that other projects give of
[its issue 78156](https://go.dev/issue/78156). We read the runtime's source, and not the issue itself. In
`runtime/time.go`:

1. The detector keeps a context for each thread of execution, and only one thread may use a context at a time.
2. Ordinary timers run on a context that belongs to their processor. The timers of a `testing/synctest` bubble all run
   on one context that belongs to the bubble (`unlockAndRun`).
3. Usually one goroutine runs all of a bubble's timers. But a timer that is already due is run at once by the goroutine
   that set it or reads it (`modify`, `maybeRunChan`). Two goroutines can do that on two processors at once.

A test of a dozen lines confirms it: eight goroutines in a bubble each wait for `time.After(0)`. On two cores it crashed
in 10 runs of 10, three times with a segmentation fault. Twelve of our packages use bubbles, and any of them could crash.

## Options
| Option | |
| --- | --- |
| Run the tests again after a crash, or leave these tests out under `-race` | Not built. One hides real crashes, and the other real races. |
| Never set a timer that is already due | Not built. It is correct Go, the standard library may do it for us, and nothing would enforce the rule. |
| Build with a patched runtime | Not built. Every contributor would need it. |
| One processor while a bubble runs under `-race` | Chosen, and measured: the small test passed 10 runs of 10, and package membership 40 of 40. The tests of go-libp2p-pubsub do the same. |

## What it costs
The detector reports two accesses that no synchronization orders, whether or not they happen at the same instant. So it
still finds races on one processor, and `TestADataRaceInABubbleIsStillFound` shows that. Goroutines in a bubble do
interleave in fewer ways. Without `-race`, as in `scripts/test quick`, the same tests still use every processor.

A test in `internal/layers_test.go` fails if any other package calls `synctest.Test`. To see whether a new release of Go
has fixed the fault, take the limit out of `bubble.Test` and run the command above. If it passes, delete the package.
