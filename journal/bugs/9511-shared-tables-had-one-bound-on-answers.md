# Shared tables had one bound on answers (fix-13)

An independent test of [that bound](../9501-a-bound-on-stored-answers.md) used it up in one shared table. Another's first transactions with large answers were then refused.

**Cause.** Answers were counted by the range's table, which for shared tables is their group. **Fix.** They are counted by the name that the request gave, too.

**Test.** `TestEachSharedTableHasItsOwnBoundOnAnswersWhichPassesInTime`. **Cost.** A standby no longer counts the answers that it copies, so a table starts afresh after a failover.
