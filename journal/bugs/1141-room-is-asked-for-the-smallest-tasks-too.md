# Room is asked for the smallest tasks too

- Bug: jobs-11
- Status: fixed
- What happened: Behind 64 queued sizes that fitted nowhere, a task was never passed to a cell that had room for it.
- Test: `TestALostTaskGoesToAnotherCellWhateverLargerJobsAreWaiting` in `internal/jobs/scheduler/engine`
- Found by a random generator: no

## How it showed

An independent review queued 64 jobs that no cell had room for. A small job behind them stayed queued beside an idle cell, although P13 says "whatever larger job is waiting".

## The cause

A cell asked the others for room only for its first 64 stuck sizes.

## The fix

It also asks for the smallest of the rest: every size that exceeds no other of its pool and region, and then the next smallest until it has 64 more. If a cell has room for any
queued task, it therefore has room for one that is asked for. Over 2,048 such sizes take turns, a second each, which keeps the question small.

Asking for every size that no earlier one implies was considered. A queue of 40,000 sizes in falling order would have sent them all, every second.

## The tests

The test above was an expected failure. `TestTheWantsIncludeTheSmallestOfManySizes` has sizes that are small in only one respect.

## The cost

A question is larger while over 64 sizes are stuck. Beyond the first 64, a smaller task may leave before a larger one that is ahead of it.

## Review

An independent review read the change, and found no fault.
