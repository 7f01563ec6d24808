# A late stop ended a newer job (operator-3, retries-6)

An independent test of the operator's tools sent `stop-job` to a paused node, gave up, repeated it elsewhere, and submitted a new job of that name. The node woke and stopped the new job.

A node now begins no operator's change whose caller has already closed the connection. The test is `TestAChangeWhoseCallerLeftBeforeItWasReadIsNotBegun`. The cost is one system call for each such request.

**The cause remains (retries-6).** A stop or a scaling names only the job's name. One that was forwarded over a slow or cut link can still arrive after its caller has gone on.
The first node should learn the job's serial and send that along, and both requests should take an id, which the job's `answers` can keep. Neither was tried, for lack of time.
