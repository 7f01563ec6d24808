# The steps of the upgrade left a fleet closed

- Bug: vault-2
- Status: fixed
- Found by: an independent test of the upgrade
- Tests: none in the suite, since only the guide changed; its steps were played from the real `8ccf7e51`

## How it showed

A fleet of `8ccf7e51` with a failed-over cell served no key after the guide's steps.

## The cause

A restarted directory waits for every cell that is not retired, and that release could retire one only by forgetting it. The guide had the step only for the first release.

## The fix

The step is for both releases, and names the command that keeps the salvage. The guide also says which of the old commands are refused.
