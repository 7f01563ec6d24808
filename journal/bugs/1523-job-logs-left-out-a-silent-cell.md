# `job logs` left out a silent cell's output, and did not say so

- Bug: review-1523
- Status: fixed
- What happened: While a cell that had run some of a job's tasks was down, `job logs` printed the rest of the output, with no warning and with `silent` empty.
- Test: `TestJobLogsNamesACellWhoseOutputIsMissing` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

## How it showed

An independent review spread a service over two cells of real processes, and killed the one that was not the job's home.

## The cause

The command names the nodes that it asks and that do not answer. Only each cell knows which of its nodes have run the job, so a silent cell's nodes were never asked.

## The fix

The command names such cells too, on stderr and in `silent`. The case above now names the cell.

A relative was found by reading. A job that has run on 256 nodes or more names none, and while it was `queued` the command took that to mean that it had never run, and printed nothing.
It now asks every node if any of the first 1,000 tasks has run. `TestEveryNodeIsAskedForAQueuedJobThatRanOnTooManyToName` shows that.

## The cost

`silent` can now hold the name of a cell as well as that of a node.

## Review

An independent review saw both tests fail without their fixes, and read how a job's status names silent cells. It found nothing.
