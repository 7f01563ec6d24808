# Copies of a trusted former voter outvoted it

- Bug: review-1700
- Status: fixed
- What happened: In the simulation, a trusted former voter of a range of five refilled three empty nodes. They elected one of themselves, and an acknowledged write that only the former voter's log had was lost.
- Test: `TestStoryCopiesOfATrustedFormerVoterDoNotOutvoteIt` in `internal/lab/sim`
- Found by a random generator: yes

This showed with seed 1701123 of `TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive`, in a trial that let the generator leave the last copy on any stopped voter. The fix of review-1419 had made that copy usable.

**Cause.** A restarted replica may not know that its last entries are committed, and a snapshot of it lacks them. A new copy therefore waits until its log is as long as its witnesses' logs.
But it counted only the voters of the newest generation that it had heard of, and another node's tombstone showed a generation without the former voter.

**Fix.** `Inquiry.Judge` also counts the log of a witness that has been trusted in the replica's own generation. Between a trust and the range's next entry, it gives each voter of that generation the usual grace to answer.
The test failed on 9 of 20 seeds without the fix, and passes on 60 with it.

**Cost.** After a trust, a replica may rejoin up to 500 ms later if one of its voters is silent. If the trusted witness is lost before it is elected, the range needs another trust.

## Review

An independent review read the fix and found no fault. Both new rules apply only while some term is from a later trust than the log, and both can only delay a replica or raise its floor. A story that trusts a stale former voter beside restarting voters lost no write, and the range went on without a further trust.
