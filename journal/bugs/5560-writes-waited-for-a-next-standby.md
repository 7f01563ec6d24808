# Writes waited for a next standby that was far behind

- Bug: the rest of fleet-6; see [5344](5344-a-home-stopped-beside-its-standby.md)
- Status: partly fixed
- Found by: independent tests of the core between cells, and of the clients' record
- Tests: the stories in `nextstandby_test.go`, and `TestNothingDependsOnACandidateThoughItWasOnceNominated`

## How it showed

Once a backfill had begun, every `wait_remote` write waited for that copy, although the standby had the write. With a round trip of 3 s to the copy, a write took 3.3 s. With its cell and the directory down, none ended.
A range that renewed its own lease needed that copy's grant too. We had written both into P20 as an exception. That row is gone.

## The cause

Only the span manager knew whether a copy had been nominated. A range had to assume that the directory might make any incoming copy the standby at any moment.

## The fix

A range's role now says that its incoming copy is only a candidate. No write, stated lag, lag limit or lease then depends on it.

The proof that the copy has caught up already existed, for stated lags: every range counts the copy, and the copy has all that they wrote before. A range now counts only a nominee, and names the revision in which it does.
The directory replaces the standby only on a count from the present revision, so a report about an earlier nomination proves nothing.

A nominee that falls 3 s behind the standby becomes a candidate again. To give it up instead would have thrown away a backfill of hours. Our first version withdrew a nomination in a new directory leader's first round,
before the old standby's cell had reported. It now waits for 2 s.

## What remains

Between the nomination and the replacement, the home needs both copies. If the directory and the nominee go together just then, the span stops. `TestStoryAHomeServesThoughTheDirectoryAndItsNomineeGoTogether` is marked for that.

We worked through two ways to close it, and built neither. The home and the old standby see the same thing whether the other two are dead, or have stored the replacement and are promoting the nominee.

| Rule | Why not |
| --- | --- |
| The replacement waits until the old standby has stored a promise to grant no more. | The same two faults stop the span just after that promise. |
| Either copy's grant is enough meanwhile, and a failover fences both. | A failover, and so the span, then waits for the old standby, which is being drained and may be dead. A `wait_remote` write still needs both. |

## The cost

A replacement takes one or two more pulls. A role has one more flag. A write that waits tests one more field.
