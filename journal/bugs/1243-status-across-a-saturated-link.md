# Status gives no lag from across a saturated link

- Bug: review-1243
- Status: fixed
- What happened: In a test with a round trip of 2 s to the directory and to a standby, status gave that stream's state and lag as unknown.
- Test: `TestStatusHearsTheDirectoryAcrossASaturatedLink` in `internal/server/adminserver`, and `TestStoryTheDirectoryGivesTheLagOfAStandbyBehindAFullQueue` in `internal/lab/sim`
- Found by a random generator: no

P15 says that status shows the lag as it grows. A node on the directory's side of the link shows it, and one on the other side may not.

**Cause.** Status waits 1.5 s for the directory, then 0.8 s for each standby, and 2 s for each cell. A round trip across a saturated link
takes one or two seconds (see [1040](1040-a-saturated-link.md)).

**Fix.** Longer waits everywhere would slow status whenever a cell is down, so it waits longer only for a cell that is known to be up
(`adminserver/patience.go`). A span manager's report names the grantors that have taken over 0.4 s to renew its leases in the last 5 s.

- The directory surveys a cell that reports it as slow for 3 s, instead of 0.7 s.
- A node waits until 7 s for the cells that its own span manager names, and for those that answered a directory whose overview was slow.
- It waits as long for a directory that answers a second, cheap question, since the overview itself may be waiting for a slow cell.
- Without any such sign, it waits 2.3 s for the directory. It now asks the standbys during the last 0.8 s of that, so the total is as before.

**Tests.** `TestStatusWaitsForSlowCellsButNotForDeadOnes` covers those cases, and bounds the wait for dead cells.
`TestStoryTheDirectoryGivesTheLagOfAStandbyThatIsSlowToAnswer` in `internal/lab/sim` covers the report and the survey.

**Cost.** A report has one more field. A status across a saturated link takes up to 7 s, and so can one in the 5 s after a slow cell has died.
A status that takes over 0.4 s makes up to two more calls.

## Review

An independent review measured both queues of a simulated link of 2 Mbit/s with 6 s of queue, under four loads with one seed each. Together they reached 2.8 s in the first second
after the link narrowed, and at most 1.7 s afterwards. So the streams alone did not take a round trip past 3 s, though they came close.

Other traffic can. With a round trip of 6 s, three overviews of six had unknown lags. With 5 s it was one, and with 3.5 s none. The review reopened the bug for that, with a marked story.
The first test lost only its mark, and is as strict as before.

## Round trips of over 3 s

**Cause.** When a survey fails, the directory already gives a lag from the marks in the cell's last report, which cannot understate it. Three things defeated that.

- A span manager waited 3 s for each answer before it sent its next report. Between two reports, the directory took the cell for silent.
- It never took an answer, so its streams got no new readings of the directory's clock, and their marks grew old.
- It then also reported by way of another cell. A relayed report has no streams, and it erased those of the last direct one.

**Fix.** A span manager sends its next report after 2 s, and takes an answer for as long as a lease lasts, as it does from a standby. A lease still counts from the request.
The directory keeps the streams of a direct report for 3 s through relayed ones, for the overview alone. A report also gives its cell's round trip. If that is 3 s or more, the directory
does not wait long for a survey that cannot come back, so a node across the link still gets the overview within its 7 s. No wait for a dead cell is longer.

**Tests.** The story lost its mark. It now also bounds the lag, and requires that no cell is called silent. `TestStatusHearsTheDirectoryBehindAFullQueue` shows the far node's part, which needed no change.

**Cost.** A report has one more field. A directory that does not answer has up to four calls open from each cell, instead of one. With a round trip of 6 s, the lag is given as 8 to 12 s.
Beyond about 6 s, where leases run out too, a node across the link does not get the overview in time. Nor does one that must first open a connection through such a queue.
This was tested only in the simulation.

## Review of the overlapping reports

An independent review found no fault of safety. A lease counts from its request, so a late answer gives no more than a prompt one would have. An answer to an older request does not replace
the grants of a newer one, maps are merged, and an older reading or mark can only overstate a lag. `TestStoryLateReportsReviveNoHomeThatWasFailedOver` delays, loses and reorders
reports and answers before a failover, and delivers held answers after it. The review did find that a late answer could not ask for the cell's map ([1452](1452-a-late-answer-never-asked-for-the-map.md)).
