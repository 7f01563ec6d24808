# Jobs and loans forgot the ids of requests that changed nothing (compute-6, compute-13)

An independent test of jobs submitted a running service again with an id, stopped it, and repeated the request. The service started. A `loan create` that had found the open loan lent again in the same way.
Both stored only the id that had made the change. So a late repeat of an update also undid the update after it.

A job's head now keeps the last 256 submissions of 13 hours, with their answers, across uses of the name. It also keeps a hash of each spec, because an id with another spec was told "created" and did nothing.
That is now `request_id_reused`, as for loans and writes. A loan keeps the last 64 ids that found it. The bounds keep a job's row and the one row of all loans small.

The tests are `TestEveryRecentSubmissionGetsItsFirstAnswerAndChangesNothing`, `TestARequestIDThatComesWithAnotherSpecIsInvalid`, and the loans' story `repeats`.
The cost is a new field in each stored record, about 100 bytes for each submission, and a write for a `loan create` that finds its loan.

An independent test then found that a job's last id was not compared with its spec after 13 hours (retries-7). It is now, apart from a service's count.
