# A Redis pipeline that took over a minute to write was cut off

**Found by** CI on a slow host, where `TestAnyNumberOfCommandsCanBeRefusedForUnreadReplies` failed. Its output was lost, so this cause comes from reading the code and repeating the case.

**Cause.** A node closes a connection that has taken no reply for a minute. A client that writes a whole pipeline first takes none until it has finished. The node was still reading and refusing its commands,
as [3132](3132-a-redis-pipeline-whose-replies-do-not-fit.md) decided, and then closed the connection all the same. A library then sends the pipeline again, with the writes that have run. The test takes 50 s on a quiet machine, so it had little to spare.

**Fix.** Each command that is refused in this way renews the minute. A client that neither reads nor writes is closed as before. One that writes for ever keeps its 64 MiB, as one that reads slowly always could.
The reader renews the deadline, because a TLS connection cannot be written again after a timeout.

**Test.** `TestAPipelineMayTakeOverAMinuteToWrite` ends in `connection reset by peer` without the fix. The older test is unchanged.
