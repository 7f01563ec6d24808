# Status was silent about a range that was restored to before a move

- Bug: review-2040
- Status: fixed
- What happened: All the disks of a range went back to before a move that had only added a learner, or had been called off, and the map did not. The range refused every request for good, and status showed no problem, or only a move.
- Test: `TestStoryStatusNamesTheLeaderOfARangeThatIsRestoredToBeforeAMove` in `internal/lab/sim`, and `TestStatusAdvisesNoTrustOfALeaderThatMayHaveTheMoveInItsLog` in `internal/control/controller`
- Found by a random generator: no

An independent review of [1980](1980-a-range-went-back-before-a-move-without-an-epoch.md) wrote a story for it. A cell whose disks are restored from copies of different ages can be in this state.

**Cause.** Since 1980, a leader that lacks a move which the map has serves nothing until it is trusted. Status said so only if one of the map's voters had no copy at all. Here every voter has one, and all are old.

**Fix.** Status also names the leader if it has applied its whole log, and every voter has reported an earlier generation than the map's. The first condition keeps the advice from a healthy range
after a power cut, whose new leader has the move in its log and is about to apply it. The message now says that the range does not serve. Both tests fail without the fix.

**Cost.** None was found. Only status changes. As before, it gives this advice only while all the map's voters are running, because one that is down may have the move.

## Review

An independent review read the change for advice without cause, and found none. In an ordinary move, the leader has the change in its log before the map has it, so it is either not stranded or has entries to apply. Both facts come from one report.
A deposed leader that missed the move may report both, but the voter whose report gave the map its generation then keeps the advice back. It wrote no new test.
