# A loan was active on a drained node

- Found by: an independent test of jobs and loans, as a lead
- Test: `TestALoanIsNotActiveOnADrainedNode` in `internal/jobs/loan`

A loan with no spare stayed `active` while its node was drained, although no checkout task could start there. `machine.describe` looked only at whether the node was live and fit.
A draining node now counts as `lending`, and so does its loan until a spare has taken its place.
