# A command was quoted wrongly

- Bug: console-7
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestAJobsCommandCanBePastedIntoAShell`

## How it showed

The test pasted a job's command into a shell, and got another command.

## The cause

A `'` was not escaped. The page also collapsed spaces, and left a first word with `=` to be taken for an assignment.

## The fix

All three are quoted or kept.

## The cost

None.
