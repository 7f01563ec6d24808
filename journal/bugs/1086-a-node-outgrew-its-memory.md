# A node outgrew its memory

- Bug: load-4
- Status: fixed
- What happened: A node that was built with cgo, as a plain `go build` does, passed `--memory` as its data grew, and was killed where it was held to that.
- Test: `TestABlockCacheThatManyThreadsFillTakesItsMemoryOnlyOnce` in `internal/server/node`
- Found by a random generator: no

## How it showed

The benchmark `big` failed so ([306](../306-the-cases-at-full-size.md)). An independent review repeated it at a quarter of the size: a node with 256 MiB
was killed with 1.2 GiB stored. Go's own share had stayed level, and a build without cgo did not grow.

## The cause

With cgo, Pebble takes its block cache and its memtables from malloc. glibc gives threads arenas of their own, and a freed block stays in its arena.
So the arenas together grew far beyond what was in use.

## The fix

The program tells glibc, before any thread starts, to use one arena, and to map every block of 1 MiB or more by itself. Advising a build without cgo
would have left the default build wrong.

In the test, eight threads fill one cache in turn. It takes 17 MiB with the fix, and 34 MiB without. With the race detector Pebble uses Go's heap, so there the test
only counts the arenas. In the review's case, with 2,834 MiB stored, the largest
node peaked at 193 MiB of its 256 (one run). `big` has since fitted at its full size too ([1890](../1890-large-fleets-and-a-large-store.md)).

## The cost

Threads that miss the block cache at the same moment share one lock in malloc. The effect on many cores was not measured here.

The limits in docs/reference/limits.md still add up to more than `--memory`, so several faults at once, each filling another queue, can pass it.

## Review

An independent review saw the test fail without the fix, with 34 MiB and 12 more arenas.
