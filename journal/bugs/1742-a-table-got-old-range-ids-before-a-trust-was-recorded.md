# A table got old range IDs before a trust was recorded

- Bug: review-1742
- Status: fixed
- What happened: A table, or a span's copy, that was laid out between a trust of the metadata range and the record of that trust got the range IDs of a table that the trust had lost.
- Test: `TestATableThatIsCreatedBeforeATrustIsRecordedGetsNoOldID` in `internal/control/controller`
- Found by a random generator: no

## How it showed

The review of [1409](1409-range-ids-were-given-out-twice.md) left it as a loose end. The test shows that the IDs are repeated. The moment is short, but in a fleet the span manager asks for its missing copies just then.

It cannot be called harmless. A replica is named by its range's ID and its node. Two nodes that return with the lost range can elect a leader, and send its entries to a third that has the new range under the same names.
That harm was read, and not run.

## The cause

Only the write that recorded the trust raised the last ID, and a request for a table does not wait for that write.

## The fix

Every place that gives out an ID now starts from the latest trust epoch that a replica of the metadata range has reported, whether or not that is recorded.
A new controller creates no table and sets aside no IDs until some node has named that range's leader, because until then it cannot know of a trust. The test fails without the fix, on both counts.

Two tests had nodes that reported no replica at all. Their first node now reports the metadata range, and they check what they checked before.

## The cost

Just after a change of controller, a request for a table can be refused as `not_ready` for one more report.

## Review

An independent review read every place that gives out an ID, and the grant to the planner, and found no fault. The new wait ends with the first report that names the metadata range's leader.
The two changed tests differ only in that report, and keep all their checks. The package's tests pass with the race detector.
