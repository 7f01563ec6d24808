# A hidden reason read as the cause

- Bug: console-9
- Status: fixed
- Found by: an independent test of the console
- Tests: `TestAHiddenReasonDoesNotReadAsTheCause`

## How it showed

The test saw "cannot run (restricted)" with a token that lacked the job's rights.

## The cause

The mark for what was left out was a word that could be a reason.

## The fix

It now says that the details are hidden from this token.

## The cost

None.
