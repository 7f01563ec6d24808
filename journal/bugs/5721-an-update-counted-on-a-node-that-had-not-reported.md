# An update counted on a node that had not reported

**Found by** reading the code.

**How it showed.** In the scheduler's test world, one node was dead and the scheduler had changed since. An update to eight times the size of any node was accepted. It stopped the service's only task, and started none.

**Cause.** A node that a scheduler has not heard from may be of any size, so the job was taken to fit. That is right for a new job, which can queue. An update first stops what is running.

**Fix.** An update that asks for more CPU or memory, or that is the first from a submitter who is no admin, needs a node that is known to take it. Otherwise it is refused with `not_ready`.
To refuse every update in that state was rejected, since a service whose nodes are all down could then not be corrected.

**Test.** `TestStories/unreported` in `internal/jobs/scheduler`.

**Cost.** An optional field in answers about room. An update that only a silent node could run must wait for that node.
