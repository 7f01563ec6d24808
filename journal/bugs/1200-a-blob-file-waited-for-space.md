# A compaction waited for space in a blob file, and kept its output

- Bug: review-1200
- Status: fixed
- What happened: A compaction whose blob file found no space waited for some, and kept all its output meanwhile, so the disk stayed full.
- Test: `TestABlobFileThatRunsOutOfSpaceIsGivenUp` in `internal/storage/store`
- Found by a random generator: no

## How it showed

[1104](1104-a-compaction-took-the-last-space.md) left this case open. An independent review wrote a test that takes the free space just after the store has found room for a blob file.

## The cause

Pebble 2.1 panics if the last write of a blob file fails, so writes to those files waited. The room was checked only when the file was begun.

## The fix

A compaction's blob file now hides a lack of space from Pebble, and drops the rest of its bytes. The compaction is cancelled through its table instead, which Pebble always closes after the blob file. Pebble then deletes both.

That order matters, because a compaction that succeeded would refer to an incomplete file. The test reads every row after a restart, and fails if the table does not cancel the compaction.

A rewrite of a blob file has no table. We first let its writes fail, and Pebble panicked as it aborted a file that it had already closed. So a rewrite now preallocates the size of its input, and is cancelled at once if it cannot.

## The cost

Other compactions that have a table open at that moment are cancelled too. A rewrite holds the size of its input from its start. On a file system that cannot preallocate, a rewrite can still wait, with at most one blob file.

## Review

An independent review read Pebble 2.1.7 for a way to keep an incomplete blob file, and found none. Each table of a compaction is created before its blob file and closed after it, and an error from that close fails the whole compaction, with its earlier outputs. Flushes and rewrites have other write categories, so none of their bytes are dropped. That order must be checked again whenever Pebble is upgraded.

## A race in the test

The test failed in about one run of five on two cores, with "no blob file was begun". Its blob file is begun by the compaction that Pebble starts by itself for a
snapshot's tables. If the test's own compaction came first, it also had a flushed table as input, which refers to a blob file, and Pebble then writes no new one.
So the fault was never injected. The store was not at fault. The test now waits for Pebble's compaction before it flushes, and asserts what it did before.
It passed 200 runs of 200, and still fails if the table does not cancel the compaction.

An independent review checked that change. The fault, the limits and the assertions are the same. The test passed 130 runs of 130, and failed 10 of 10 when the
table did not cancel the compaction.
