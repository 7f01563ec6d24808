# Status advised a drain that could not end

- Bug: review-1701
- Status: fixed
- What happened: After two missed splits and the loss of most disks of a range of five, two trusted ranges never got a leader, because status kept naming nodes whose drains could not end.
- Test: `TestStoryStatusAdvisesADrainThatCanEnd` in `internal/lab/sim`
- Found by a random generator: yes

Seed 1701090 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive` showed this, with or without the fixes of review-1417 to review-1419.

**Cause.** A trusted replica that missed a split needs nodes that hold none of the parts. Status named the first node in the way. That node held a part with no leader, which cannot move.

**Fix.** Status names first a node whose parts all have leaders. The test fails without the fix.

**Cost.** None was found.

## Review

An independent review read the fix and found no fault. It changes only the order of the nodes that status names.
