# Small faults of the command line, and the leads that were left

These were leads of the independent tests in [5614](5614-independent-tests-of-155ceeb7-and-the-next-fixes.md). Each test failed before its fix. The first two fixes were also seen to work on a local fleet.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A failover to a kept standby did not say that jobs may be missing. | Only `cell adopt` said so. | Any failover or dry run whose jobs have an unknown loss says to submit them again. One that promotes only jobs no longer says that it has nothing to promote. | `TestAFailoverThatMayDropJobsSaysToSubmitThemAgain` |
| Its dry run, and status, said "no standby to promote". | The forecast had its own rule for which copy takes over, and that lacked the [fallback](bugs/5500-a-kept-standby-could-not-be-promoted.md). | It shares `Span.Heir` with the directory. | `TestForecasts` |
| In a run of that failover on real processes, each figure of the dry run's forecast stood under the wrong heading. | A rename had put a space in one heading, and spaces separate them. | It is `NEW-HOME`. | `TestAForecastsFiguresAreUnderTheirHeadings` |
| `node vouch` just after a restart was refused with `not_joined`, and advised `cell init`. | A node has no map until its store is open, and had one message for that and for a new cell. | A node whose folder names a cell says that it is starting. The command waits for each node that it names, until `--timeout`. | `TestANodeThatIsRestartingAdvisesNoNewCell`, `TestAVouchWaitsForANodeThatIsStarting` |

Two more were leads in [5008](5008-independent-tests-of-the-release-and-its-fixes.md).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In the text of a salvage, a value with a line break looked like two writes, and the value `(deleted)` like a delete. After `--forget` that text can be the only copy. | Keys and values were printed as they are. | Such ones are quoted. The JSON is unchanged. | `TestTheTextOfASalvageTellsEveryWriteApart` |
| On a real fleet with TLS, a token that ended in a carriage return or a space was said to be of another fleet, or the node to be unreachable. | It was sent as given. | The command line and the Go client trim it. A node refuses such a secret in its settings, so none can be meant. | `TestATokenMayEndWithTheLineBreakOfItsFile` in both packages |

If every node in `--addr` is still starting, `node vouch` is refused like any other command, and now says to try again.

**Not changed: `node wait NODE` takes 2 s beside a silent cell.** It spends them once, looking for a [namesake](bugs/5588-one-node-name-in-two-cells.md). To give up sooner would miss one in a cell that is only slow, and pass the wrong node.
`node wait CELL/NODE` does not look if it is sent to that cell, and the manual now says so.

## Two later leads

An independent test of the operator's tools saw both on real processes.

**A restore that another run had finished exited 3 with "Nothing was changed", although it had stored keys.** It shared its kind of error with a run that is refused before it begins.
It now exits 1, with the same code. Exit code 4 would advise a repeat, which is refused. `TestOnlyARestoreThatNeverBeganSaysThatNothingWasChanged` failed before the fix. We did not repeat the race on real processes.

**Status advises `node vouch` for a node whose log is missing or damaged.** Not fixed. The advice says "if no disk was restored, emptied or damaged", and the node refuses with the right next step, so nothing is lost.
The fix is to put what `Host.VouchForDisk` knows in the node's report. That changes the reports in every simulation with a wiped disk, and no time was left to run those again.

## Leads of the tests of 8ccf7e51

We looked each one up in the journal, and read the code of those that no entry covers. We ran none.

| Lead | Result |
| --- | --- |
| A repeat with `wait_remote` after an adoption | [5043](bugs/5043-a-repeat-waited-for-no-standby.md) and [5414](bugs/5414-a-repeat-was-called-applied-with-no-standby.md) |
| A probe starves a range whose commits are slow | [5320](bugs/5320-slow-writes-wait-for-their-deadlines.md). The variant with `clock_skew` was not tried. |
| Redis goes on behind an unknown take | [5013](bugs/5013-behind-an-unknown-take.md) |
| An undecodable request has no code; a very long table name | [5598](bugs/5598-an-undecodable-message-had-no-outcome.md), [5599](bugs/5599-a-long-name-ended-a-connection.md) |
| A gRPC add whose condition fails on text reports 0 | True, and `store.proto` says so. The answer has `applied: false`. |
| A backup stays at a node with a cut link; two restores at once | [5600](bugs/5600-a-backup-stayed-at-a-node-with-a-cut-link.md), [5041](bugs/5041-two-restores-were-mixed.md) |
| One range's outage of 100 to 120 s lets the other ranges' cuts lapse | True, but harmless. Cuts last 120 s and are renewed every 20 s, so that range's own cut can lapse after 100 s too. The backup fails with `cut_lost`. The manual said 2 minutes, and now says 100 s. |
| `node wait` ignores a cut link; `node remove` denies its own removal | [5047](bugs/5047-node-wait-ignored-a-cut-link.md), [5015](bugs/5015-a-removal-that-denied-itself.md) |
| `cell forget` is refused in the first 9 s after a start | Intended. The directory must have heard nothing from the cell for a whole lease. The command changes nothing, and a repeat works. |
| The new `put --if-absent` prints an empty value at a fleet of `4cc6361b` | That server does not send the value ([3131](bugs/3131-the-value-of-a-failed-condition.md)). The upgrade replaces the command while the fleet is stopped. |
