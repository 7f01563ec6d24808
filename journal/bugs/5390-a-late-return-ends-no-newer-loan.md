# A late return ends no newer loan

- Bug: tasks-5
- Found by: an independent test of tasks and loans
- Test: `TestALateReturnDoesNotEndANewerLoan` in `internal/jobs/loan`

A `loan return` was held up between a node and the directory. Its caller repeated it at another node, and made a new loan of that name. The first request then arrived, and ended the new loan.

The request had only the name. The node now first asks which loans have that name, and then, if its caller is still waiting, returns only those. A stop of a job works the same way.
It costs one more call to the directory for each return.
