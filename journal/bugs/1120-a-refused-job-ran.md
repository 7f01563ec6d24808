# A job that was refused ran

- Bug: suspects-9
- Status: fixed
- What happened: `job run` exited 3, which says that nothing was changed, and the job ran.
- Test: `TestNoCommandIsRefusedAfterAnAttemptThatMayHaveTakenEffect` and `TestNoCommandIsRefusedWhileItWaitsForItsOwnChange` in `cmd/cellstone/internal/cli`
- Found by a random generator: no

## How it showed

An independent review cut a job's home from its standby, so that a submission was stored but not confirmed. The token expired before the next attempt.

## The cause

The commands about jobs had a retry loop of their own, which returned a final refusal and forgot an earlier unknown outcome. Reading the other loops showed
five relatives:

- The loop of the commands about cells and loans remembered the doubt for a refusal, but not for an answer of "invalid" or "not found".
- `cell init` and the first step of `backup restore` did not remember it at all.
- `job run --wait`, `node drain` and `cell init` exited 3 if a request was refused while they waited for a change that they had made.
- A reply that was cut short ended a command with exit code 1.
- So did a 5xx status from a proxy.

## The fix

One type, `attempts`, now works out the outcome for the three loops of the command line: after an attempt that may have taken effect, every failure is unknown.
`afterChange` does the same for the steps that follow a change. A restore follows the same rule in its own package. The admin client reports a broken reply
as it does a missing one.

## The tests

The first test runs seven commands against a node that gives one of three kinds of doubt, and then one of two kinds of refusal. The second refuses the wait.
`TestARestoreIsNotRefusedAfterAnAttemptThatMayHaveTakenEffect` covers the restore. They replace the script that showed the bug.

## The cost

Some commands now exit 4 where they exited 1, 2 or 3. `job stop` of a job that does not exist is one, if its first attempt got no answer.

## Review

An independent review read the three loops and the restore for a refusal after a doubt, and found none. The first test fails without the rule in `attempts`.
