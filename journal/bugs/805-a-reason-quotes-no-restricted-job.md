# A reason quotes no restricted job

- Bug: jobs-13
- Status: fixed
- What happened: `job status` left out a restricted job's files and command, but a task's reason showed the URL's path or the program.
- Test: `TestNoReasonShowsWhatARestrictedCallerMayNotSee` in `internal/jobs/runner`
- Found by a random generator: no

## How it showed

An independent review ran a job whose source could not be fetched, and asked for its status with a weaker token.

## The cause

`RestrictTo` removed fields of the spec, and left the reasons, which quote them. The console's list of jobs did not call it at all. By reading, an error in writing a
job's file also became the node's problem, with the file's name, and so reached the reasons of other jobs.

## The fix

`RestrictTo` cuts a reason off after "cannot fetch", "cannot run" or "fetching". The console's list, which viewers share, is restricted for all of them. The node's own
errors no longer name a job's file.

## The tests

The test has a real runner produce each kind of reason, and restricts it. So it fails if the runner's words change and the pattern does not. The review's script passes.

## The cost

A restricted caller does not learn why a fetch failed. Nor does any viewer of the console's list, for a job that has table rights; the job's own page still says.

## Review

An independent review reran the script, and read each reason that the runner writes. A long reason keeps its beginning, so the pattern still matches. The console's part of the
fix had no test. `TestNoPageQuotesARestrictedJobInAReason` now fails without it.
