# Callers of status stopped the controller

- Bug: stress-1
- Status: fixed
- Found by: an independent test with heavy and odd load
- Tests: `TestNothingIsBegunForACallerThatHasLeft` and `TestCallersThatWaitTogetherShareAStatusThatIsNotStale` in `internal/control/controller`, and `TestAControllerThatIsSlowToDescribeItsCellIsNotCalledALostMajority` in `internal/control/membership`

## How it showed

A cell had 3,073 ranges on three nodes, and eight callers each asked for status once a second. 83 of 85 answers said that it had no quorum, and the controller still took no command 15 s after they had ended.

## The cause

A status searched a node's whole list of replicas for each range, under the lock that reports need. Callers gave up after a second and asked again, and every abandoned request was still computed.
Once reports were late, ranges had no known leader, which made each status dearer still. The asking node took any failure for a lost majority.

## The fix

- Nothing is begun for a caller that has left by the time that the lock is free. That holds for changes too.
- One status or list of ranges is made at a time, and a rest as long as it took follows it. So they take at most half of the controller's time.
- A status answers every caller that was waiting when it was begun. A cache with an age would be simpler, but a command could then be followed by a status that does not show it.
- Each report's replicas are indexed, and a node's history is checked once for a status, and not once for each range with no leader.
- A node whose question times out asks the controller only whether it has a majority, which needs no lock. If so, status says `controller_busy`.

## The cost

A caller may wait for the status before its own, and for the rest after that one.
