# A second attempt at grants-2

- Bug: grants-2
- Status: open

[5547](5547-a-failed-cells-brief-return-stops-all-jobs.md) said that its fix could return once a restored home's jobs could move to a dismissed copy. After [5720](5720-an-adoption-dropped-jobs-that-a-retired-copy-had.md) we applied that fix again, and ran it on real processes.
A cell was failed over, returned, confirmed six jobs, and died again. After 22 s one more job was submitted, and the home was restored to before the six.

| | With the fix | Without it |
| --- | --- | --- |
| The new job | Accepted, with no standby | `not_copied` |
| The standby returns | 6 of 6, but only after `cell adopt` | 6 of 6, with no command |
| `cell adopt` runs first | 0 of 6 | Refused, and then 6 of 6 |

Each figure is from one run. They were made before an adoption waited for a silent cell, which should now turn the 0 into a 6. We did not run that, nor the simulations.

We left the bug. The fix still lets a job be accepted by one cell, and makes a rescue need a command, after an outage about which no operator has said anything. P12 promises otherwise, and
`TestAStandbyThatFollowsAgainCountsBeforeItsFailback` would have to be loosened again. The bug loses nothing, and status names the one command that ends it.
