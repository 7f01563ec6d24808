# Status gives no lag from across a saturated link

- Bug: review-1243
- Status: open
- What happened: In a test with a round trip of 2 s to the directory and to a standby, status gave that stream's state and lag as unknown.
- Test: `TestStatusHearsTheDirectoryAcrossASaturatedLink` in `internal/server/adminserver`
- Found by a random generator: no

P15 says that status shows the lag as it grows. A node on the directory's side of the link shows it, and one on the other side may not.

**Cause.** Status waits 1.5 s for the directory, then 0.8 s for each standby, and 2 s for each cell. A round trip across a saturated link
takes one or two seconds (see [1040](1040-a-saturated-link.md)).

**Left to try.** No fix has been tried. Longer waits everywhere would slow status whenever a cell is down. A node could wait longer only
for the cells that it has lately heard from.
