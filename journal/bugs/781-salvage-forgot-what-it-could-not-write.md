# Salvage deleted a list that it could not write

- Bug: cells-4
- Status: fixed
- What happened: `cell salvage --forget` deleted the only copy of the dropped writes, and exited 0, although its output went to a full disk.
- Test: `TestSalvageForgetsOnlyWhatItHasWrittenOut` in `cmd/cellstone`
- Found by a random generator: no

## How it showed

An independent review ran `cell salvage east-1 --forget > /dev/full`. Eleven dropped writes were deleted, and none was written anywhere.

## The cause

Without `--json`, commands print with `fmt.Fprintf` and ignore its result. [782](782-exit-codes-when-output-fails.md) has the same cause.

## The fix

All output goes through one writer that remembers its first failure, and `print` returns that failure. Before it forgets anything, salvage
also syncs its output if that is a file. A power cut could otherwise lose the list just after the fleet had deleted its source, and some file
systems report a full disk only at the sync.

A pipe cannot be checked in this way: the command knows only that the pipe took the bytes.

## The tests

The test fails a cell over with one dropped write, runs `--forget` into `/dev/full` with and without `--json`, and then lists the write again.
No test cuts the power after the sync.

## The cost

One sync for each `--forget`.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. A reader that takes the list from a pipe and then discards it still cannot be detected.
