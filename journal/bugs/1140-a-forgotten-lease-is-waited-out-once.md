# A forgotten lease is waited out once

- Bug: promises-3
- Status: fixed
- What happened: The task of a machine that came back with an empty disk waited 35 s to run again, because each new scheduler began the wait anew.
- Test: `TestATaskOfAnEmptiedNodeRunsAgainInTimeThoughLeadersChange` in `internal/jobs/scheduler`
- Found by a random generator: no

## How it showed

An independent review replaced a batch machine at once, and then killed the scheduler's leader twice, ten seconds apart. P13 allows 30 s.

## The cause

A successor inherited only how long each node had been silent. This node checked in, so nothing was stored, and the successor counted the lease as just renewed.

## The fix

Once a later run of a node has left a lease out of a check-in, no leader renews that lease again. Its age is stored in the scheduler's record, and a successor goes on from there.
The ages belong to the cell's state and not to the lease, so they survive while the lease's own rows have not been read yet. A late check-in from an earlier run of the node does not count.

## The tests

The test above was an expected failure.

## The cost

The scheduler's record has one more field. A node that starts once from a wrong disk and then from its own has its tasks run anew, even if it is back within their leases.

## Review

An independent review found by reading no way for a stored age to end a lease too soon. It found that nothing bounded the ages in the scheduler's record: see [1171](1171-forgotten-leases-outgrow-the-record.md).
