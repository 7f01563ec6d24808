# A late stop ended a newer job (operator-3, retries-6)

An independent test of the operator's tools sent `stop-job` to a paused node, gave up, repeated it elsewhere, and submitted a new job of that name. The node woke and stopped the new job.

A node now begins no operator's change whose caller has already closed the connection. The test is `TestAChangeWhoseCallerLeftBeforeItWasReadIsNotBegun`. The cost is one system call for each such request.

That left the cause, as another independent test showed with a slow link (retries-6): a stop or a scaling named only the job's name. The node that takes one now first reads the job's serial and the date of its last request,
and sends those as a precondition. If that fails, it starts again, but only while its caller waits. The test is `TestALateStopOrScalingUndoesNoLaterRequest`.
The cost is a second round trip to the job's home, and a new method between nodes. A late `loan return` probably has the same fault, and was not tried.
