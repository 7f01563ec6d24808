# Exit codes were false when the output could not be written

- Bug: clients-8
- Status: fixed
- What happened: With its output on a full disk, an `add` that had taken effect exited 1, and `get` and `scan` exited 0 having written nothing.
- Test: `TestOutputThatCannotBeWrittenHasItsOwnExitCode` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

## How it showed

An independent review ran `add --json > /dev/full`. The stock went from 10 to 9, and the exit code said that the condition had failed.

## The cause

Text output ignored write errors. JSON output returned them, and an error of no known kind exits 1.

## The fix

Every command, and the help too, writes through one `checkedWriter`. After the command has ended, `Run` looks at it, and exits 5 with the code
`output_failed` if any write failed. The command's own error, if it had one, is still printed on stderr first.

The code is a new one because each of the others tells a script something that may be false here. Code 4 comes closest, but it promises a request id
with which to learn the answer, and it does not suit a read. A closed pipe still ends the program with SIGPIPE, as it does other Unix tools.

## The tests

The test runs seven command lines into a writer that fails after three bytes. `TestSalvageForgetsOnlyWhatItHasWrittenOut` in `cmd/cellstone` runs
`get`, `add` and `scan` into `/dev/full` against a real fleet.

## The cost

Scripts may meet a sixth exit code.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It found nothing to change.
